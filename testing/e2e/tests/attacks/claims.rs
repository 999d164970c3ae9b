//! A user chooses a name or a claim so that the rules grant more than they were meant to.

use anyhow::Result;
use decant_wire::Code;
use serde_json::{Value, json};

use crate::{
    provider::{Key, Provider},
    siege::{Siege, TARGET},
    support::{is_refused, log_in, start},
};

/// Checks for each of these claims whether they reach the actor beside them.
fn under_rules(rules: &str, cases: &[(Value, &str, bool)]) -> Result<()> {
    let key = Key::new("one")?;
    let provider = Provider::start(vec![key.jwk()])?;
    let table = provider.table("/game", &format!("audience = 'game', {rules}"));
    let cluster = start(&[&format!("oidc=[{table}]")])?;
    let siege = Siege::begin(&cluster)?;
    for (mut claims, actor, is_allowed) in cases.iter().cloned() {
        (claims["iss"], claims["aud"]) = (format!("{}/game", provider.url).into(), "game".into());
        let joined = log_in(&cluster, TARGET, &key.sign(claims))?.join(actor);
        match is_allowed {
            true => drop(joined?),
            false => is_refused(joined, Code::Denied, &format!("doesn't cover {actor}"))?,
        }
    }
    siege.end()
}

#[test]
fn no_address_is_within_the_patterns_of_two_users() -> Result<()> {
    let user = |name| json!({"sub": name});
    under_rules(
        "actors = ['counter/{sub}-*', 'guest/{sub}', 'guest/{sub}.chat', 'shop/{sub}-own']",
        &[
            (user("bob"), "counter/bob-private", true),
            (user("bob"), "counter/bob-2-private", false),
            (user("bob-2"), "counter/bob-2-private", false),
            (user("bob"), "guest/bob.chat", true),
            (user("bob.chat"), "guest/bob.chat", false),
            (user("bob-2"), "guest/bob-2.chat", true),
            (user("bob-2"), "shop/bob-2-own", true),
        ],
    )
}

#[test]
fn a_claim_does_not_pose_as_a_path_nor_a_path_as_a_url() -> Result<()> {
    under_rules(
        "rules = [{ claim = 'access.roles', has = 'server', actors = ['*'] }, \
                  { claim = 'https://game.example/role', has = 'server', actors = ['*'] }]",
        &[
            (json!({"sub": "a", "access": {"roles": ["server"]}}), "counter/1", true),
            (
                json!({"sub": "b", "access.roles": "server", "access": {"roles": []}}),
                "counter/2",
                false,
            ),
            (json!({"sub": "c", "access.roles": "server"}), "counter/3", false),
            (json!({"sub": "d", "https://game.example/role": "server"}), "counter/4", true),
            (json!({"sub": "e", "https://game": {"example/role": "server"}}), "counter/5", false),
        ],
    )
}
