//! Requests to the object store, each repeated until the store answers it.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::api::objects::{ObjectError, ObjectReply, ObjectRequest, RequestId};
use crate::time::Instant;

/// A store that leaves a request unanswered for this long counts as away.
const PATIENCE: Duration = Duration::from_secs(5);
/// A store that fails at once is asked again this often.
const RETRY_AFTER: Duration = Duration::from_millis(250);

#[derive(Debug)]
struct Open {
    request: ObjectRequest,
    since: Instant,
    /// Why the last try failed, and when to make the next unless that is under way.
    failure: Option<String>,
    retry_at: Instant,
}

#[derive(Debug, Default)]
pub(crate) struct Requests {
    open: BTreeMap<RequestId, Open>,
    replies: BTreeMap<RequestId, Option<ObjectReply>>,
    made: u64,
}

impl Requests {
    pub(crate) fn add(&mut self, request: ObjectRequest, since: Instant) -> RequestId {
        self.made += 1;
        let open = Open { request, since, failure: None, retry_at: Instant::NEVER };
        self.open.insert(RequestId(self.made), open);
        RequestId(self.made)
    }

    pub(crate) fn handle(
        &mut self,
        id: RequestId,
        reply: Result<ObjectReply, ObjectError>,
        now: Instant,
    ) {
        let Some(open) = self.open.get_mut(&id) else { return };
        let is_get = matches!(open.request, ObjectRequest::Get { .. });
        let failure = match reply {
            Err(ObjectError::Unavailable(why)) => why,
            Err(ObjectError::Missing) if !is_get => "the bucket or folder is missing".into(),
            reply => {
                self.open.remove(&id);
                self.replies.insert(id, reply.ok());
                return;
            }
        };
        (open.failure, open.retry_at) = (Some(failure), now + RETRY_AFTER);
    }

    /// The requests to send again.
    pub(crate) fn repeats(&mut self, now: Instant) -> Vec<(RequestId, ObjectRequest)> {
        let due = self.open.iter_mut().filter(|(_, open)| now >= open.retry_at);
        due.map(|(&id, open)| {
            open.retry_at = Instant::NEVER;
            (id, open.request.clone())
        })
        .collect()
    }

    pub(crate) fn has_replies(&self) -> bool {
        !self.replies.is_empty()
    }

    /// Takes a request's reply, if it has come. The inner `None` means that there is no such
    /// object.
    pub(crate) fn reply(&mut self, id: RequestId) -> Option<Option<ObjectReply>> {
        self.replies.remove(&id)
    }

    /// Whether a try of this request has failed, so that it is being repeated.
    pub(crate) fn is_failing(&self, id: RequestId) -> bool {
        self.open.get(&id).is_some_and(|open| open.failure.is_some())
    }

    pub(crate) fn abandon(&mut self, id: RequestId) {
        self.open.remove(&id);
        self.replies.remove(&id);
    }

    /// What is wrong with the store, if anything is.
    pub(crate) fn trouble(&self, now: Instant) -> Option<String> {
        let waited = now.since(self.open.values().next()?.since);
        let failure = self.open.values().find_map(|open| open.failure.clone());
        failure.or_else(|| {
            (waited > PATIENCE).then(|| format!("no answer for {} s", waited.as_secs()))
        })
    }
}
