//! Runs many seeds, or replays one.

use std::process::ExitCode;

use clap::Parser;
use decant_sim::{Plan, Totals, Trace, run, scale, sweep};

/// Runs Decant's protocol in a simulated world.
#[derive(Parser)]
enum Command {
    /// Runs many seeds, and prints those that break a promise.
    Sweep {
        /// How many seeds.
        count: u64,
        /// The first seed.
        #[arg(long, default_value_t = 0)]
        from: u64,
        /// How many threads; one for each core if left out.
        #[arg(long)]
        threads: Option<usize>,
        /// Stop after this many have failed.
        #[arg(long, default_value_t = 10)]
        failures: usize,
        /// Skip the seeds that have no real-time actor.
        #[arg(long)]
        real_time: bool,
        /// Skip the seeds that have no lasting fault.
        #[arg(long)]
        lasting: bool,
        /// Skip the seeds that have no pools.
        #[arg(long)]
        pools: bool,
        /// Skip the seeds whose hosts get no threads.
        #[arg(long)]
        lent_hosts: bool,
        /// Skip the seeds that have fewer than so many of these: groups, seats, pools, tags, several hosts.
        #[arg(long, default_value_t = 0)]
        features: usize,
        /// Give all of them this seed's plan, to look for a failure that a change has moved.
        #[arg(long)]
        like: Option<u64>,
    },
    /// Runs one seed, and prints what happens.
    Replay {
        /// The seed.
        seed: u64,
        /// How much to print.
        #[arg(long, value_enum, default_value_t = Trace::Story)]
        trace: Trace,
        /// As in the sweep.
        #[arg(long)]
        like: Option<u64>,
    },
    /// Takes a large cluster through a rolling drain, and prints what that costs.
    Scale {
        /// How many nodes. 1,000 take about 4 GB.
        #[arg(value_parser = clap::value_parser!(u16).range(8..))]
        nodes: u16,
        /// How many doors there are for each.
        #[arg(long, default_value_t = 4)]
        doors: u32,
    },
}

fn plan_of(seed: u64, like: Option<u64>) -> Plan {
    Plan { seed, ..Plan::of(like.unwrap_or(seed)) }
}

fn features_of(plan: &Plan) -> usize {
    let (has_seats, has_hosts) = (plan.seats != [0; 2], plan.config.tuning.hosts.count > 1);
    let all = [plan.has_groups, has_seats, plan.pools.exist(), plan.has_tags, has_hosts];
    all.into_iter().filter(|it| *it).count()
}

fn main() -> ExitCode {
    let (totals, failures) = match Command::parse() {
        Command::Sweep {
            count,
            from,
            threads,
            failures,
            real_time,
            lasting,
            pools,
            lent_hosts,
            features,
            like,
        } => {
            let cores = std::thread::available_parallelism().map_or(1, usize::from);
            let is_wanted = |seed: &u64| {
                let plan = plan_of(*seed, like);
                (!real_time || plan.real_time.0 != 0)
                    && (!lasting || !plan.lasting().is_empty())
                    && (!pools || plan.pools.exist())
                    && (!lent_hosts || plan.lends_hosts)
                    && features_of(&plan) >= features
            };
            sweep(
                (from..from + count).filter(is_wanted),
                |seed| plan_of(seed, like),
                threads.unwrap_or(cores),
                failures,
            )
        }
        Command::Scale { nodes, doors } => {
            let Err(violation) = scale(nodes.into(), doors) else { return ExitCode::SUCCESS };
            println!("{violation:?}");
            return ExitCode::FAILURE;
        }
        Command::Replay { seed, trace, like } => {
            println!("{:?}", plan_of(seed, like));
            match run(plan_of(seed, like), trace) {
                Ok(totals) => (totals, Vec::new()),
                Err(failure) => (Totals::default(), vec![failure]),
            }
        }
    };
    if totals.seeds > 0 {
        println!("passed: {totals:?}");
    }
    failures.iter().for_each(|failure| println!("{failure}"));
    if failures.is_empty() { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}
