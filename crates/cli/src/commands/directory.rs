//! `directory serve` and `directory recover`.

use std::{
    collections::{BTreeMap, BTreeSet},
    net::SocketAddr,
    path::PathBuf,
};

use clap::{Args, Subcommand};
use decant_admin::{Client, ClientError};
use decant_core::api::directory::LIVE;
use decant_core::api::operator::{MemberStatus, Standing};
use decant_directory::{
    Backend, EtcdOptions, EtcdTls, Memory, Recovered, embedded::Server, recover,
};
use futures_util::future::join_all;
use serde_json::json;

use crate::{
    cluster::Access,
    failure::{Failure, Kind},
    output::Output,
};

#[derive(Subcommand)]
pub(crate) enum Command {
    /// Serve an embedded directory to the nodes on this machine, for development
    Serve {
        /// A loopback address
        #[arg(long, default_value = "127.0.0.1:7379", value_name = "IP:PORT")]
        listen: SocketAddr,
        /// The folder in which it is kept
        #[arg(long, value_name = "DIR")]
        data: PathBuf,
    },
    /// Rebuild a lost or restored directory from what the nodes remember. Read the runbook first
    Recover(Recover),
}

impl Command {
    pub(crate) async fn run(self, access: &Access, output: Output) -> Result<(), Failure> {
        match self {
            Self::Serve { listen, data } => {
                let server = Server::bind(listen, &data).await?;
                let address = server.address();
                output.result(&json!({ "address": address }), || format!("Serving at {address}."));
                server.run().await;
                Ok(())
            }
            Self::Recover(it) => it.run(access, output).await,
        }
    }
}

#[derive(Args)]
pub(crate) struct Recover {
    /// The members of the new or restored etcd
    #[arg(long, value_name = "URL", value_delimiter = ',', required_unless_present = "embedded")]
    etcd: Vec<String>,
    /// In place of etcd, an embedded directory
    #[arg(long, value_name = "IP:PORT", conflicts_with = "etcd")]
    embedded: Option<SocketAddr>,
    /// The `cluster` of the nodes' configuration. By default they are asked
    #[arg(long, value_name = "NAME")]
    cluster: Option<String>,
    /// The authority that signed etcd's certificates
    #[arg(long, value_name = "FILE", requires_all = ["etcd_certificate", "etcd_key"])]
    etcd_ca: Option<PathBuf>,
    /// The certificate to show to etcd
    #[arg(long, value_name = "FILE", requires = "etcd_ca")]
    etcd_certificate: Option<PathBuf>,
    /// Its key
    #[arg(long, value_name = "FILE", requires = "etcd_ca")]
    etcd_key: Option<PathBuf>,
    /// A node that is switched off or has lost its disk, and whose memory is done without
    #[arg(long, value_name = "NODE", value_delimiter = ',')]
    without: Vec<String>,
    // It gets a directory back when no node has all of the last transactions. The gain wasn't
    // measured. It is off by default because such a transaction can end up half applied. Pass it
    // only once every node that can be reached has been asked. See
    // `journal/bugs/an-outlived-directory-was-recovered.md`.
    /// Go on though some transactions are known only in part
    #[arg(long)]
    accept_incomplete: bool,
}

impl Recover {
    async fn run(self, access: &Access, output: Output) -> Result<(), Failure> {
        let survey = survey(&access.client()?, &access.admin).await?;
        let recovered =
            recover(&self.backend(&survey)?, &survey.memories, |it| self.approve(it, &survey))
                .await?;
        let names = survey.remembering;
        let (keys, last) = (recovered.entries.len(), recovered.through_transaction);
        let result = json!({
            "keys": keys,
            "nodes": names,
            "through_transaction": last,
            "incomplete_transactions": recovered.incomplete_transactions,
        });
        output.result(&result, || {
            format!(
                "Wrote {keys} keys, as {} nodes knew them up to transaction {last}.",
                names.len()
            )
        });
        Ok(())
    }

    fn approve(&self, recovered: &Recovered, survey: &Survey) -> Result<(), String> {
        let Survey { remembering, blank, drained, .. } = survey;
        let excused = || remembering.iter().chain(drained).chain(&self.without);
        let live = recovered.entries.keys().filter_map(|key| key.strip_prefix(LIVE));
        let missing = live.filter(|name| !excused().any(|it| it == name));
        let (blank, silent): (Vec<_>, Vec<_>) = missing.partition(|name| blank.contains(*name));
        let silence = (!silent.is_empty()).then(|| format!("no answer from {}", silent.join(", ")));
        let loss = blank
            .iter()
            .map(|name| format!("{name} has forgotten the directory or its last changes"));
        let gaps: Vec<_> = silence.into_iter().chain(loss).collect();
        if !gaps.is_empty() {
            return Err(format!(
                "{}, and any node may know the newest; \
                 see \"A node that was left out\" in the runbook",
                gaps.join(", and ")
            ));
        }
        if recovered.incomplete_transactions > 0 && !self.accept_incomplete {
            return Err(format!(
                "{} transactions were applied that no node knows in full; \
                 see \"Incomplete transactions\" in the runbook",
                recovered.incomplete_transactions
            ));
        }
        Ok(())
    }

    fn backend(&self, survey: &Survey) -> Result<Backend, Failure> {
        let told = survey.memories.iter().filter_map(|it| it.prefix.clone());
        let mut names = BTreeSet::from_iter(told.chain(self.cluster.clone()));
        if names.len() > 1 {
            return Err(Kind::Usage.because(format!(
                "--cluster and the nodes must agree on one name, and have {names:?}"
            )));
        }
        let prefix = names.pop_first().unwrap_or_else(|| "decant".into());
        let files =
            self.etcd_ca.clone().zip(self.etcd_certificate.clone()).zip(self.etcd_key.clone());
        let tls = files.map(|((ca, certificate), key)| EtcdTls { ca, certificate, key });
        let etcd = EtcdOptions { endpoints: self.etcd.clone(), prefix, tls };
        Ok(self.embedded.map_or(Backend::Etcd(etcd), Backend::Embedded))
    }
}

#[derive(Default)]
struct Survey {
    /// All answers, since a machine and its replacement may have one name.
    memories: Vec<Memory>,
    /// The nodes that have answered with a memory of the directory, and those that had none, or
    /// none of their last second with it.
    remembering: BTreeSet<String>,
    blank: BTreeSet<String>,
    /// The nodes that all know as drained. Nobody has given them anything since, so they may be
    /// off.
    drained: Vec<String>,
}

/// Asks the given nodes, every node that any of those knows, and so on.
async fn survey(client: &Client, first: &[String]) -> Result<Survey, Failure> {
    let ask = async |address: &String| {
        let node = client.at(address);
        let (status, cluster) = (node.status().await?, node.cluster().await?);
        Ok::<_, ClientError>((status.name, cluster.members, node.directory_memory().await?))
    };
    let mut known: BTreeSet<_> = first.iter().cloned().collect();
    let (mut next, mut failure) = (first.to_vec(), None);
    let (mut survey, mut is_drained) = (Survey::default(), BTreeMap::new());
    while !next.is_empty() {
        for answer in join_all(std::mem::take(&mut next).iter().map(ask)).await {
            let Ok((name, members, memory)) = answer else {
                failure = answer.err();
                continue;
            };
            let names = if memory.is_blank() || memory.may_lack_the_newest() {
                &mut survey.blank
            } else {
                &mut survey.remembering
            };
            names.insert(name);
            survey.memories.push(memory);
            for MemberStatus { identity, standing, .. } in members {
                *is_drained.entry(identity.name).or_insert(true) &= standing == Standing::Drained;
                if known.insert(identity.admin_address.clone()) {
                    next.push(identity.admin_address);
                }
            }
        }
    }
    if let Some(error) = failure.filter(|_| survey.memories.is_empty()) {
        return Err(error.into());
    }
    let drained = is_drained.into_iter().filter_map(|(name, is)| is.then_some(name)).collect();
    Ok(Survey { drained, ..survey })
}
