//! Which builds of Decant may be in the cluster, and when its version may rise.
//!
//! No live node or forwarder is ever older than the active version. Each joins on condition that the version
//! is the one that it has judged, and the version rises only on condition that none has joined since all were judged.

use super::front_record::FrontRecord;
use super::records::{self, LAST_JOIN};
use super::view::View;
use crate::api::backup::Manifest;
use crate::api::directory::{FRONT, RESTORED, Txn, VERSION};
use crate::api::operator::{Standing, UpgradeStatus};
use crate::version::{Version, Versions};

/// The name and the versions of each live node and forwarder.
fn builds(view: &View) -> Vec<(String, Versions)> {
    let live = view.members().filter(|it| it.standing != Standing::Dead).map(|it| it.identity());
    let forwarders = view.value::<FrontRecord>(FRONT).into_iter().flat_map(|it| it.forwarders);
    let nodes = live.map(|it| (it.name.clone(), it.versions));
    nodes.chain(forwarders.map(|it| (it.name, it.versions))).collect()
}

pub(crate) fn status(view: &View) -> UpgradeStatus {
    let (version, builds) = (view.version(), builds(view));
    let next = builds.iter().map(|(_, it)| it.newest).max().filter(|it| *it > version);
    let behind = builds.into_iter().filter(|(_, it)| Some(it.newest) < next);
    let mut behind = Vec::from_iter(behind.map(|(name, _)| name));
    behind.sort_by_key(|name| (name.len(), name.clone()));
    UpgradeStatus { version, next, behind }
}

/// Why such a build can't be in a cluster of this version.
pub(crate) fn misfit(active: Version, Versions { oldest, newest }: Versions) -> Option<String> {
    let start = format!(
        "the cluster is at version {active} of Decant, and this build, of version {newest},"
    );
    if active > newest {
        return Some(format!(
            "{start} is too old; an upgrade that was finished can't be undone, so start a build of \
             version {active}"
        ));
    }
    let next = active.0 + 1;
    (active < oldest).then(|| {
        format!("{start} is too new; first roll to a build of version {next}, and run `decant upgrade finish`")
    })
}

/// What the join of the node `name` must expect and write as well, or why it may not join. Once all others have
/// stopped, a build may skip releases, since it reads all that they have stored.
pub(crate) fn terms_of_join(view: &View, name: &str, versions: Versions) -> Result<Txn, String> {
    let Some(active) = view.active_version else {
        // A newer build may have brought a backup in, and has yet to join.
        let backup = view.value::<Manifest>(RESTORED).map(|it| Version(it.format));
        let too_new = backup.filter(|it| *it > versions.newest).and_then(|it| misfit(it, versions));
        return too_new.map_or(Ok(raise(view, versions.newest)), Err);
    };
    match misfit(active, versions) {
        None => Ok(Txn { expect: vec![view.entry(VERSION)], write: Vec::new() }),
        Some(_) if active < versions.oldest && builds(view).iter().all(|(it, _)| it == name) => {
            Ok(raise(view, versions.oldest))
        }
        Some(why) => Err(why),
    }
}

/// The write that makes this the active version, unless anybody has joined since the view's time.
pub(crate) fn raise(view: &View, to: Version) -> Txn {
    let expect = [VERSION, LAST_JOIN, FRONT].map(|key| view.entry(key)).into();
    Txn { expect, write: vec![records::entry(VERSION.into(), &to)] }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::api::config::Identity;
    use crate::cluster::records::MemberRecord;
    use crate::ids::NodeId;

    #[test]
    fn a_build_joins_a_running_cluster_only_at_one_of_its_two_versions() {
        let (mut view, other) = (View::default(), Identity::for_test(NodeId(1)));
        let join = |view: &View, newest: u32| {
            let versions = Versions { oldest: Version(newest - 1), newest: Version(newest) };
            terms_of_join(view, "me", versions).map(|txn| txn.write)
        };
        let at = |version: u32| vec![records::entry(VERSION.into(), &version)];
        assert_eq!(join(&view, 30), Ok(at(30)));

        let live = records::live(&other.name, other.id);
        view.apply([at(30), vec![live.clone(), MemberRecord::first(other).entry()]].concat());
        assert_eq!([30, 31].map(|it| join(&view, it)), [Ok(Vec::new()), Ok(Vec::new())]);
        assert!(join(&view, 29).unwrap_err().ends_with("start a build of version 30"));
        assert!(join(&view, 33).unwrap_err().contains("first roll to a build of version 31"));

        view.apply([(live.0, None)]);
        assert_eq!(join(&view, 33), Ok(at(32)));
        assert!(join(&view, 29).is_err());
    }
}
