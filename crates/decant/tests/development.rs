//! `--dev`, as a client sees it. This program is also the game that it starts.
//!
//! It uses nothing of Linux, so `scripts/check-laptop` runs it on the portable build too.

use std::io::{BufRead, BufReader};
use std::process::{Child, Command, ExitCode, Stdio};
use std::{env, time::Duration};

use decant::{Actor, Context, Game, Handle, Inbox, Job, data, message};
use decant_client::{Client, Config};
use libtest_mimic::{Arguments, Trial};
use tokio::runtime::{Builder, Runtime};

/// Says that this process is the game, and what it calls `Game::main` from.
const CALLER: &str = "DECANT_TEST_CALLER";

#[data]
#[derive(Default)]
struct Parrot {
    heard: u64,
}

/// Is answered with the number of lines so far. After a timer and an effect it is broadcast.
#[data]
struct Say(String);
message!(Say, "say" => u64);

#[data]
struct Ponder(String);
message!(Ponder, "ponder" => Said);

#[data]
struct Wake(String);
message!(Wake, "wake");

#[data]
struct Said(String);
message!(Said, "said");

impl Actor for Parrot {
    const KIND: &str = "parrot";

    fn register(inbox: &mut Inbox<Self>) {
        inbox.public::<Say>();
        inbox.internal::<Wake>();
        inbox.internal::<Said>();
    }
}

impl Handle<Say> for Parrot {
    fn handle(&mut self, Say(line): Say, cx: &mut Context<Self>) -> u64 {
        cx.after(Duration::from_millis(5), Wake(line));
        self.heard += 1;
        self.heard
    }
}

impl Handle<Wake> for Parrot {
    fn handle(&mut self, Wake(line): Wake, cx: &mut Context<Self>) {
        cx.effect(Ponder(line));
    }
}

impl Handle<Said> for Parrot {
    fn handle(&mut self, said: Said, cx: &mut Context<Self>) {
        cx.broadcast(&said);
    }
}

fn run_game(caller: &str) -> ExitCode {
    let game = Game::new(1).actor::<Parrot>().effect(|Ponder(line), _: Job| async { Said(line) });
    let mut runtime = match caller {
        "a_plain_main" => return game.main(),
        "a_tokio_runtime" => Builder::new_multi_thread(),
        _ => Builder::new_current_thread(),
    };
    runtime.enable_all().build().unwrap().block_on(async { game.main() })
}

fn game(caller: &str) -> Command {
    let mut command = Command::new(env::current_exe().unwrap());
    command.env(CALLER, caller);
    command
}

struct Node(Child);

impl Drop for Node {
    fn drop(&mut self) {
        let _ = self.0.kill().and_then(|()| self.0.wait());
    }
}

fn a_client_plays(caller: &str) {
    // A node that is killed leaves its folder behind.
    let folder = tempfile::tempdir().unwrap();
    let mut command = game(caller);
    command.args(["--dev", "--port=0"]).envs(["TMPDIR", "TMP"].map(|name| (name, folder.path())));
    let mut node = Node(command.stdout(Stdio::piped()).spawn().unwrap());
    let mut lines = BufReader::new(node.0.stdout.take().unwrap()).lines().map(Result::unwrap);
    let mut printed = |label| {
        let line = lines.find(|line| line.trim().starts_with(label)).expect("the node ended");
        line.split_whitespace().nth(1).unwrap().to_owned()
    };
    let config = Config::new([printed("url:")], printed("token:"));

    let play = async {
        let client = Client::connect(config).await.unwrap();
        let parrot = client.subscribe("parrot/polly".parse().unwrap()).await.unwrap();
        // The long lines take many reads and writes.
        for (count, bytes) in (1..).zip([1, 900_000, 10, 900_000, 100]) {
            let line = "x".repeat(bytes);
            assert_eq!(parrot.ask(&Say(line.clone())).await.unwrap(), count);
            let Said(said) = parrot.next_push().await.unwrap().read().unwrap().unwrap();
            assert!(said == line, "{} bytes came back for {bytes}", said.len());
        }
        let status = client.status();
        assert_eq!(status.borrow().resumes, 0, "the connection stalled or broke");
    };
    let limited = async { tokio::time::timeout(Duration::from_secs(60), play).await };
    Runtime::new().unwrap().block_on(limited).expect("the node went silent");
}

fn a_portable_build_refuses_a_cluster() {
    let folder = tempfile::tempdir().unwrap();
    let config = folder.path().join("node.toml");
    let settings = r#"
        name = "a"
        data_dir = "a"
        credentials.dir = "credentials"
        peers.listen = "127.0.0.1:0"
        clients.listen = "127.0.0.1:0"
        admin.listen = "127.0.0.1:0"
        directory.etcd = ["http://127.0.0.1:1"]
    "#;
    std::fs::write(&config, settings).unwrap();
    let output = game("a_plain_main").arg("--config").arg(config).output().unwrap();
    let error = String::from_utf8_lossy(&output.stderr);
    assert!(!output.status.success() && error.contains("runs only with --dev"), "{error}");
}

fn trial(name: String, test: impl FnOnce() + Send + 'static) -> Trial {
    Trial::test(name, || {
        test();
        Ok(())
    })
}

fn main() -> ExitCode {
    if let Ok(caller) = env::var(CALLER) {
        return run_game(&caller);
    }
    let mut trials = Vec::new();
    for caller in ["a_plain_main", "a_tokio_runtime", "a_tokio_runtime_of_one_thread"] {
        let name = format!("a_client_plays_on_a_node_started_from_{caller}");
        trials.push(trial(name, move || a_client_plays(caller)));
    }
    if !cfg!(all(feature = "linux", target_os = "linux")) {
        let name = "a_portable_build_refuses_a_cluster".into();
        trials.push(trial(name, a_portable_build_refuses_a_cluster));
    }
    libtest_mimic::run(&Arguments::from_args(), trials).exit_code()
}
