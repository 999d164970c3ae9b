//! An effect that a committed turn started runs, even if that turn ended its actor.

use std::{fs, time::Duration};

use anyhow::{Context, Result};
use decant_e2e::hazards::contest::{Contest, Finish, Publish, ResultsHeard};
use decant_harness::{
    cluster::{Cluster, Disk, retry},
    eventually,
};

use crate::support::{actors_on, drain, start};

/// Ends two contests on `n2`, loses that node while the effects wait, and lets them go on.
fn effects_outlive(lose_n2: impl FnOnce(&Cluster) -> Result<()>) -> Result<()> {
    let (stage, folder) = (start(4)?, tempfile::tempdir()?);
    let contests = actors_on::<Contest>(&stage, "n2", 2)?;
    let gate = folder.path().join("gate");
    let results = ["ann", "bob"].map(|name| folder.path().join(name));
    let lines =
        || anyhow::Ok([stage.player("ann", &contests[0])?, stage.player("bob", &contests[1])?]);
    for (line, results) in lines()?.iter().zip(&results) {
        line.ask(Finish(Publish { gate: gate.clone(), results: results.clone() }))?;
    }

    lose_n2(&stage)?;
    let next_lives = eventually(lines)?;
    fs::write(&gate, "")?;
    for results in &results {
        let published = retry(Duration::from_secs(15), || Ok(fs::metadata(results)?));
        published.with_context(|| format!("the effect never wrote {}", results.display()))?;
    }

    // A result that was wrongly on its way would have come by now.
    std::thread::sleep(Duration::from_millis(500));
    for line in next_lives {
        assert_eq!(line.ask(ResultsHeard)?, 0, "a result reached the actor's next life");
    }
    Ok(())
}

#[test]
fn the_effect_of_an_actors_last_turn_outlives_a_drain() -> Result<()> {
    effects_outlive(|cluster| {
        drain(cluster, "n2")?;
        cluster.switch_off("n2", Disk::Empty)
    })
}

#[test]
fn the_effect_of_an_actors_last_turn_outlives_a_crash() -> Result<()> {
    effects_outlive(|cluster| cluster.kill("n2"))
}
