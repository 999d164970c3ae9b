//! The thread that keeps a running node's keys and certificates current.
//!
//! It has a thread of its own because reading files and building TLS settings block, and the
//! watchdog and the directory must never wait for that.

mod expiry;
mod files;
mod providers;

use std::{
    collections::BTreeMap,
    sync::{Arc, Mutex, MutexGuard, PoisonError},
};

use decant_core::api::Event;
use decant_credentials::Verifier;
use tokio::sync::{Notify, oneshot};

use self::{files::Reload, providers::Fetcher};
use crate::{
    Config, Error,
    clients::{EdgeCommand, Logins},
    inbox::{Inbox, Input, Queue},
    services::{self, Services},
};

/// Dropping this ends the thread.
pub(crate) struct Upkeep {
    _stop: oneshot::Sender<()>,
}

impl Upkeep {
    /// Also returns what the clients' thread checks tokens with.
    pub(crate) fn start(
        config: &Config,
        services: &Services,
        inbox: Inbox,
        clients: Queue<EdgeCommand>,
    ) -> Result<(Self, Logins), Error> {
        let secrets = services.secrets.clone();
        let (own, trust) = secrets.borrow().trust(config)?;
        inbox.post(Input::Event(Event::Trust(trust.clone())));
        let (runtime, stop) = services::spawn_runtime("credentials")?;
        let (findings, mut wishes) = (services.findings.clone(), Vec::new());
        for (index, provider) in config.oidc.iter().enumerate() {
            let wish = Arc::new(Notify::new());
            wishes.push(wish.clone());
            runtime.spawn(Fetcher::new(index, provider)?.run(
                wish,
                clients.clone(),
                findings.clone(),
            ));
        }
        let (admin, settings) = (services.admin.clone(), config.clone());
        runtime.spawn(Reload { config: settings, secrets, inbox, clients, admin, findings }.run());
        let providers = config.oidc.iter().map(|it| (it.provider(), None)).collect();
        Ok((Self { _stop: stop }, Logins::new(Verifier { own, providers }, trust, wishes)))
    }
}

/// What is wrong with the credentials just now, by topic. Clones share it.
#[derive(Clone, Default)]
pub(crate) struct Findings(Arc<Mutex<BTreeMap<String, Finding>>>);

#[derive(Clone, PartialEq)]
enum Finding {
    /// All still works.
    Warning(String),
    Problem(String),
}

impl Finding {
    fn text(&self) -> &str {
        let (Self::Warning(text) | Self::Problem(text)) = self;
        text
    }
}

impl Findings {
    pub(crate) fn warnings(&self) -> Vec<String> {
        self.texts(|finding| matches!(finding, Finding::Warning(_)))
    }

    pub(crate) fn problems(&self) -> Vec<String> {
        self.texts(|finding| matches!(finding, Finding::Problem(_)))
    }

    fn texts(&self, wanted: fn(&Finding) -> bool) -> Vec<String> {
        self.lock().values().filter(|it| wanted(it)).map(|it| it.text().to_owned()).collect()
    }

    /// Replaces the problem on a topic, and logs it if it has changed.
    fn set(&self, topic: &str, finding: Option<Finding>) {
        let Some(finding) = finding else { return drop(self.lock().remove(topic)) };
        if self.lock().insert(topic.to_owned(), finding.clone()).as_ref() != Some(&finding) {
            tracing::warn!("{}", finding.text());
        }
    }

    fn lock(&self) -> MutexGuard<'_, BTreeMap<String, Finding>> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}
