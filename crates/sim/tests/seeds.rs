//! A slice of the seeds. `make simulate` runs 100,000.

use decant_sim::{Plan, Trace, run, sweep};

const THREADS: usize = 4;

#[test]
fn the_first_seeds_keep_every_promise() {
    let (_, failures) = sweep(0..600, THREADS, 3);
    let failures: Vec<_> = failures.iter().map(ToString::to_string).collect();
    assert!(failures.is_empty(), "{}", failures.join("\n"));
}

#[test]
fn a_seed_always_gives_the_same_run() {
    for seed in 0..10 {
        assert_eq!(run(Plan::of(seed), Trace::Off), run(Plan::of(seed), Trace::Off));
    }
}
