//! `decant actor`: listing and showing actors, and what to do about one that has stopped.

use std::collections::BTreeSet;

use clap::{Args, Subcommand};
use decant_admin::{Client, ClientError};
use decant_core::api::{
    actors::{ActorDetails, ActorName, ActorSummary, ListRequest},
    quoting::for_a_shell,
    tags::{Hit, Query},
    tuning::tags::FOUND_AT_ONCE,
};
use decant_core::ids::{ActorId, Range};
use decant_wire::Address;
use indicatif::HumanBytes;
use serde_json::json;

use super::order::give;
use crate::{
    cluster::Cluster,
    failure::{Failure, Kind},
    output::{Output, printable_json},
};

#[derive(Subcommand)]
pub(crate) enum Command {
    /// Ask an actor as a backend does, and print its answer
    Call(super::call::Call),
    #[command(flatten)]
    Operate(Operation),
}

/// The commands that go through the admin API.
#[derive(Subcommand)]
pub(crate) enum Operation {
    /// List the actors, those that sleep too
    List(List),
    /// Show an actor's state, without creating or waking it
    Show(One),
    /// Print an actor's turns as they run, on whichever node
    Tail(super::tail::Tail),
    /// Let a halted actor go on, as its turns left it
    Resume(One),
    /// Drop an actor's state and close its sessions; its next message starts it anew
    Reset(One),
    /// Do the same, and give it the state and the timers that it has in a backup
    Restore(super::import::Restore),
    /// Give an actor a last turn, do the same, and also erase what its clients haven't read
    Delete {
        #[command(flatten)]
        one: One,
        /// Let no message create it again, until it is reset
        #[arg(long)]
        for_good: bool,
    },
}

#[derive(Args)]
pub(crate) struct One {
    /// Such as room/7, or the id that `list` gives for an actor whose image is lost
    actor: ActorName,
}

#[derive(Args)]
pub(crate) struct List {
    /// Only the group of this actor: its anchor and all members
    #[arg(long, value_name = "ACTOR")]
    beside: Option<Address>,
    /// Only those that are halted, or wait for a version of the game
    #[arg(long)]
    stopped: bool,
    /// Only those of this kind, such as room
    #[arg(long)]
    kind: Option<String>,
    /// Only those of the kind that have this tag, and show their tags. It may be repeated
    #[arg(long = "where", value_name = "NAME=VALUE", value_parser = tag)]
    #[arg(requires = "kind", conflicts_with_all = ["stopped", "beside"])]
    tags: Vec<(String, String)>,
    /// No more than this many
    #[arg(long, value_name = "N")]
    limit: Option<usize>,
}

fn tag(text: &str) -> Result<(String, String), &'static str> {
    let (name, value) = text.split_once('=').ok_or("write a tag as NAME=VALUE")?;
    Ok((name.into(), value.into()))
}

impl Operation {
    pub(crate) async fn run(self, cluster: &Cluster, output: Output) -> Result<(), Failure> {
        let node = &cluster.entry;
        let (done, changed, actor) = match self {
            Self::List(list) => return list.run(cluster, output).await,
            Self::Tail(tail) => return tail.run(cluster, output).await,
            Self::Restore(restore) => return restore.run(cluster, output).await,
            Self::Show(One { actor }) => {
                let details = node.show_actor(&actor).await?;
                output.result(&details, || describe(&details));
                return Ok(());
            }
            Self::Resume(One { actor }) => {
                let send = async |node: &Client| node.resume_actor(&actor).await;
                ("resumed", give(cluster, &actor, send).await, actor)
            }
            Self::Reset(One { actor }) => {
                let send = async |node: &Client| node.reset_actor(&actor).await;
                ("reset", give(cluster, &actor, send).await, actor)
            }
            Self::Delete { one: One { actor }, for_good } => {
                let send = async |node: &Client| match for_good {
                    true => node.delete_actor_for_good(&actor).await,
                    false => node.delete_actor(&actor).await,
                };
                ("deleted", give(cluster, &actor, send).await, actor)
            }
        };
        changed.map_err(|failure| match failure.kind {
            Kind::Unhealthy => Kind::Unhealthy.because(still_in_quarantine(&actor, done)),
            _ => failure,
        })?;
        output.result(&json!({ done: actor }), || format!("{actor} was {done}."));
        Ok(())
    }
}

pub(super) fn still_in_quarantine(actor: impl std::fmt::Display, done: &str) -> String {
    format!(
        "{actor} was {done}, but the directory is unreachable, so it is still in quarantine; \
         run `decant quarantine lift {}` later",
        for_a_shell(&actor)
    )
}

impl List {
    /// Prints each page as it comes, since there may be millions of actors.
    async fn run(self, cluster: &Cluster, output: Output) -> Result<(), Failure> {
        let most = self.limit.unwrap_or(usize::MAX);
        let count = match self.kind.as_deref().filter(|_| !self.tags.is_empty()) {
            Some(kind) => self.find(&cluster.entry, output, kind, most).await?,
            None => self.list(cluster, output, most).await?,
        };
        if count == 0 && most > 0 && !output.json {
            note!("There are no such actors.");
        }
        Ok(())
    }

    async fn list(&self, cluster: &Cluster, output: Output, most: usize) -> Result<usize, Failure> {
        let kind = self.kind.clone();
        let ids = match &self.beside {
            Some(actor) => Range::group(id_of(&cluster.entry, actor).await?),
            None => Range::ALL,
        };
        let request = ListRequest { from: ids.first, stopped: self.stopped, parked: false, kind };
        let (mut pages, mut count) = (Pages::new(&cluster.entry, request), 0);
        while count < most
            && let Some(page) = pages.next().await?
        {
            let wanted: Vec<_> = page
                .iter()
                .filter(|it| ids.contains(it.id) && self.wants(it))
                .take(most - count)
                .collect();
            pages.next.take_if(|it| it.from > ids.last);
            count += wanted.len();
            if !output.rows(&wanted, |it| line(it)) {
                break;
            }
        }
        Ok(count)
    }

    async fn find(
        &self,
        node: &Client,
        output: Output,
        kind: &str,
        most: usize,
    ) -> Result<usize, Failure> {
        let all = Query::of(kind);
        let mut query = self.tags.iter().fold(all, |query, (name, value)| query.with(name, value));
        let (mut count, mut is_complete) = (0, true);
        while count < most {
            query.limit = (most - count).min(FOUND_AT_ONCE.1 as usize) as u32;
            let found = node.find_actors(&query).await?;
            (count, is_complete) = (count + found.actors.len(), is_complete && found.complete);
            let row = |Hit { key, tags }| json!({ "actor": format!("{kind}/{key}"), "tags": tags });
            let rows = Vec::from_iter(found.actors.into_iter().map(row));
            let line = |it: &serde_json::Value| {
                format!("{}\t{}", it["actor"].as_str().unwrap_or_default(), it["tags"])
            };
            query.from = found.next;
            if !output.rows(&rows, line) || query.from.is_none() {
                break;
            }
        }
        is_complete.then_some(count).ok_or(Kind::Unhealthy.because(
            "the list may lack actors: a node gave no answer, sleepers are being tagged anew, or \
             some actor can't be read or tagged; see `decant status` and the nodes' logs",
        ))
    }

    fn wants(&self, it: &ActorSummary) -> bool {
        // One whose image can't be read may be of any kind.
        self.kind.as_ref().zip(it.actor.as_ref()).is_none_or(|(kind, it)| it.kind() == kind)
    }
}

/// A list of actors, a page at a time.
pub(super) struct Pages<'a> {
    node: &'a Client,
    next: Option<ListRequest>,
    missing: BTreeSet<String>,
}

impl<'a> Pages<'a> {
    pub(super) fn new(node: &'a Client, request: ListRequest) -> Self {
        Self { node, next: Some(request), missing: BTreeSet::new() }
    }

    /// Fails after the last page, if some nodes' actors were missing.
    pub(super) async fn next(&mut self) -> Result<Option<Vec<ActorSummary>>, Failure> {
        if let Some(request) = self.next.take() {
            let page = self.node.list_actors(request.clone()).await?;
            self.missing.extend(page.missing);
            self.next = page.next.map(|from| ListRequest { from, ..request });
            Ok(Some(page.actors))
        } else if self.missing.is_empty() {
            Ok(None)
        } else {
            let nodes = Vec::from_iter(self.missing.clone()).join(", ");
            Err(Kind::Unreachable.because(format!(
                "the list lacks actors of {nodes}, which gave no answer; see `decant status`"
            )))
        }
    }
}

fn condition(actor: &ActorSummary) -> String {
    let word = format!("{:?}", actor.condition).to_lowercase();
    actor.why.iter().fold(word, |word, why| format!("{word}: {}", why.replace('\n', " ")))
}

/// Nodes of version 20 name no id, and show the key that gives it only to `admin.token`.
async fn id_of(node: &Client, actor: &Address) -> Result<ActorId, ClientError> {
    if let Some(id) = node.locate(std::slice::from_ref(actor)).await?.pop().and_then(|it| it.id) {
        return Ok(id);
    }
    let key = node.status().await?.address_key;
    (key != Default::default()).then(|| key.id_of(actor)).ok_or(ClientError::ReadOnly)
}

fn line(it: &ActorSummary) -> String {
    format!("{}\ton {}\t{}\t{}", it.name(), it.node, HumanBytes(it.bytes), condition(it))
}

fn describe(ActorDetails { summary, quarantined, contents }: &ActorDetails) -> String {
    let mut lines = vec![
        format!("actor\t{}", summary.name()),
        format!("node\t{}", summary.node),
        format!("condition\t{}", condition(summary)),
    ];
    lines.extend(quarantined.iter().map(|task| format!("quarantined\t{task}")));
    if let Some(it) = contents {
        lines.push(format!("sessions\t{}", it.sessions));
        lines.push(format!("timers\t{}", it.timers));
        lines.push(format!("effects\t{}", it.effects));
        lines.extend(it.parked.iter().map(|input| format!("parked {}\t{input}", input.id.0)));
        lines.extend(it.caveat.iter().map(|caveat| format!("caveat\t{caveat}")));
        lines.push(format!("state\t{}", HumanBytes(it.state_bytes as u64)));
        lines.extend((!it.state.is_null()).then(|| printable_json(&format!("{:#}", it.state))));
    }
    lines.join("\n")
}
