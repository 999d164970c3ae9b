//! A client counts aloud in the arcade's room, which is real-time, and the room's node is killed.

use anyhow::{Result, ensure};
use decant_harness::cluster::{Cluster, retry};

use crate::{
    csharp, plan,
    program::Program,
    talk::{Order, PATIENCE, Report, Rewind, Talk},
};

fn is_rewound_once(cluster: &Cluster, talker: Program) -> Result<()> {
    let mut talk = Talk::start(vec![Box::new(talker)])?;
    // An acknowledgement shows that the log knows that the room runs ahead.
    talk.order(Order::Hush)?;
    talk.order(Order::Talk)?;
    talk.wait_for_progress()?;
    cluster.kill(&cluster.locate(&["room/1".parse()?])?.remove(0).node)?;
    talk.wait_for_progress()?;

    let last = talk.order(Order::Hush)?[0].said.to_string();
    let Report { said, heard, answered, rewinds, .. } = retry(PATIENCE, || {
        let report = talk.order(Order::Report)?.remove(0);
        ensure!(report.heard.last().is_some_and(|(_, text)| *text == last), "{report:?}");
        Ok(report)
    })?;
    let [Rewind { ran, heard: before }] = rewinds[..] else { panic!("rewinds: {rewinds:?}") };
    assert!(ran > 0, "the rewind took back what was acknowledged");
    assert!(before as u64 >= ran, "it heard only {before} of the {ran} lines that were kept");
    let heard: Vec<u64> = heard.iter().map(|(_, text)| text.parse()).collect::<Result<_, _>>()?;
    assert_eq!(heard, Vec::from_iter((1..=before as u64).chain(ran + 1..=said)));
    assert_eq!(answered, Vec::from_iter((1..=said).step_by(2)));
    println!("of {said} lines, {} were heard twice", before as u64 - ran);
    Ok(())
}

#[test]
fn typescript_hears_of_a_rewind_in_its_place_and_answers_each_ask_once() -> Result<()> {
    let cluster = Cluster::start(plan())?;
    is_rewound_once(&cluster, Program::start(&cluster, &cluster.doors(), "library-in-match")?)
}

#[test]
fn csharp_hears_of_a_rewind_in_its_place_and_answers_each_ask_once() -> Result<()> {
    let cluster = Cluster::start(plan())?;
    let talker = csharp::command(&cluster, &cluster.doors(), "talker-in-match")?;
    is_rewound_once(&cluster, Program::spawn(talker)?)
}

#[test]
fn cpp_hears_of_a_rewind_in_its_place_and_answers_each_ask_once() -> Result<()> {
    let project = crate::cpp::Project::build(&["talker"])?;
    let cluster = Cluster::start(plan())?;
    let mut talker = project.player("talker", &cluster);
    talker.arg("in-match");
    is_rewound_once(&cluster, Program::spawn_checked(talker)?)
}
