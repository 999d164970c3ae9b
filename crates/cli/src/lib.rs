//! The `decant` command. `docs/cli.md` describes it.

#[macro_use]
mod output;

mod cluster;
mod commands;
mod door;
mod failure;
mod json_records;

use std::process::ExitCode;

use clap::{Parser, Subcommand};

use crate::{
    cluster::Access,
    commands::{
        actor, actors, backup, bans, connections, credentials, directory, doctor, drain, export,
        forward, import, job, order, parked, roll, salvage, status, top,
    },
    failure::{EXIT_CODES, Failure},
    output::Output,
};

/// Looks at a Decant cluster, and empties its nodes.
#[derive(Parser)]
#[command(name = "decant", version, after_help = EXIT_CODES)]
struct Arguments {
    #[command(subcommand)]
    command: Command,
    #[command(flatten)]
    access: Access,
    /// Print one JSON value, for an error too
    #[arg(long, global = true, help_heading = "Global options")]
    json: bool,
}

#[derive(Subcommand)]
enum Command {
    /// Sum up the cluster, and list whatever needs an operator
    Status,
    /// Connect as a client does, check what the nodes depend on, and say what to change
    Doctor(doctor::Doctor),
    /// List the nodes and their load
    Nodes,
    /// Rank the actors and handlers by CPU time, wait or size
    Top(top::Top),
    /// List actors, show, follow or call one, or resume, reset, restore or delete it
    #[command(subcommand)]
    Actor(actor::Command),
    /// Send one message to every actor of a kind, now or on a schedule
    Job(job::Job),
    /// Show which node runs an actor
    Where(actors::Where),
    /// Move one actor to one node
    Move(actors::Move),
    /// Empty nodes until they are safe to switch off
    Drain(drain::Drain),
    /// Cancel or end a drain, so that the node takes its share again
    Uncordon(drain::Uncordon),
    /// Drain nodes a few at a time, run a command for each, and wait for its return
    Roll(roll::Roll),
    /// End an upgrade of Decant, once a roll has brought the new build everywhere
    #[command(subcommand)]
    Upgrade(commands::upgrade::Command),
    /// List the actors that are kept from running because a turn never ended
    Quarantine(actors::Quarantine),
    /// List the clients' connections, with their subjects and keys
    Connections(connections::Connections),
    /// List the timers, results and letters whose turns can't run; or retry, return or discard them
    Parked(parked::Parked),
    /// Settle an order whose command got no answer
    #[command(subcommand)]
    Order(order::Command),
    /// Disconnect a subject from every node, and keep it out
    Ban(bans::Ban),
    /// Let a banned subject back in
    Unban(bans::Unban),
    /// List the subjects that are kept out
    Bans,
    /// Print the shapes that the cluster has admitted, for a game's --check-shapes
    Shapes,
    /// Write one consistent cut of the running cluster to a bucket or a folder
    Backup(backup::Backup),
    /// Print actors as lines of JSON, from the cluster or from a backup
    Export(export::Export),
    /// Give actors the states that an export has
    Import(import::Import),
    /// Let nodes use an object store that lacks their last checkpoints, when those are lost for good
    AcceptStore(commands::accept_store::AcceptStore),
    /// Let a dead node's actors go on without their last turns, when its log is lost for good
    Salvage(salvage::Salvage),
    /// Let the cluster's clock follow machines' clocks that have jumped ahead. This can't be undone
    SetClock(commands::clock::SetClock),
    /// Make the keys and certificates of a new cluster
    Credentials(credentials::Generate),
    /// Make a token with which a client can connect
    Token(credentials::Token),
    /// Run a forwarder, which holds the public address. SIGTERM hands that to another
    Forward(forward::Forward),
    /// Serve the development directory, or recover a lost one
    #[command(subcommand)]
    Directory(directory::Command),
}

/// Runs the command that this process was given, and returns its exit code.
#[tokio::main(flavor = "current_thread")]
pub async fn main() -> ExitCode {
    let Arguments { command, access, json } = Arguments::parse();
    let output = Output { json };
    let is_service = matches!(command, Command::Forward(_));
    match run(command, &access, output).await {
        Ok(()) => ExitCode::SUCCESS,
        Err(failure) if is_service => {
            let code = ExitCode::from(failure.kind as u8);
            decant_node::unless_unread(move || _ = failure.report(output));
            code
        }
        Err(failure) => failure.report(output),
    }
}

async fn run(command: Command, access: &Access, output: Output) -> Result<(), Failure> {
    match command {
        Command::Status => status::summary(&access.connect().await?, output).await,
        Command::Doctor(it) => it.run(access, output).await,
        Command::Nodes => access.list(async |it| status::nodes(it, output).await).await,
        Command::Top(it) => it.run(&access.connect_for_a_view().await?, output).await,
        Command::Actor(actor::Command::Call(it)) => it.run(access).await,
        Command::Actor(actor::Command::Operate(it)) => {
            it.run(&access.connect().await?, output).await
        }
        Command::Job(it) => it.run(access, output).await,
        Command::Where(it) => it.run(&access.connect_for_a_view().await?, output).await,
        Command::Move(it) => it.run(&access.connect().await?, output).await,
        Command::Drain(it) => it.run(&access.connect().await?, output).await,
        Command::AcceptStore(it) => it.run(&access.connect().await?, output).await,
        Command::Uncordon(it) => it.run(&access.connect().await?, output).await,
        Command::Roll(it) => it.run(&access.connect_for_a_view().await?, output).await,
        Command::Upgrade(it) => it.run(&access.connect_for_a_view().await?, output).await,
        Command::Quarantine(it) => access.list(async |cluster| it.run(cluster, output).await).await,
        Command::Connections(it) => {
            access.list(async |cluster| it.run(cluster, output).await).await
        }
        Command::Parked(it) => it.run(&access.connect().await?, output).await,
        Command::Order(it) => it.run(&access.connect().await?, output).await,
        Command::Ban(it) => it.run(&access.connect().await?, output).await,
        Command::Unban(it) => it.run(&access.connect_for_a_view().await?, output).await,
        Command::Bans => access.list(async |it| bans::list(it, output).await).await,
        Command::Shapes => status::shapes(&access.connect_for_a_view().await?, output).await,
        Command::Backup(it) => it.run(&access.connect().await?, output).await,
        Command::Export(it) => it.run(access).await,
        Command::Import(it) => it.run(&access.connect().await?, output).await,
        Command::SetClock(it) => it.run(&access.connect().await?, output).await,
        Command::Salvage(it) => it.run(&access.connect_for_a_view().await?, output).await,
        Command::Credentials(it) => it.run(output),
        Command::Token(it) => it.run(access, output),
        Command::Forward(it) => it.run(),
        Command::Directory(it) => it.run(access, output).await,
    }
}
