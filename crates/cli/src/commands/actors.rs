//! `where`, `move` and `quarantine`.

use clap::{Args, Subcommand};
use decant_admin::Client;
use decant_core::api::operator::Location;
use decant_wire::Address;
use serde_json::json;

use crate::{
    cluster::Cluster,
    failure::{Failure, Kind},
    output::Output,
};

#[derive(Args)]
pub(crate) struct Where {
    /// Such as room/7. One that doesn't exist is shown where it would start
    #[arg(required = true)]
    actors: Vec<Address>,
}

impl Where {
    pub(crate) async fn run(self, cluster: &Cluster, output: Output) -> Result<(), Failure> {
        let locations = cluster.entry.locate(&self.actors).await?;
        output.result(&locations, || locations.iter().map(line).collect::<Vec<_>>().join("\n"));
        Ok(())
    }
}

fn line(Location { actor, node, generation, url, pool, is_in_pool, .. }: &Location) -> String {
    let side = if *is_in_pool { "in" } else { "outside" };
    let pool = pool.as_ref().map(|pool| format!("\t{side} its pool {pool}")).unwrap_or_default();
    let beside = if actor.is_member() { format!("\tbeside {}", actor.group()) } else { "".into() };
    let url = url.as_ref().map(|url| format!("\tthrough {url}")).unwrap_or_default();
    format!("{actor}\ton {node}\tat generation {generation}{beside}{pool}{url}")
}

#[derive(Args)]
pub(crate) struct Move {
    /// Such as room/7. Its whole group goes along
    actor: Address,
    /// The name of the node that is to run it
    to: String,
}

impl Move {
    pub(crate) async fn run(self, cluster: &Cluster, output: Output) -> Result<(), Failure> {
        let moved = cluster.entry.move_actor(&self.actor, &self.to, 0).await.map_err(Failure::from);
        let location = moved.map_err(|failure| match failure.kind {
            Kind::Unreachable => failure.and("It may have moved; `decant where` will tell."),
            _ => failure,
        })?;
        output.result(&location, || line(&location));
        Ok(())
    }
}

#[derive(Args)]
pub(crate) struct Quarantine {
    #[command(subcommand)]
    action: Option<Action>,
}

#[derive(Subcommand)]
enum Action {
    /// Let an actor run again, once its handler is fixed
    Lift { actor: Address },
}

impl Quarantine {
    pub(crate) async fn run(self, cluster: &Cluster, output: Output) -> Result<(), Failure> {
        let (all, is_settled) =
            cluster.look(Client::settled_quarantines, Client::quarantined).await?;
        let Some(Action::Lift { actor }) = self.action else {
            let lines = all.iter().map(|it| {
                let player = it.player.as_ref().map(|player| format!("{player:?}"));
                let sender = it.sender.as_ref().map(|sender| format!("letters from {sender}"));
                let whom = player.or(sender).unwrap_or("all".into());
                format!("{}\thung in {}\tfails for {whom}", it.actor, it.message)
            });
            let none = || "No actor is in quarantine.".into();
            output.result(&all, || lines.reduce(|a, b| a + "\n" + &b).unwrap_or_else(none));
            return is_settled;
        };
        if !all.iter().any(|it| it.actor == actor.as_str()) {
            return Err(Kind::Usage.because(format!("{actor} is not in quarantine")));
        }
        cluster.entry.lift_quarantine(&actor).await?;
        output.result(&json!({ "lifted": actor }), || format!("{actor} is out of quarantine."));
        Ok(())
    }
}
