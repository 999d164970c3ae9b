//! What the credentials' thread finds wrong, for the admin API to show.

use std::{
    collections::BTreeMap,
    sync::{Arc, Mutex, MutexGuard, PoisonError},
};

/// What is wrong with the credentials just now, by topic. Clones share it.
#[derive(Clone, Default)]
pub(crate) struct Findings {
    by_topic: Arc<Mutex<BTreeMap<String, Finding>>>,
    /// Whether the node has ever fetched each provider's keys.
    has_keys: Arc<Mutex<BTreeMap<String, bool>>>,
}

#[derive(Clone, PartialEq)]
pub(crate) enum Finding {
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

    pub(crate) fn note_keys(&self, issuer: &str, has_them: bool) {
        self.has_keys
            .lock()
            .unwrap_or_else(PoisonError::into_inner)
            .insert(issuer.into(), has_them);
    }

    pub(crate) fn lacks_keys(&self) -> bool {
        self.has_keys.lock().unwrap_or_else(PoisonError::into_inner).values().any(|has| !has)
    }

    fn texts(&self, wanted: fn(&Finding) -> bool) -> Vec<String> {
        self.lock().values().filter(|it| wanted(it)).map(|it| it.text().to_owned()).collect()
    }

    /// Replaces the problem on a topic, and logs it if it has changed.
    pub(crate) fn set(&self, topic: &str, finding: Option<Finding>) {
        let Some(finding) = finding else { return drop(self.lock().remove(topic)) };
        if self.lock().insert(topic.to_owned(), finding.clone()).as_ref() != Some(&finding) {
            tracing::warn!("{}", finding.text());
        }
    }

    fn lock(&self) -> MutexGuard<'_, BTreeMap<String, Finding>> {
        self.by_topic.lock().unwrap_or_else(PoisonError::into_inner)
    }
}
