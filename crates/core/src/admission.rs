//! Whether a node's build and settings fit those of the cluster that it is about to join.
//!
//! Every setting that is not named here may differ between nodes, and so can be changed by a roll.

use crate::api::config::{Identity, Terms};
use crate::api::directory::FRONT;
use crate::api::operator::Standing;
use crate::cluster::front_record::FrontRecord;
use crate::cluster::upgrade;
use crate::cluster::view::View;

/// Why a node may not join.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Unfit {
    /// The setting with this key is at fault, as the sentence explains.
    Setting(&'static str, String),
    /// Its build of Decant is too old or too new, as the sentence explains.
    Build(String),
}

/// Judges a node by all keys of the directory.
pub fn check(me: &Identity, directory: Vec<(String, String)>) -> Result<(), Unfit> {
    let mut view = View::default();
    view.load(directory);
    upgrade::terms_of_join(&view, &me.name, me.versions).map_err(Unfit::Build)?;
    others(&view, me).try_for_each(|other| check_beside(&me.terms, other))?;
    let front = view.value::<FrontRecord>(FRONT).filter(|it| !it.forwarders.is_empty());
    let conflict = || me.terms.front?.conflict("each forwarder", &front?.layout);
    conflict().map_or(Ok(()), |why| Err(Unfit::Setting("front", why)))
}

/// The live nodes, without the last run of this one.
fn others<'a>(view: &'a View, me: &Identity) -> impl Iterator<Item = &'a Identity> {
    let live = view.members().filter(|it| it.standing != Standing::Dead);
    live.map(|it| it.identity()).filter(|it| it.name != me.name)
}

fn check_beside(
    mine: &Terms,
    Identity { name, terms: theirs, .. }: &Identity,
) -> Result<(), Unfit> {
    // The cluster's status would still say three, while this node's actors had only one.
    if theirs.replicas > mine.replicas {
        let why =
            format!("{name} keeps {} replicas of its log, so this node must too", theirs.replicas);
        return Err(Unfit::Setting("protocol.replicas", why));
    }
    let fronts = mine.front.zip(theirs.front).filter(|(a, b)| a.is_shared || b.is_shared);
    if let Some(why) = fronts.and_then(|(a, b)| a.conflict(name, &b)) {
        return Err(Unfit::Setting("front", why));
    }
    let (doors, has_front) = (mine.doors.zip(theirs.doors), mine.front.or(theirs.front).is_some());
    let (key, harm) = if mine.tls.zip(theirs.tls).is_some_and(|(a, b)| a != b) {
        ("tls", "the two nodes couldn't link")
    } else if doors.is_some_and(|(a, b)| a.tls != b.tls) {
        ("clients.tls", "sockets couldn't move between the two nodes")
    } else if doors.is_some_and(|(a, b)| a.port != b.port) && !has_front {
        ("doors.port", "two nodes would answer for one address")
    } else {
        return Ok(());
    };
    let why = format!(
        "{name} runs with another value, and {harm}, so a roll can't change it; stop all nodes \
         cleanly with the old value, and start them with the new one"
    );
    Err(Unfit::Setting(key, why))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::api::door::DoorList;
    use crate::ids::NodeId;

    #[test]
    fn a_setting_that_cannot_change_in_a_roll_is_refused_by_its_key() {
        let doors = DoorList { count: 4, checksum: 1, port: 443, tls: true };
        let terms = Terms { replicas: 3, doors: Some(doors), tls: Some(true), ..Terms::default() };
        let other = Identity { terms, ..Identity::for_test(NodeId(1)) };
        let key = |mine| match check_beside(&mine, &other) {
            Err(Unfit::Setting(key, _)) => Some(key),
            _ => None,
        };
        let with = |doors| Terms { doors: Some(doors), ..terms };
        assert_eq!(key(Terms { replicas: 1, ..terms }), Some("protocol.replicas"));
        assert_eq!(key(Terms { tls: Some(false), ..terms }), Some("tls"));
        assert_eq!(key(with(DoorList { tls: false, ..doors })), Some("clients.tls"));
        assert_eq!(key(with(DoorList { port: 8443, ..doors })), Some("doors.port"));
        assert_eq!(key(with(DoorList { count: 8, checksum: 2, ..doors })), None);
        assert_eq!(key(Terms { lease_ms: 900, doors: None, ..terms }), None);
    }
}
