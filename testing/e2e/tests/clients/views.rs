//! Every client's mirror is compared with its actor's view, through drains, kills, rewinds and a release.

use std::sync::{Arc, Mutex};

use anyhow::{Context, Result, ensure};
use decant::{Actor, Code, Ref};
use decant_client::{Error, Row};
use decant_e2e::skirmish::{Look, Run, Scene, Sight, Skirmish};
use decant_harness::cluster::{Cluster, DirectoryKind, Disk, NetworkKind, Plan};
use decant_harness::{eventually, raw::CHANNEL, raw::RawClient, stage::Line};
use decant_wire::{ClientFrame, DoorFrame, json};

use crate::watchers::Watchers;

/// A client that checks the checksum of each value that its mirror takes.
pub(crate) trait Watcher {
    fn mirror(&mut self) -> Result<Sight>;
}

/// It rebuilds the units from the changes that the library reports.
struct RustWatcher(Arc<Mutex<Result<Sight, String>>>);

impl RustWatcher {
    fn start<A>(cluster: &Cluster, name: &str, room: &Ref<A>) -> Result<Self> {
        let line = cluster.player(name, room)?;
        let mut mirror = cluster.tasks().block_on(line.channel.watch::<Sight>())?;
        let mut units = mirror.get().units.clone();
        let last = Arc::new(Mutex::new(Ok(mirror.get().clone())));
        let watcher = Self(last.clone());
        cluster.tasks().spawn(async move {
            while last.lock().unwrap().is_ok() {
                let change = mirror.next().await.map_err(|why| why.to_string());
                *last.lock().unwrap() = change.and_then(|change| {
                    for (id, row) in change.rows(|it| &it.units) {
                        match row {
                            Row::Added(new) | Row::Changed { new, .. } => {
                                units.insert(*id, new.clone())
                            }
                            Row::Removed(_) => units.remove(id),
                        };
                    }
                    let is_right =
                        units == change.new.units && change.new.sum() == change.new.checksum;
                    is_right
                        .then(|| change.new.clone())
                        .ok_or(format!("tick {} is wrong", change.new.tick))
                });
            }
        });
        Ok(watcher)
    }
}

impl Watcher for RustWatcher {
    fn mirror(&mut self) -> Result<Sight> {
        Ok(self.0.lock().unwrap().clone().unwrap())
    }
}

struct Room {
    referee: Line,
    watchers: Vec<(String, Box<dyn Watcher>)>,
}

impl Room {
    fn open<A: Actor>(cluster: &Cluster, room: &Ref<A>, programs: &Watchers) -> Result<Self> {
        let referee = cluster.backend(room)?;
        referee.ask(Scene { units: 300, groups: 2, is_eventful: true, hangs_for: None })?;
        referee.ask(Run(true))?;
        let mut watchers = Vec::<(_, Box<dyn Watcher>)>::new();
        for name in ["rust0", "rust1", "rust2", "rust3"] {
            watchers.push((name.into(), Box::new(RustWatcher::start(cluster, name, room)?)));
        }
        for name in ["ts0", "ts1", "cs0", "cs1", "cpp0"] {
            watchers.push((name.into(), Box::new(programs.start(cluster, name, A::KIND)?)));
        }
        Ok(Self { referee, watchers })
    }

    /// Waits until every mirror has seen the units move, stops them, and compares.
    fn compare(&mut self, after: &str) -> Result<()> {
        let tick = self.referee.ask(Look(String::new()))?.tick + 3;
        for (name, watcher) in &mut self.watchers {
            let moves =
                || (watcher.mirror()?.tick >= tick).then_some(()).context("it stands still");
            eventually(moves).with_context(|| format!("{name} after {after}"))?;
        }
        self.referee.ask(Run(false))?;
        for (name, watcher) in &mut self.watchers {
            let view = self.referee.ask(Look(name.clone()))?;
            let agrees = || (watcher.mirror()? == view).then_some(()).context("its mirror differs");
            eventually(agrees).with_context(|| format!("{name} after {after}"))?;
        }
        self.referee.ask(Run(true))
    }
}

fn plan() -> Plan {
    Plan { arguments: vec!["skirmish-1".into()], ..crate::plan() }
}

fn mirrors_stay_right(plan: Plan) -> Result<()> {
    let cluster = Cluster::start(Plan { nodes: 4, ..plan })?;
    let (skirmish, siege) = (Skirmish::<true>::at(1), Skirmish::<false>::at(1));
    let programs = &Watchers::build()?;
    let mut rooms =
        [Room::open(&cluster, &skirmish, programs)?, Room::open(&cluster, &siege, programs)?];
    let mut compare = |after: &str| rooms.iter_mut().try_for_each(|room| room.compare(after));
    let replace = |node: &str, game| {
        cluster.drain(node)?;
        cluster.switch_off(node, Disk::Kept)?;
        cluster.restart_with(node, &cluster.plan().program, &[game])?;
        cluster.wait_settled()
    };

    compare("the join")?;
    replace(&cluster.location(&skirmish)?.node, "skirmish-1")?;
    replace(&cluster.location(&siege)?.node, "skirmish-1")?;
    compare("the drains")?;
    cluster.crash_owner(&skirmish)?;
    compare("the rewind")?;
    cluster.crash_owner(&siege)?;
    compare("the kill")?;
    cluster.running().iter().try_for_each(|node| replace(node, "skirmish-2"))?;
    compare("the release")?;
    ensure!(rooms[0].referee.channel.rewinds() > 0, "the skirmish was never rewound");
    Ok(())
}

#[test]
fn mirrors_stay_right_where_sockets_move() -> Result<()> {
    mirrors_stay_right(plan())
}

#[test]
fn mirrors_stay_right_where_clients_hand_over() -> Result<()> {
    mirrors_stay_right(Plan { network: NetworkKind::Loopback, ..plan() })
}

#[test]
fn a_view_that_hangs_leaves_its_mirrors_stale_and_its_actor_running() -> Result<()> {
    let (directory, network) = (DirectoryKind::Embedded, NetworkKind::Loopback);
    let plan = Plan { nodes: 1, directory, network, ..plan() };
    let cluster = Cluster::start(plan.with(&["limits.stuck_turn_ms=2000"]))?;
    let room = Skirmish::<false>::at(1);
    let (referee, player) = (cluster.backend(&room)?, cluster.player("rust0", &room)?);
    let mut mirror = cluster.tasks().block_on(player.channel.watch::<Sight>())?;

    referee.ask(Scene { units: 300, groups: 2, is_eventful: false, hangs_for: Some(0) })?;
    let stale = cluster.tasks().block_on(mirror.next()).err();
    assert!(matches!(&stale, Some(Error::Stale(why)) if why.code == Code::Halted), "{stale:?}");
    assert_eq!(referee.ask(Look("rust0".into()))?.units.len(), 225);
    Ok(())
}

#[test]
fn a_kind_without_a_view_says_so() -> Result<()> {
    let cluster = crate::one_node()?;
    let lobby = cluster.player("ann", &arcade::Lobby::at("main"))?;
    let refusal = cluster.tasks().block_on(lobby.channel.watch::<Sight>()).err();
    assert!(
        matches!(&refusal, Some(Error::Stale(why)) if why.code == Code::Unknown),
        "{refusal:?}"
    );
    Ok(())
}

#[test]
fn a_client_that_confirms_nothing_is_sent_a_window_of_views_and_later_one_patch() -> Result<()> {
    let (directory, network) = (DirectoryKind::Embedded, NetworkKind::Loopback);
    let cluster = Cluster::start(Plan { nodes: 1, directory, network, ..plan() })?;
    let referee = cluster.backend(&Skirmish::<true>::at(1))?;
    referee.ask(Scene { units: 300, groups: 1, ..Scene::default() })?;
    let client = &mut RawClient::resumable(&cluster, "slow", 1)?;
    client.join("skirmish/1")?;
    client.send(&ClientFrame::Watch { channel: CHANNEL, version: 0 });
    client.wait_for(|it| matches!(it, DoorFrame::View { whole: true, .. }).then_some(()))?;
    referee.ask(Run(true))?;
    let look = || referee.ask(Look(String::new()));
    eventually(|| (look()?.tick >= 100).then_some(()).context("it has yet to get that far"))?;
    referee.ask(Run(false))?;

    let (last, mut ticks) = (look()?.tick, Vec::new());
    while ticks.last() != Some(&last) {
        let DoorFrame::View { version, whole, confirm, body, .. } = client.wait_for(Some)? else {
            continue;
        };
        ensure!(!whole, "it got a second whole view");
        let patch: serde_json::Value = json::encode_body(&body).parse()?;
        ticks.push(patch[0][1]["tick"].as_u64().context("no tick")? as u32);
        confirm.then(|| client.send(&ClientFrame::Seen { channel: CHANNEL, version }));
    }
    // Each patch has about 1 KB.
    assert!(ticks.len() <= 64, "{ticks:?}");
    Ok(())
}

#[test]
fn a_plain_client_follows_a_view_with_the_code_of_the_protocols_page() -> Result<()> {
    let (directory, network) = (DirectoryKind::Embedded, NetworkKind::Loopback);
    let cluster = Cluster::start(Plan { nodes: 1, directory, network, ..plan() })?;
    let referee = cluster.backend(&Skirmish::<false>::at(1))?;
    referee.ask(Scene { units: 300, groups: 2, is_eventful: true, hangs_for: None })?;
    let client = &mut RawClient::joined(&cluster, "n1", "siege/1");
    client.socket.send(r#"{"type": "watch", "channel": 1}"#.into())?;
    referee.ask(Run(true))?;
    let look = || referee.ask(Look(String::new()));
    eventually(|| (look()?.tick >= 30).then_some(()).context("it has yet to change sides"))?;
    referee.ask(Run(false))?;

    let page = include_str!("../../../../docs/client-protocol.md");
    let mut script = page.split("```js").find(|it| it.starts_with("\nfunction apply"));
    script = script.and_then(|it| it.split("```").next());
    let follow =
        page.lines().find(|it| it.starts_with("if (frame.type")).context("no such line")?;
    let (mut script, view) = (format!("{}let mirror, frame;", script.context("no code")?), look()?);
    while !script.contains(&format!(r#""tick":{}"#, view.tick)) {
        let frame = client.socket.read()?;
        ensure!(frame.is_text(), "the node has fallen silent, and pings");
        script += &format!("frame = {frame}; {follow}\n");
    }
    let file = tempfile::NamedTempFile::new()?;
    std::fs::write(&file, script + "console.log(JSON.stringify(mirror));")?;
    let output = std::process::Command::new("node").arg(file.path()).output()?;
    ensure!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    assert_eq!(serde_json::from_slice::<Sight>(&output.stdout)?, view);
    Ok(())
}
