//! One node of the auction house.

fn main() -> std::process::ExitCode {
    decant::Game::new(1).actor::<auction::Auction>().main()
}
