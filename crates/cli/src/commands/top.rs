//! `decant top`: which actors and handlers use most.

use std::cmp::Reverse;

use clap::{Args, ValueEnum};
use decant_admin::{HandlerUse, TopActor};
use decant_core::api::tuning::usage::RANKED_ACTORS;
use indicatif::HumanBytes;
use serde_json::json;

use crate::{
    cluster::Cluster,
    failure::Failure,
    output::{Output, count, micros},
};

#[derive(Args)]
pub(crate) struct Top {
    /// What to rank by
    #[arg(long, value_enum, default_value_t = Measure::Cpu)]
    by: Measure,
}

#[derive(Clone, Copy, ValueEnum)]
enum Measure {
    /// An actor's CPU time, and the time of a handler's turns
    Cpu,
    /// The longest that a message waited, or a timer was late
    Wait,
    /// An actor's size, and the bytes that a handler takes and sends
    Size,
}

impl Top {
    pub(crate) async fn run(self, cluster: &Cluster, output: Output) -> Result<(), Failure> {
        let fleet = cluster.entry.fleet_with_history(1).await?;
        let decant_admin::Top { mut actors, mut handlers, seconds } = fleet.top;
        let rank = |figures: [u64; 3]| Reverse(figures[self.by as usize]);
        actors.sort_by_key(|TopActor { used, .. }| rank([used.cpu_us, used.wait_us, used.bytes]));
        actors.truncate(RANKED_ACTORS);
        handlers.sort_by_key(|it| rank([it.busy_us, it.wait_us, it.bytes]));
        let silent = fleet.nodes.iter().filter(|it| it.error.is_some()).map(|it| &*it.name);
        let missing = Vec::from_iter(silent);

        let result = json!({ "actors": actors, "handlers": handlers, "seconds": seconds, "missing": missing });
        output.result(&result, || {
            let mut lines = vec!["ACTOR\tNODE\tCPU\tTURNS/S\tLONGEST WAIT\tSIZE".into()];
            lines.extend(actors.iter().map(actor_row));
            let heads = "TIME\tTURNS/S\tMEAN\tLONGEST\tLONGEST WAIT\tFAILED\tBYTES/S";
            lines.push(format!("\nKIND\tMESSAGE\t{heads}"));
            lines.extend(handlers.iter().map(|it| handler_row(it, seconds.max(1))));
            if !missing.is_empty() {
                lines.push(format!("\nThis lacks {}, which gave no answer.", missing.join(", ")));
            }
            lines.join("\n")
        });
        Ok(())
    }
}

fn actor_row(TopActor { node, used }: &TopActor) -> String {
    let (cpu, turns, wait) = (part_of_core(used.cpu_us), count(used.turns), micros(used.wait_us));
    format!("{}\t{node}\t{cpu}\t{turns}\t{wait}\t{}", used.actor, HumanBytes(used.bytes))
}

fn handler_row(it: &HandlerUse, seconds: u64) -> String {
    let cells = [
        it.kind.clone(),
        it.message.clone(),
        part_of_core(it.busy_us / seconds),
        count(it.turns.div_ceil(seconds)),
        micros(it.busy_us / it.turns.max(1)),
        micros(it.longest_us),
        micros(it.wait_us),
        count(it.failures),
        HumanBytes(it.bytes / seconds).to_string(),
    ];
    cells.join("\t")
}

fn part_of_core(micros_a_second: u64) -> String {
    format!("{:.1}%", micros_a_second as f64 / 1e4)
}
