//! `connections`.

use std::collections::BTreeMap;

use clap::Args;
use decant_core::api::{
    access::{ConnectionFilter, ConnectionInfo, ConnectionList},
    operator::Standing,
    trust::KeyName,
};
use futures_util::future::try_join_all;

use crate::{
    cluster::Cluster,
    failure::Failure,
    output::{Output, time},
};

#[derive(Args)]
pub(crate) struct Connections {
    /// Only those of this subject
    #[arg(long)]
    subject: Option<String>,
    /// Only those whose token this key signed, as the column KEY names it
    #[arg(long)]
    key: Option<String>,
    /// Only those of the game's own servers
    #[arg(long)]
    backends: bool,
    /// Only those at this node
    #[arg(long)]
    node: Option<String>,
    /// The most to list of each node, up to 10000
    #[arg(long, default_value_t = 100)]
    most: usize,
}

impl Connections {
    pub(crate) async fn run(self, cluster: &Cluster, output: Output) -> Result<(), Failure> {
        let Self { subject, key, backends, node, most } = self;
        let filter =
            &ConnectionFilter { subject, key: key.map(KeyName), backends, most: Some(most) };
        let members = match node {
            Some(name) => vec![cluster.member(&name)?],
            None => cluster.live().filter(|it| it.standing != Standing::Drained).collect(),
        };
        let names = || members.iter().map(|member| &member.identity.name);
        let lists =
            try_join_all(names().map(|node| cluster.entry.connections(node, filter))).await?;
        let lists: BTreeMap<_, _> = names().zip(lists).collect();
        output.result(&lists, || table(&lists));
        Ok(())
    }
}

fn table(lists: &BTreeMap<&String, ConnectionList>) -> String {
    let mut text = String::from("SUBJECT\tNODE\tTOKEN\tCLIENT\tCHANNELS\tEXPIRES\tKEY");
    for (node, list) in lists {
        for ConnectionInfo { subject, backend, key, expires, resumes, channels } in
            &list.connections
        {
            let token = if *backend { "backend" } else { "player" };
            let client = if *resumes { "resuming" } else { "plain" };
            // Whoever signs a token chooses these two, and must not steer the operator's terminal.
            let (subject, key) = (subject.escape_debug(), key.0.escape_debug());
            let expires = time(*expires);
            text +=
                &format!("\n{subject}\t{node}\t{token}\t{client}\t{channels}\t{expires}\t{key}");
        }
    }
    match lists.values().map(|list| list.more).sum::<usize>() {
        0 => text,
        more => format!("{text}\n\nThere are {more} more. Narrow the list, or raise --most."),
    }
}
