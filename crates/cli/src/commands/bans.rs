//! `ban`, `unban` and `bans`.

use clap::Args;
use decant_admin::{BanOutcome, BanRequest, Banned, Client};

use crate::{
    cluster::Cluster,
    failure::{Failure, Kind},
    output::{Output, time},
};

#[derive(Args)]
pub(crate) struct Ban {
    /// The `sub` of its tokens
    subject: String,
    /// How long, such as 10m or 7d. Without it, until `decant unban`
    #[arg(long = "for", value_name = "TIME")]
    time: Option<humantime::Duration>,
    /// What the subject is told
    #[arg(long)]
    reason: Option<String>,
}

impl Ban {
    pub(crate) async fn run(self, cluster: &Cluster, output: Output) -> Result<(), Failure> {
        let Self { subject, time, reason } = self;
        let done = format!("{subject} is disconnected from every node, and kept out.");
        let request = BanRequest { subject, seconds: time.map(|time| time.as_secs()), reason };
        report(&cluster.entry.ban(&request).await?, done, output)
    }
}

#[derive(Args)]
pub(crate) struct Unban {
    /// The `sub` of its tokens
    subject: String,
}

impl Unban {
    pub(crate) async fn run(self, cluster: &Cluster, output: Output) -> Result<(), Failure> {
        let Self { subject } = self;
        let was_banned = cluster.entry.bans().await?.iter().any(|it| it.subject == subject);
        // In any case, since this voids a ban that is still on its way to the directory.
        let outcome = cluster.entry.lift_ban(&subject).await?;
        if !was_banned {
            return Err(Kind::Usage.because(format!("{subject} is not banned; see `decant bans`")));
        }
        report(&outcome, format!("{subject} may connect again."), output)
    }
}

fn report(outcome: &BanOutcome, done: String, output: Output) -> Result<(), Failure> {
    if !outcome.unconfirmed.is_empty() {
        return Err(Kind::TimedOut.because(format!(
            "the order is stored, but {} didn't confirm it; a node obeys once it reaches the directory",
            outcome.unconfirmed.join(", ")
        )));
    }
    output.result(outcome, || done);
    Ok(())
}

pub(crate) async fn list(cluster: &Cluster, output: Output) -> Result<(), Failure> {
    let (bans, is_settled) = cluster.look(Client::settled_bans, Client::bans).await?;
    let line = |Banned { subject, ban }: &Banned| {
        let until = ban.until.map_or("it is lifted".into(), time);
        let subject = subject.escape_debug();
        format!("{subject}\tsince {}\tuntil {until}\t{}", time(ban.since), ban.reason)
    };
    let text = bans.iter().map(line).reduce(|all, line| all + "\n" + &line);
    output.result(&bans, || text.unwrap_or_else(|| "Nobody is banned.".into()));
    is_settled
}
