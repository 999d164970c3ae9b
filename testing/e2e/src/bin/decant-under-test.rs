//! The `decant` command. Cargo gives tests only the programs of their own package.

fn main() -> std::process::ExitCode {
    decant_cli::main()
}
