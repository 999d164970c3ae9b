//! The events of one poll, as C sees them.

use decant_client::polled::{ChannelEvent, Event, PolledClient};

use crate::{
    error::Error,
    types::{
        DecantBody, DecantCode, DecantError, DecantEvent, DecantKind, DecantScope, DecantStatus,
        DecantText,
    },
};

/// The room for events that is kept from one poll to the next.
const KEPT_EVENTS: usize = 1024;

/// The last poll's events, and all that they point to.
#[derive(Default)]
pub(crate) struct Events {
    pub(crate) shown: Vec<DecantEvent>,
    fetched: Vec<Event>,
    reasons: Vec<String>,
}

impl Events {
    pub(crate) fn poll(&mut self, client: &mut PolledClient) {
        self.shown.clear();
        self.shown.shrink_to(KEPT_EVENTS);
        self.fetched.clear();
        self.fetched.shrink_to(KEPT_EVENTS);
        self.reasons = Vec::new();
        client.poll(&mut self.fetched);
        self.shown.extend(self.fetched.iter().map(|event| show(event, &mut self.reasons)));
    }
}

fn show(event: &Event, reasons: &mut Vec<String>) -> DecantEvent {
    let mut failure = |kind, Error { code, scope, reason }| {
        let error = DecantError { code, scope, reason: text(&reason) };
        reasons.push(reason);
        DecantEvent { error, ..blank(kind) }
    };
    let (channel, event) = match event {
        Event::Channel(channel, event) => (channel.0, event),
        Event::TokenWanted => return blank(DecantKind::TokenWanted),
        Event::RenewalFailed(why) => return failure(DecantKind::RenewalFailed, why.clone().into()),
        Event::Ended(error) => return failure(DecantKind::Ended, error.clone().into()),
        Event::Lost(error) => {
            let seq = if let decant_client::Error::Failed { seq, .. } = error { *seq } else { 0 };
            return DecantEvent { seq, ..failure(DecantKind::Lost, error.clone().into()) };
        }
        Event::Status(decant_client::Status { node, handovers, resumes, renewals, .. }) => {
            let node = text(node.as_deref().unwrap_or_default());
            let (handovers, resumes, renewals) = (*handovers, *resumes, *renewals);
            let status = DecantStatus { node, handovers, resumes, renewals };
            return DecantEvent { status, ..blank(DecantKind::Status) };
        }
    };
    let with_body = |kind, bytes: &[u8]| DecantEvent { body: body(bytes), ..blank(kind) };
    let (seq, event) = match event {
        ChannelEvent::Joined => (0, blank(DecantKind::Joined)),
        ChannelEvent::Push(push) => {
            (0, DecantEvent { name: text(&push.name), ..with_body(DecantKind::Push, &push.body) })
        }
        ChannelEvent::Answer { to, body } => (*to, with_body(DecantKind::Answer, body)),
        ChannelEvent::Failed { to, error } => {
            (*to, failure(DecantKind::Failed, error.clone().into()))
        }
        ChannelEvent::Rewound { ran } => (*ran, blank(DecantKind::Rewound)),
        ChannelEvent::View { whole: true, body } => (0, with_body(DecantKind::View, body)),
        ChannelEvent::View { whole: false, body } => (0, with_body(DecantKind::Patch, body)),
        ChannelEvent::Stale(error) => (0, failure(DecantKind::Stale, error.clone().into())),
        ChannelEvent::Acked { ack } => (*ack, blank(DecantKind::Acked)),
        ChannelEvent::Closed { ack, error } => {
            (*ack, failure(DecantKind::Closed, error.clone().into()))
        }
    };
    DecantEvent { channel, seq, ..event }
}

fn blank(kind: DecantKind) -> DecantEvent {
    DecantEvent {
        kind,
        channel: 0,
        seq: 0,
        name: text(""),
        body: body(&[]),
        error: DecantError { code: DecantCode::Ok, scope: DecantScope::Message, reason: text("") },
        status: DecantStatus { node: text(""), handovers: 0, resumes: 0, renewals: 0 },
    }
}

fn text(text: &str) -> DecantText {
    let DecantBody { data, size } = body(text.as_bytes());
    DecantText { data: data.cast(), size }
}

/// Even an empty one points to real memory, which C's functions demand.
fn body(bytes: &[u8]) -> DecantBody {
    let data = if bytes.is_empty() { c"".as_ptr().cast() } else { bytes.as_ptr() };
    DecantBody { data, size: bytes.len() }
}
