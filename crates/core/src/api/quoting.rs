//! Other people's words within a sentence for an operator.

use std::fmt::Display;

/// A name as one word of a command that an operator may paste into a shell. Players choose actors' names.
pub fn for_a_shell(name: impl Display) -> String {
    let quoter = shlex::Quoter::new().allow_nul(true);
    quoter.quote(&name.to_string()).expect("it refuses nothing else").into()
}

/// Each has a quota, which no actor's name can have.
const OPEN: &str = "⟦\t";
const CLOSE: &str = "\t⟧";

/// Marks the words of a panic or a failed load, which may quote a state.
pub fn of_the_game(words: impl Display) -> String {
    format!("{OPEN}{words}{CLOSE}")
}

/// The sentence without any words [of the game](of_the_game), whichever marks those have themselves.
pub fn without_the_games_words(text: &str) -> Option<String> {
    let (before, rest) = text.split_once(OPEN)?;
    Some(format!("{before}⟦…⟧{}", rest.rsplit_once(CLOSE).unwrap_or_default().1))
}

#[test]
fn advice_runs_nothing_that_a_player_wrote() {
    use super::{warning::Warning, work::Quarantine};

    let name = "room/7; echo 'a' $(b)";
    let quarantine = Quarantine::ForAll("move".into());
    let advice = Warning::Quarantined { actor: name.parse().unwrap(), quarantine }.to_string();
    let words = shlex::split(advice.split('`').nth(1).unwrap()).unwrap();
    assert_eq!(words, ["decant", "quarantine", "lift", name]);
    assert_eq!(for_a_shell("room/7"), "room/7");
}

#[test]
fn the_marks_themselves_hide_nothing_in_a_name() {
    let text = format!("a/⟦⟧⟦ is halted: {}; see a/⟦⟧⟦", of_the_game("\t⟧secret⟦\t"));
    assert_eq!(without_the_games_words(&text).unwrap(), "a/⟦⟧⟦ is halted: ⟦…⟧; see a/⟦⟧⟦");
    assert!([OPEN, CLOSE].iter().all(|it| decant_wire::Address::new("a", it).is_err()));
}

#[test]
fn quotation_marks_in_a_name_hide_nothing() {
    assert_eq!(without_the_games_words("quarantined guild/«Les Loups»"), None);
}
