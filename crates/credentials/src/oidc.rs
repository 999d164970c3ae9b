//! Tokens of an OpenID Connect provider, and the rules that say what their claims allow.

use serde::Deserialize;
use serde_json::{Map, Value};

use crate::{BadToken, Claims, token::whole_seconds};

/// A login service whose tokens the cluster accepts.
#[derive(Debug, Clone)]
pub struct Provider {
    /// The `iss` of its tokens, letter for letter.
    pub issuer: String,
    /// A token's `aud` must name one of these. There is at least one.
    pub audiences: Vec<String>,
    /// Goes before a token's `sub`, so that two providers can't name the same subject.
    pub subject_prefix: String,
    /// What every one of its users may join.
    pub actors: Vec<Pattern>,
    /// What only some of them may do.
    pub rules: Vec<Rule>,
}

/// What a token gains if one of its claims has a certain value.
#[derive(Debug, Clone, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Rule {
    /// The claim's name, or a path such as `realm_access.roles`.
    pub claim: String,
    /// The value that it must be, or that it must contain if it is a list.
    pub has: Value,
    /// What the token may then join.
    #[serde(default)]
    pub actors: Vec<Pattern>,
    /// Whether it is then one of the game's own servers.
    #[serde(default)]
    pub backend: bool,
}

/// An address, or a prefix that ends in `*`, in which one `{claim}` stands for that claim's value.
#[derive(Debug, Clone, Deserialize)]
#[serde(try_from = "String")]
pub struct Pattern {
    before: String,
    /// The claim's name, and the text after it.
    claim: Option<(String, String)>,
}

/// The text is not a [`Pattern`].
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[error(
    "write an address such as \"lobby/main\", a prefix such as \"room/*\", or either with one \
     claim in its key, such as \"player/{{sub}}\"; between a claim and a * put a separator, as in \
     \"room/{{sub}}/*\""
)]
pub struct BadPattern;

impl TryFrom<String> for Pattern {
    type Error = BadPattern;

    fn try_from(text: String) -> Result<Self, BadPattern> {
        let (before, claim) = match text.split_once('{') {
            Some((before, rest)) => (before, Some(rest.split_once('}').ok_or(BadPattern)?)),
            None => (&*text, None),
        };
        let (name, after) = claim.unwrap_or_default();
        let whole = text.strip_suffix('*').unwrap_or(&text);
        let is_sound = (before.contains('/') || text == "*")
            && claim.is_none_or(|_| !name.is_empty() && after != "*")
            && !whole.contains('*')
            && ![before, name, after].iter().any(|part| part.contains(['{', '}']));
        let claim = claim.map(|(name, after)| (name.to_owned(), after.to_owned()));
        is_sound.then(|| Self { before: before.to_owned(), claim }).ok_or(BadPattern)
    }
}

impl Pattern {
    /// The characters that a value must not have, if its addresses are to be told from those of
    /// other values. Under `room/{sub}-*`, `bob` would reach the rooms of `bob-2`.
    fn separators<'a>(&self, all: impl Iterator<Item = &'a Self>) -> Vec<char> {
        let alike = all.filter(|other| other.before == self.before);
        let tails: Vec<_> = alike.flat_map(|it| &it.claim).map(|(_, after)| after).collect();
        let is_ambiguous = tails.iter().any(|tail| tail.ends_with('*') || *tail != tails[0]);
        let following =
            tails.iter().filter(|_| is_ambiguous).filter_map(|tail| tail.chars().next());
        following.chain(self.ends_at_a_slash().then_some('/')).collect()
    }

    /// Whether the claim stands in a part of a member's address that a slash would end: any but the anchor's key.
    fn ends_at_a_slash(&self) -> bool {
        let anchors_key = self.before.splitn(5, '/').nth(4);
        self.before.starts_with('/') && anchors_key.is_none()
    }

    /// One for each value of its claim, and none if the token lacks the claim.
    fn expand(&self, claims: &Map<String, Value>, separators: &[char]) -> Vec<String> {
        let Some((name, after)) = &self.claim else { return vec![self.before.clone()] };
        let texts = values(claims, name).into_iter().filter_map(|value| match value {
            Value::String(text) => Some(text),
            Value::Number(number) => Some(number.to_string()),
            _ => None,
        });
        // Users choose some of their claims, and must not make a prefix of an address that way.
        let plain = texts
            .filter(|text| !text.is_empty() && !text.contains('*') && !text.contains(separators));
        // Nor may a `*` stand for the separator, or it would cover what the game has made for `bob-2`.
        // It can't if the claim's part of the address has ended before.
        let has_ended = self.ends_at_a_slash() && after.contains('/');
        let separator = after.chars().next().filter(|_| after.ends_with('*') && !has_ended);
        let limit = separator.map(|it| format!("!{it}")).unwrap_or_default();
        plain.map(|text| format!("{}{text}{after}{limit}", self.before)).collect()
    }
}

impl Provider {
    /// What a token with these verified claims may do. Only the rules decide that: claims named
    /// `actors` or `backend` mean nothing in a provider's token.
    pub(crate) fn grant(&self, mut claims: Map<String, Value>) -> Result<Claims, BadToken> {
        let subject = claims.get("sub").and_then(Value::as_str).filter(|it| !it.is_empty());
        let subject = format!("{}{}", self.subject_prefix, subject.ok_or(BadToken::Malformed)?);
        let expires = claims.remove("exp").as_ref().and_then(whole_seconds);
        let expires = expires.ok_or(BadToken::Malformed)?;
        claims.insert("sub".into(), subject.clone().into());

        let applies = |rule: &&Rule| values(&claims, &rule.claim).contains(&rule.has);
        let rules: Vec<_> = self.rules.iter().filter(applies).collect();
        let patterns = self.actors.iter().chain(rules.iter().flat_map(|rule| &rule.actors));
        let all = || self.actors.iter().chain(self.rules.iter().flat_map(|rule| &rule.actors));
        let actors = patterns.flat_map(|it| it.expand(&claims, &it.separators(all()))).collect();
        let backend = rules.iter().any(|rule| rule.backend);
        claims.remove("sub");
        Ok(Claims { subject, expires, actors, backend, others: claims })
    }
}

/// The claim's value, or its items if it is a list. OAuth writes the list `scope` with spaces.
fn values(claims: &Map<String, Value>, name: &str) -> Vec<Value> {
    let by_path = || {
        let mut steps = name.split('.');
        let first = claims.get(steps.next()?)?;
        steps.try_fold(first, |value, step| value.get(step))
    };
    // Auth0 names custom claims by URLs, whose dots are not steps of a path. A name is only ever
    // read one way, or a claim that a user has named could stand in for the real one.
    match if name.contains([':', '/']) { claims.get(name) } else { by_path() } {
        Some(Value::Array(items)) => items.clone(),
        Some(Value::String(words)) if name == "scope" => {
            words.split(' ').map(Value::from).collect()
        }
        value => value.cloned().into_iter().collect(),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn expanded(pattern: &str, nick: &str) -> Vec<String> {
        let pattern = Pattern::try_from(pattern.to_owned()).unwrap();
        let claims = Map::from_iter([("nick".to_owned(), nick.into())]);
        pattern.expand(&claims, &pattern.separators([&pattern].into_iter()))
    }

    #[test]
    fn a_claim_has_a_slash_only_in_the_last_part_of_an_address() {
        let words = [
            "/{nick}/ada/room/7",
            "/purse/{nick}/room/7",
            "/purse/{nick}-*",
            "/purse/ada/{nick}/7",
        ];
        for pattern in words {
            assert_eq!(expanded(pattern, "ada/room"), [""; 0], "{pattern}");
            assert_eq!(expanded(pattern, "ada").len(), 1, "{pattern}");
        }
        assert_eq!(expanded("/purse/ada/room/{nick}", "eu/7"), ["/purse/ada/room/eu/7"]);
        assert_eq!(expanded("room/{nick}", "eu/7"), ["room/eu/7"]);
    }

    #[test]
    fn a_members_pattern_covers_it_beside_any_anchor() {
        assert_eq!(expanded("/seat/{nick}/*", "ada"), ["/seat/ada/*"]);
        assert_eq!(expanded("/seat/{nick}/room/*", "ada"), ["/seat/ada/room/*"]);
        assert_eq!(expanded("/seat/{nick}-*", "ada"), ["/seat/ada-*!-"]);
        assert_eq!(expanded("/seat/ada/room/{nick}/*", "eu"), ["/seat/ada/room/eu/*!/"]);
    }
}
