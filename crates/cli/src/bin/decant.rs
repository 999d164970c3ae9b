//! The `decant` command. Its code is a library so that the end-to-end tests can build it too.

fn main() -> std::process::ExitCode {
    decant_cli::main()
}
