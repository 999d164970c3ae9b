//! A node of the league. Run it with `--dev`.

fn main() -> std::process::ExitCode {
    league::game().main()
}
