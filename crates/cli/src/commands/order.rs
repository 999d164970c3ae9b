//! `decant order settle`, and how the other commands give an order to an actor.

use std::time::{Duration, Instant};

use clap::Subcommand;
use decant_admin::{Client, ClientError, GivenOrder, Settlement};
use decant_core::api::{
    actors::ActorName,
    operator::Refusal,
    orders::{Order, OrderId},
    quoting::for_a_shell,
    tuning::operator::ACTOR_COMMAND_TIMEOUT,
};
use decant_core::time::WallTime;
use decant_wire::Address;
use serde::Serialize;
use tokio::time::sleep;

use crate::{
    cluster::Cluster,
    failure::{Failure, Kind},
    output::Output,
};

/// No further try to settle an order begins after so long. That outlasts a failover.
const PATIENCE: Duration = Duration::from_secs(8);
const PAUSE: Duration = Duration::from_millis(500);

#[derive(Subcommand)]
pub(crate) enum Command {
    /// Learn whether actors have obeyed an order. Those that haven't never will
    Settle {
        /// As the command that got no answer has printed it
        #[arg(value_parser = parse)]
        order: Order,
        /// Such as room/7
        #[arg(required = true)]
        actors: Vec<Address>,
    },
}

#[derive(Serialize)]
struct Row<'a> {
    actor: &'a Address,
    #[serde(flatten)]
    settlement: &'a Settlement,
}

impl Command {
    pub(crate) async fn run(self, cluster: &Cluster, output: Output) -> Result<(), Failure> {
        let Self::Settle { order, actors } = self;
        let all = settle(cluster, order, &actors).await?;
        let rows = actors.iter().zip(&all).map(|(actor, settlement)| Row { actor, settlement });
        let rows = Vec::from_iter(rows);
        output.result(&rows, || Vec::from_iter(rows.iter().map(line)).join("\n"));
        let kind = match all {
            _ if all.iter().any(is_unknown) => Kind::Unreachable,
            _ if all.contains(&Settlement::Forgotten) => Kind::Failed,
            _ if all.contains(&Settlement::Void) => Kind::Refused,
            _ => return Ok(()),
        };
        Err(Failure { kind, error: None })
    }
}

fn line(Row { actor, settlement }: &Row) -> String {
    match settlement {
        Settlement::Done => format!("{actor}\tdone"),
        Settlement::Void => format!("{actor}\tvoid"),
        Settlement::Forgotten => format!("{actor}\tforgotten: {}", Refusal::Forgotten),
        Settlement::Unknown(why) => format!("{actor}\tunknown: {}", why.replace('\n', " ")),
    }
}

fn is_unknown(settlement: &Settlement) -> bool {
    matches!(settlement, Settlement::Unknown(_))
}

fn parse(text: &str) -> Result<Order, &'static str> {
    let numbers = text.trim().split_once('-').and_then(|(id, until)| {
        Some(Order { id: OrderId(id.parse().ok()?), until: WallTime(until.parse().ok()?) })
    });
    numbers.ok_or("an order is two numbers with a hyphen between them")
}

/// What a command says of an order that it couldn't settle.
pub(super) fn how_to_settle(Order { id, until }: Order, actors: &[Address]) -> String {
    format!(
        "The order's outcome is unknown, and it may yet take effect. To settle it, run:\n  \
         decant order settle {}-{} {}",
        id.0,
        until.0,
        Vec::from_iter(actors.iter().map(for_a_shell)).join(" ")
    )
}

/// Has `send` give an actor an order, and settles that if it gets no clear answer.
pub(super) async fn give(
    cluster: &Cluster,
    actor: &ActorName,
    send: impl AsyncFnOnce(&Client) -> Result<(), ClientError>,
) -> Result<(), Failure> {
    // The lost image of an actor that has only an id can bear no order, so the client waits for the expiry.
    let ActorName::Address(actor) = actor else { return Ok(send(&cluster.entry).await?) };
    let order = GivenOrder::new(&cluster.entry.status().await?, ACTOR_COMMAND_TIMEOUT)?.order;
    let failure = match send(&cluster.entry.under(order)).await {
        Err(error) if error.leaves_doubt() => Failure::from(error),
        answer => return Ok(answer?),
    };
    let actors = std::slice::from_ref(actor);
    match settle(cluster, order, actors).await.as_deref() {
        Ok([Settlement::Done]) => Ok(()),
        Ok([Settlement::Void]) => {
            Err(Failure { kind: Kind::Refused, ..failure.and(format!("So {}.", Refusal::Void)) })
        }
        _ => Err(failure.and(how_to_settle(order, actors))),
    }
}

/// Asks each actor through any node, while nodes may leave or die. It fails only if the request is turned down.
pub(super) async fn settle(
    cluster: &Cluster,
    order: Order,
    actors: &[Address],
) -> Result<Vec<Settlement>, ClientError> {
    let (began, mut all) = (Instant::now(), vec![Settlement::Unknown(String::new()); actors.len()]);
    loop {
        let open = actors.iter().zip(&mut all).filter(|it| is_unknown(it.1));
        let (open, places): (Vec<_>, Vec<_>) = open.map(|it| (it.0.clone(), it.1)).unzip();
        let news = match async { cluster.ready_node().await?.settle(order, &open).await }.await {
            Err(why) if !is_passing(&why) => return Err(why),
            Err(why) => vec![Settlement::Unknown(why.to_string()); open.len()],
            Ok(news) => news,
        };
        places.into_iter().zip(news).for_each(|(place, new)| *place = new);
        if !all.iter().any(is_unknown) || began.elapsed() >= PATIENCE {
            return Ok(all);
        }
        sleep(PAUSE).await;
    }
}

/// Whether a later try of the same request may succeed.
pub(super) fn is_passing(error: &ClientError) -> bool {
    !matches!(error, ClientError::Unauthorized | ClientError::ReadOnly | ClientError::BadRequest(_))
}
