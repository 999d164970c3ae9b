//! The client for C and C++, over TLS and under the sanitizers. Its programs are in `clients/cpp/tests`.
//!
//! Each is built as a game would build it: outside the checkout, against the installed package.

use std::{fs, process::Command, time::Duration};

use anyhow::{Result, ensure};
use decant_credentials::{Claims, Credentials};
use decant_e2e::shop::Shop;
use decant_harness::cluster::{Cluster, Disk, NetworkKind, Plan};
use tempfile::TempDir;

use crate::{
    ROOT,
    faults::lobby_host,
    one_node, plan,
    program::Program,
    rust_talker::RustTalker,
    talk::{Order, Talk},
};

pub(crate) struct Project(TempDir);

fn run(command: &mut Command) -> Result<String> {
    let output = command.output()?;
    let text = String::from_utf8_lossy(&[output.stdout, output.stderr].concat()).into_owned();
    ensure!(output.status.success(), "{:?} failed: {text}", command.get_program());
    Ok(text)
}

impl Project {
    pub(crate) fn build(programs: &[&str]) -> Result<Self> {
        Self::build_with("dev", programs)
    }

    fn build_with(profile: &str, programs: &[&str]) -> Result<Self> {
        let folder = tempfile::tempdir()?;
        let at = |path: &str| folder.path().join(path);
        // The lock keeps tests in other processes from building the library at the same time.
        let mut make = Command::new("flock");
        make.args(["clients/cpp", "make", "--silent", "cpp-client"]).current_dir(ROOT);
        make.arg(format!("CPP_PROFILE={profile}"));
        run(make.env("CPP_PREFIX", at("decant")))?;
        for file in fs::read_dir(format!("{ROOT}/clients/cpp/tests"))? {
            let file = file?;
            fs::copy(file.path(), folder.path().join(file.file_name()))?;
        }
        let arcade = arcade::game().actor::<Shop>().interface(false);
        fs::write(at("arcade.hpp"), arcade.cpp("arcade"))?;
        let mut node = Command::new(plan().program);
        run(node.env("SCENARIO_GAME", "skirmish-1").arg("--write-types").arg(at("skirmish.hpp")))?;
        let cmake = |arguments: &[&str]| {
            let mut cmake = Command::new("cmake");
            run(cmake.args(arguments).env("CMAKE_PREFIX_PATH", at("decant")).current_dir(&folder))
        };
        cmake(&["-B", "build"])?;
        cmake(&[&["--build", "build", "--target"], programs].concat())?;
        Ok(Self(folder))
    }

    pub(crate) fn command(&self, program: &str, cluster: &Cluster, token: &str) -> Command {
        let mut command = Command::new(self.0.path().join("build").join(program));
        command.env("DECANT_DOORS", cluster.doors().join(" ")).env("DECANT_TOKEN", token);
        command.env("DECANT_AUTHORITIES", &cluster.credentials().ca);
        command
    }

    pub(crate) fn player(&self, program: &str, cluster: &Cluster) -> Command {
        let token = cluster.token("cpp", &["lobby/*", "room/*", "shop/*"], false);
        self.command(program, cluster, &token)
    }
}

#[test]
fn its_calls_keep_their_promises_in_c_and_in_cpp() -> Result<()> {
    let project = Project::build(&["plain", "calls"])?;
    let cluster = one_node()?;
    run(&mut project.player("plain", &cluster))?;
    let mut calls = project.player("calls", &cluster);
    calls.env("DECANT_OTHER_AUTHORITIES", Credentials::generate(&[])?.ca);
    let short_lived = Claims::new("cpp", ["lobby/*"], Duration::from_secs(15));
    run(calls.env("DECANT_SHORT_TOKEN", cluster.credentials().mint(&short_lived))).map(drop)
}

#[test]
fn it_plays_through_drains_and_crashes() -> Result<()> {
    let project = Project::build(&["talker"])?;
    let cluster = Cluster::start(Plan { network: NetworkKind::Loopback, ..plan() })?;
    let witness = RustTalker::start(&cluster, &cluster.doors(), "rust")?;
    let talker = Program::spawn_checked(project.player("talker", &cluster))?;
    let mut talk = Talk::start(vec![Box::new(talker), Box::new(witness)])?;
    for is_crash in [false, true] {
        for is_holder in [true, false] {
            let node = if is_holder { talk.0[0].node()? } else { lobby_host(&cluster)? };
            if is_crash {
                cluster.kill(&node)?;
            } else {
                cluster.drain(&node)?;
                cluster.switch_off(&node, Disk::Kept)?;
            }
            talk.wait_for_progress()?;
            cluster.restart(&node)?;
            cluster.wait_settled()?;
        }
        let report = talk.0[0].order(Order::Report)?;
        assert!(report.handovers >= 1, "it never handed over");
        assert_eq!(report.resumes > 0, is_crash, "only a crash breaks its connection");
    }
    talk.finish().map(drop)
}

#[test]
#[ignore = "it is a benchmark"]
fn benchmark() -> Result<()> {
    let project = Project::build_with("release", &["bench"])?;
    println!("{}", run(&mut project.player("bench", &one_node()?))?);
    Ok(())
}
