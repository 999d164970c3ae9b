//! A game for commit b810d9e1, and the run that leaves an archive. `scripts/make-old-data` builds it in the commit
//! of each older format. `src/keepsake.rs` is the game's next release, and `tests/operator/old_data.rs` runs that.

use std::collections::{BTreeMap, BTreeSet, HashMap, VecDeque};
use std::process::Command;
use std::time::{Duration, SystemTime};

use decant::{Actor, Context, Game, Handle, Inbox, Job, Ref, TimerId, message};
use decant_harness::cluster::{Cluster, DirectoryKind, NetworkKind, Plan};
use decant_harness::{check, eventually, raw::RawClient};
use serde::{Deserialize, Serialize};

const SAVED: usize = 0;
/// The old release replayed this kind.
const LARGE: usize = 1;
const REAL_TIME: usize = 2;

fn game() -> Game {
    let game = Game::new(1).actor::<Keepsake<SAVED>>().actor::<Keepsake<LARGE>>();
    game.actor::<Keepsake<REAL_TIME>>().effect(work)
}

#[derive(Debug, Default, Clone, Serialize, Deserialize)]
struct Keepsake<const SORT: usize> {
    rows: BTreeMap<u32, Row>,
    rung: Vec<String>,
    last_timer: Option<TimerId>,
    /// The number of the last letter of a game of catch, and how many came out of turn.
    caught: u64,
    fumbled: u64,
}

/// Has each sort of value that a state commonly has.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
struct Row {
    numbers: (i8, u64, u128, f32, f64),
    text: String,
    bytes: Vec<u8>,
    maybe: Option<char>,
    friend: Ref<Keepsake<SAVED>>,
    items: VecDeque<Item>,
    tags: BTreeSet<(u8, bool)>,
    counts: HashMap<String, [u16; 2]>,
    times: (Duration, SystemTime),
}

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
enum Item {
    OldKey,
    Coins(u32),
    Pair(u8, u8),
    Sword { edge: i32 },
}

impl Row {
    fn new(number: u32) -> Self {
        let (byte, span) = (number as u8, Duration::new(number.into(), number));
        let sword = Item::Sword { edge: -(number as i32) };
        Self {
            numbers: (byte as i8, u64::MAX - u64::from(number), u128::MAX, 0.1, -1e300),
            text: format!("rów {number}"),
            bytes: vec![byte; 20],
            maybe: (byte < 3).then_some('ß'),
            friend: Keepsake::at(number),
            items: [Item::OldKey, Item::Coins(number), Item::Pair(byte, 1), sword].into(),
            tags: [(byte, true), (0, false)].into(),
            counts: [("a".into(), [1, 2]), ("b".into(), [byte.into(), 300])].into(),
            times: (span, SystemTime::UNIX_EPOCH + span),
        }
    }
}

#[derive(Serialize, Deserialize)]
enum Order {
    AddRows(u32),
    /// Notes these words, and broadcasts them.
    Ring(String),
    RingAfter(Duration, String),
    RingByEffect(String),
    /// Throws the ball with this number to the actor of this key, which throws the next one back.
    Throw(String, u64),
}
message!(Order, "order" => u64);

#[derive(Serialize, Deserialize)]
struct Look {}
message!(Look, "look" => Seen);

#[derive(Debug, Serialize, Deserialize)]
struct Seen {
    rows: Vec<Row>,
    rung: Vec<String>,
    last_timer: Option<TimerId>,
    caught: u64,
    fumbled: u64,
}

#[derive(Serialize, Deserialize)]
struct Work(String);
message!(Work, "work" => Order);

async fn work(Work(words): Work, _: Job) -> Order {
    std::future::pending::<()>().await;
    Order::Ring(words)
}

impl<const SORT: usize> Actor for Keepsake<SORT> {
    const KIND: &str = ["saved", "large", "real-time"][SORT];
    const REPLAY: bool = SORT == LARGE;
    const REAL_TIME: bool = SORT == REAL_TIME;

    fn register(inbox: &mut Inbox<Self>) {
        inbox.public::<Order>().public::<Look>();
    }
}

impl<const SORT: usize> Handle<Order> for Keepsake<SORT> {
    fn handle(&mut self, order: Order, cx: &mut Context<Self>) -> u64 {
        let rows = self.rows.len() as u32;
        match order {
            Order::AddRows(more) => {
                self.rows.extend((rows..rows + more).map(|it| (it, Row::new(it))));
            }
            Order::Ring(words) => {
                assert_ne!(words, "parked", "only the next release can run this");
                cx.broadcast(&Order::Ring(words.clone()));
                self.rung.push(words);
            }
            Order::RingAfter(wait, words) => {
                self.last_timer = Some(cx.after(wait, Order::Ring(words)));
            }
            Order::RingByEffect(words) => _ = cx.effect(Work(words)),
            Order::Throw(to, ball) => {
                self.fumbled += u64::from(self.caught != ball.saturating_sub(2));
                self.caught = ball;
                let next = Order::Throw(cx.key().into(), ball + 1);
                cx.tell(&Self::at(to), next).expect("only one ball is in the air");
            }
        }
        self.rows.len() as u64
    }
}

impl<const SORT: usize> Handle<Look> for Keepsake<SORT> {
    fn handle(&mut self, _: Look, _: &mut Context<Self>) -> Seen {
        let Self { rows, rung, last_timer, caught, fumbled } = self.clone();
        Seen { rows: rows.values().cloned().collect(), rung, last_timer, caught, fumbled }
    }
}

/// `writer --config FILE` is a node. `writer DECANT ARCHIVE` runs a cluster of those, and packs what it leaves.
fn main() {
    let [_, first, second] = &Vec::from_iter(std::env::args())[..] else { panic!("two arguments") };
    if first == "--config" {
        return game().run(second).unwrap();
    }
    let plan = Plan {
        nodes: 3,
        directory: DirectoryKind::Embedded,
        network: NetworkKind::Loopback,
        ..Plan::of_this_program()
    };
    if second.contains("crashed") {
        return crash(&Cluster::start(plan).unwrap(), second);
    }
    let settings = ["protocol.sleep_after_ms=500", "protocol.garbage_interval_ms=1000"];
    let cluster = &Cluster::start(plan.with(&settings)).unwrap();
    let folder = cluster.credentials_dir().parent().unwrap().to_owned();
    let sessions = [begin::<SAVED>(cluster), begin::<LARGE>(cluster), begin::<REAL_TIME>(cluster)];
    let bindings = sessions.iter().map(|(_, binding)| format!("{binding}\n"));
    std::fs::write(folder.join("bindings"), String::from_iter(bindings)).unwrap();
    eventually(|| {
        let all = cluster.statuses();
        let asleep: u64 = all.iter().map(|it| it.asleep).sum();
        let parked: u64 = all.iter().map(|it| it.parked_inputs).sum();
        check!((asleep, parked) == (9, 3), "{asleep} sleep, and {parked} inputs are parked")
    })
    .unwrap();
    go_on::<SAVED>(cluster);
    go_on::<LARGE>(cluster);
    go_on::<REAL_TIME>(cluster);

    run(Command::new(first)
        .args(["backup", &format!("file://{}/backup", folder.display())])
        .env("DECANT_ADMIN", cluster.admin_address("n1").to_string())
        .env("DECANT_CREDENTIALS", cluster.credentials_dir()));
    // These turns are only in the logs, and not in the backup.
    order::<SAVED>(cluster, "awake", [Order::AddRows(1)]);
    order::<LARGE>(cluster, "awake", [Order::AddRows(1)]);
    order::<REAL_TIME>(cluster, "awake", [Order::AddRows(1)]);

    match second.contains("killed") {
        true => cluster.kill_together(&cluster.running()).unwrap(),
        false => stop(cluster),
    }
    cluster.directory().kill_all().unwrap();
    let parts = ["n1", "n2", "n3", "directory", "snapshots", "backup", "bindings"];
    run(Command::new("tar").args(["-cSJf", second]).args(parts).current_dir(folder));
}

fn stop(cluster: &Cluster) {
    let nodes = cluster.running();
    let pids = nodes.iter().map(|node| cluster.pid(node).unwrap().to_string());
    run(Command::new("kill").args(pids));
    eventually(|| check!(cluster.statuses().iter().all(|it| it.all_saved), "they still save"))
        .unwrap();
    std::thread::scope(|scope| {
        nodes.iter().for_each(|node| _ = scope.spawn(|| cluster.terminate_keeping_disk(node).unwrap()));
    });
    assert!(nodes.iter().all(|node| !cluster.log(node).contains("weren't saved")));
}

/// Leaves turns to replay at two actors: one's in the object store, and the other's only in its log.
fn crash(cluster: &Cluster, archive: &str) {
    let turns = || [Order::AddRows(400), Order::AddRows(1), Order::AddRows(1)];
    order::<LARGE>(cluster, "stored", turns());
    std::thread::sleep(Duration::from_secs(9));
    order::<SAVED>(cluster, "sound", turns());
    order::<LARGE>(cluster, "logged", turns());
    cluster.kill_together(&cluster.running()).unwrap();
    cluster.directory().kill_all().unwrap();
    let parts = ["n1", "n2", "n3", "directory", "snapshots"];
    let folder = cluster.credentials_dir().parent().unwrap().to_owned();
    run(Command::new("tar").args(["-cSJf", archive]).args(parts).current_dir(folder));
}

/// Makes the sleepers of a kind, and a session that confirms nothing. Returns that, with its binding.
fn begin<const SORT: usize>(cluster: &Cluster) -> (RawClient, u64) {
    let after = |secs, words: &str| Order::RingAfter(Duration::from_secs(secs), words.into());
    order::<SORT>(cluster, "asleep", [Order::AddRows(400), Order::AddRows(1)]);
    order::<SORT>(cluster, "timers", [after(40, "timer"), after(50 * 365 * 86_400, "far off")]);
    order::<SORT>(cluster, "parked", [after(0, "parked")]);

    let mut client = RawClient::resumable(cluster, &format!("player-{SORT}"), 1).unwrap();
    let binding = client.subscribe(Keepsake::<SORT>::at("awake").address()).unwrap();
    client.post(Some(1), "order", Order::AddRows(400));
    client.post(Some(2), "order", Order::Ring("unread".into()));
    assert_eq!([client.answer(), client.answer()], [Ok(400), Ok(400)]);
    (client, binding.0)
}

/// Starts what is under way at the backup and at the stop.
fn go_on<const SORT: usize>(cluster: &Cluster) {
    order::<SORT>(cluster, "awake", [Order::AddRows(1), Order::RingByEffect("effect".into())]);
    order::<SORT>(cluster, "left", [Order::AddRows(400), Order::Throw("right".into(), 1)]);
}

fn order<const SORT: usize>(cluster: &Cluster, key: &str, all: impl IntoIterator<Item = Order>) {
    let line = cluster.backend(&Keepsake::<SORT>::at(key)).unwrap();
    all.into_iter().for_each(|order| _ = line.ask(order).unwrap());
    cluster.tasks().block_on(line.channel.leave()).unwrap();
}

fn run(command: &mut Command) {
    assert!(command.status().unwrap().success(), "{command:?} failed");
}
