//! Makes a key that any node revokes revoked on all.
//!
//! Each node lists its own revoked keys in the directory, and distrusts those of all lists. The list of a node that
//! has gone passes to the others as their own. So a key is trusted again only once every node has let go of it.

use std::collections::BTreeSet;

use decant_core::api::{
    directory::{LIVE, REVOKED, Txn},
    trust::KeyName,
};

/// What follows from the directory's lists for one node.
#[derive(Debug, Default, PartialEq)]
pub(super) struct Shared {
    /// The keys of the other live nodes.
    pub(super) of_others: Vec<KeyName>,
    /// Those that it must add to its own.
    pub(super) inherited: Vec<KeyName>,
    /// Brings its own list up to date, and removes those that it has inherited.
    pub(super) txn: Option<Txn>,
}

/// `value` reads a key of the directory. At a run's first look, the list of its name is an earlier run's.
pub(super) fn compare(
    (name, own): (&str, &[KeyName]),
    lists: Vec<(String, String)>,
    value: impl Fn(&str) -> Option<String>,
    is_first_look: bool,
) -> Shared {
    let (own_key, live_key) = (format!("{REVOKED}{name}"), format!("{LIVE}{name}"));
    let (mut of_others, mut inherited, mut left) = (BTreeSet::new(), BTreeSet::new(), Vec::new());
    for (key, text) in lists.into_iter().filter(|(key, _)| is_first_look || *key != own_key) {
        let keys: Vec<String> = serde_json::from_str(&text).unwrap_or_default();
        if key != own_key && value(&format!("{LIVE}{}", &key[REVOKED.len()..])).is_some() {
            of_others.extend(keys);
        } else {
            inherited.extend(keys.into_iter().filter(|key| own.iter().all(|it| it.0 != *key)));
            left.extend((key != own_key).then_some((key, Some(text))));
        }
    }
    let all = Vec::from_iter(own.iter().map(|it| &it.0).chain(&inherited));
    let list = (!all.is_empty()).then(|| serde_json::to_string(&all).expect("they are texts"));
    let (run, listed) = (value(&live_key), value(&own_key));
    let txn = (run.is_some() && (list != listed || !left.is_empty())).then(|| {
        let removals = left.iter().map(|(key, _)| (key.clone(), None));
        let write = removals.chain([(own_key.clone(), list)]).collect();
        Txn { expect: [left, vec![(live_key, run), (own_key, listed)]].concat(), write }
    });
    let names = |keys: BTreeSet<String>| keys.into_iter().map(KeyName).collect();
    Shared { of_others: names(of_others), inherited: names(inherited), txn }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn look(own: &[&str], entries: &[(&str, &str)], is_first_look: bool) -> Shared {
        let entries = || entries.iter().map(|(key, text)| (key.to_string(), text.to_string()));
        let lists = entries().filter(|it| it.0.starts_with(REVOKED)).collect();
        let value = |key: &str| entries().find(|it| it.0 == key).map(|it| it.1);
        compare(("me", &names(own)), lists, value, is_first_look)
    }

    fn names(keys: &[&str]) -> Vec<KeyName> {
        keys.iter().map(|it| KeyName(it.to_string())).collect()
    }

    #[test]
    fn a_live_nodes_keys_count_and_are_not_listed_again() {
        let entries = [("live/me", "1"), ("live/n2", "2"), ("revoked/n2", r#"["a"]"#)];
        assert_eq!(
            look(&[], &entries, true),
            Shared { of_others: names(&["a"]), ..Shared::default() }
        );
        assert_eq!(look(&[], &entries[..2], false), Shared::default());
    }

    #[test]
    fn the_list_of_a_node_that_has_gone_goes_in_the_write_that_takes_it_over() {
        let shared = look(&["b"], &[("live/me", "1"), ("revoked/n2", r#"["a","b"]"#)], false);
        let write =
            [("revoked/n2".into(), None), ("revoked/me".into(), Some(r#"["b","a"]"#.into()))];
        assert_eq!((shared.inherited, shared.txn.unwrap().write), (names(&["a"]), write.into()));
    }

    #[test]
    fn a_run_inherits_the_list_of_its_name_once_and_can_then_let_go_of_it() {
        let entries = [("live/me", "1"), ("revoked/me", r#"["a"]"#)];
        assert_eq!(
            look(&[], &entries, true),
            Shared { inherited: names(&["a"]), ..Shared::default() }
        );
        assert_eq!(look(&[], &entries, false).txn.unwrap().write, [("revoked/me".into(), None)]);
    }
}
