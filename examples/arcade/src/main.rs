//! One node of the example game. Run it with `--dev`, or with `--config FILE`.

fn main() -> std::process::ExitCode {
    arcade::game().main()
}
