//! A node of the arena. Run it with `--dev`.

fn main() -> std::process::ExitCode {
    arena::game().main()
}
