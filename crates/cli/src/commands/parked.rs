//! `decant parked`: the inputs whose turns couldn't run, and what to do about them.

use std::{cell::Cell, future::ready};

use clap::{Args, Subcommand};
use decant_admin::Client;
use decant_core::api::actors::{ActorName, ListRequest, ParkedAction, ParkedInput, ParkedOrder};
use decant_core::ids::ParkedId;
use futures_util::{StreamExt, TryStreamExt, stream};
use serde::Serialize;
use serde_json::json;

use super::{actor::Pages, order::give};
use crate::{
    cluster::Cluster,
    failure::{Failure, Kind},
    output::{Output, count, time},
};

/// How many actors are looked at or treated side by side.
const AT_ONCE: usize = 16;

#[derive(Args)]
#[command(args_conflicts_with_subcommands = true)]
pub(crate) struct Parked {
    /// List only this actor's
    actor: Option<ActorName>,
    #[command(subcommand)]
    action: Option<Action>,
}

#[derive(Subcommand)]
enum Action {
    /// Give them to their handlers again. A new build and a lifted quarantine do that anyway
    Retry {
        #[command(flatten)]
        actors: Actors,
        /// Also those of an earlier actor at that address, which has ended
        #[arg(long)]
        earlier_lives: bool,
    },
    /// Send parked letters back to their senders now, so that later ones go on
    Return(Inputs),
    /// Drop them for good
    Discard(Inputs),
}

#[derive(Args)]
#[group(required = true, multiple = false)]
struct Actors {
    /// Such as room/7
    actor: Option<ActorName>,
    /// Those of every actor
    #[arg(long)]
    all: bool,
}

#[derive(Args)]
struct Inputs {
    #[command(flatten)]
    actors: Actors,
    /// Only the actor's input with this number, as the list gives it
    #[arg(long, value_name = "N", conflicts_with = "all")]
    id: Option<u64>,
}

#[derive(Serialize)]
struct Row {
    actor: ActorName,
    #[serde(flatten)]
    input: ParkedInput,
}

impl Parked {
    pub(crate) async fn run(self, cluster: &Cluster, output: Output) -> Result<(), Failure> {
        let earlier_lives = matches!(self.action, Some(Action::Retry { earlier_lives: true, .. }));
        let (action, Inputs { actors, id }) = match self.action {
            None => return list(&cluster.entry, self.actor, output).await,
            Some(Action::Retry { actors, .. }) => {
                (ParkedAction::Retry, Inputs { actors, id: None })
            }
            Some(Action::Return(inputs)) => (ParkedAction::Return, inputs),
            Some(Action::Discard(inputs)) => (ParkedAction::Discard, inputs),
        };
        let (node, order) =
            (&cluster.entry, ParkedOrder { action, only: id.map(ParkedId), earlier_lives });
        let (mut treated, mut failures, is_over) = (0, Vec::new(), Cell::new(false));
        let listed = for_each_page(node, actors.actor, async |actors| {
            let treat =
                |it| give(cluster, it, async move |node| node.treat_parked(it, order).await);
            // Those under way are awaited in any case, since each may have to be settled.
            let orders = stream::iter(&actors).take_while(|_| ready(!is_over.get())).map(treat);
            let mut outcomes = orders.buffered(AT_ONCE);
            while let Some(outcome) = outcomes.next().await {
                match outcome {
                    Ok(()) => treated += 1,
                    Err(failure) => {
                        // One actor that is stopped or busy must not keep the order from the rest.
                        if !matches!(failure.kind, Kind::Refused | Kind::Usage | Kind::TimedOut) {
                            is_over.set(true);
                        }
                        failures.push(failure);
                    }
                }
            }
            Ok(!is_over.get())
        })
        .await;
        let failed = count(failures.len() as u64);
        if let Some(failure) = failures.into_iter().chain(listed.err()).reduce(with_doubts_of) {
            return Err(match actors.all {
                false => failure,
                true => failure.and(format!(
                    "Actors at which the order failed: {failed}. Others that were given it: {}. `decant parked` shows what is left.",
                    count(treated)
                )),
            });
        }
        output.result(&json!({ "actors": treated }), || {
            format!(
                "Actors that were given the order: {}. `decant parked` shows what is left.",
                count(treated)
            )
        });
        Ok(())
    }
}

/// One refusal stands for all, but each order without an answer must be named.
fn with_doubts_of(first: Failure, other: Failure) -> Failure {
    match other.kind {
        Kind::Refused | Kind::Usage => first,
        kind => Failure { kind, ..first.and(other.error.unwrap_or_default()) },
    }
}

async fn list(node: &Client, only: Option<ActorName>, output: Output) -> Result<(), Failure> {
    let mut is_empty = true;
    for_each_page(node, only, async |actors| {
        let mut shown = stream::iter(&actors).map(|it| node.show_actor(it)).buffered(AT_ONCE);
        let mut rows = Vec::new();
        while let Some(details) = shown.try_next().await? {
            let shown = details.contents.as_ref().map_or(0, |it| it.parked.len() as u64);
            let hidden = u64::from(details.summary.parked_inputs).saturating_sub(shown);
            if hidden > 0 {
                is_empty = false;
                note!(
                    "{} has {} more that aren't listed. An order without --id treats those too.",
                    details.summary.name(),
                    count(hidden)
                );
            }
            let inputs = details.contents.into_iter().flat_map(|it| it.parked);
            rows.extend(inputs.map(|input| Row { actor: details.summary.name(), input }));
        }
        is_empty &= rows.is_empty();
        Ok(output.rows(&rows, line))
    })
    .await?;
    if is_empty && !output.json {
        note!("Nothing is parked.");
    }
    Ok(())
}

/// Visits that one actor, or else all that have parked inputs, until `visit` returns false.
async fn for_each_page(
    node: &Client,
    only: Option<ActorName>,
    mut visit: impl AsyncFnMut(Vec<ActorName>) -> Result<bool, Failure>,
) -> Result<(), Failure> {
    if let Some(actor) = only {
        return visit(vec![actor]).await.map(drop);
    }
    let mut pages = Pages::new(node, ListRequest { parked: true, ..ListRequest::default() });
    while let Some(page) = pages.next().await?
        && visit(page.iter().map(|actor| actor.name()).collect()).await?
    {}
    Ok(())
}

fn line(Row { actor, input }: &Row) -> String {
    let (what, body) = (input.to_string().replace('\n', " "), input.body.to_string());
    format!("{actor}\t{}\tsince {}\t{what}\t{body:.200}", input.id.0, time(input.since))
}
