//! Calls by HTTP. To the gateway each is a plain client, which asks its [deduplicator](decant_core::api::calls) once.

use bytes::Bytes;
use decant_core::api::{
    access::Refused,
    calls::{Call, IdempotencyKey, Outcome, deduplicator_of, deduplicator_without_key},
    client::ClientEvent,
    tags::{Query, each_name_once},
    tuning::calls::MAX_KEY_BYTES,
};
use decant_core::ids::ConnectionId;
use decant_edge::call::{failure_response, response};
use decant_wire::{
    Address, Channel, ClientFrame, Code, Delivery, DoorFrame, Failure, TraceContext, json, typed,
    typed::Message as _,
};
use percent_encoding::percent_decode_str;
use xxhash_rust::xxh3::Xxh3;

use super::logins::Refusal;

const PATH: &str = "/v1/call/";
const FIND: &str = "/v1/find/";
const TRY_AGAIN: &str = "503 Service Unavailable\r\nRetry-After: 1";
const CHANNEL: Channel = Channel(0);

/// What an HTTP request says.
pub(super) struct Request<'a> {
    token: &'a str,
    to: Address,
    name: String,
    key: Option<&'a str>,
    trace: Option<TraceContext>,
    body: &'a [u8],
}

impl<'a> Request<'a> {
    /// Reads a request whose head the edge has found whole.
    pub(super) fn parse(bytes: &'a [u8]) -> Result<Self, Refusal> {
        let mut headers = [httparse::EMPTY_HEADER; decant_edge::call::MAX_HEADERS];
        let mut request = httparse::Request::new(&mut headers);
        let Ok(httparse::Status::Complete(head)) = request.parse(bytes) else {
            return Err(bad(Code::Malformed, "the request can't be read"));
        };
        let header = |name: &str| {
            let mut named = request.headers.iter().filter(|it| it.name.eq_ignore_ascii_case(name));
            match (named.next().map(|it| str::from_utf8(it.value)), named.next()) {
                (None, _) => Ok(None),
                (Some(Ok(value)), None) => Ok(Some(value.trim())),
                _ => Err(bad(Code::Malformed, format!("give one {name}, in UTF-8"))),
            }
        };
        let (to, name) = target_of(request.path.unwrap_or_default())?;
        let key = header("Idempotency-Key")?;
        if key.is_some_and(|key| key.is_empty() || key.len() > MAX_KEY_BYTES) {
            let reason = format!("an Idempotency-Key has 1 to {MAX_KEY_BYTES} bytes");
            return Err(bad(Code::Malformed, reason));
        }
        let Some((_, token)) = header("Authorization")?
            .and_then(|it| it.split_once(' '))
            .filter(|(scheme, _)| scheme.eq_ignore_ascii_case("Bearer"))
        else {
            let why = Failure::new(Code::Denied, "send a token, as `Authorization: Bearer TOKEN`");
            return Err((Refused::BadToken, why));
        };
        // The standard has a receiver ignore a context that it can't read.
        let trace = header("traceparent").ok().flatten().and_then(|it| it.parse().ok());
        Ok(Self { token: token.trim(), to, name, key, trace, body: &bytes[head..] })
    }

    pub(super) fn hello(&self) -> ClientFrame {
        ClientFrame::Hello {
            token: self.token.into(),
            session: None,
            epoch: 0,
            window: 0,
            clock: false,
        }
    }

    /// Takes the login that the token has earned. If that covers the actor, the connection joins its
    /// deduplicator, and may join nothing else.
    pub(super) fn open(
        &self,
        mut opened: ClientEvent,
        connection: ConnectionId,
    ) -> Result<[ClientEvent; 2], Refusal> {
        let ClientEvent::Opened { grant, .. } = &mut opened else { unreachable!("a hello opens") };
        // A query is about every actor of its kind.
        let all = format!("{}/", self.to.kind());
        let covers_all = |it: &String| it.strip_suffix('*').is_some_and(|it| all.starts_with(it));
        if !grant.covers(&self.to)
            || (self.name == Query::NAME && !grant.actors.iter().any(covers_all))
        {
            let why = Failure::new(Code::Denied, format!("the token doesn't cover {}", self.to));
            return Err((Refused::NotCovered, why));
        }
        let actor = match self.key.filter(|_| self.name != Query::NAME) {
            Some(key) => deduplicator_of(&grant.subject, grant.backend, key.as_bytes()),
            None => deduplicator_without_key(&grant.subject, grant.backend, connection.0),
        };
        grant.actors = vec![actor.to_string()];
        let join = ClientFrame::Join {
            channel: CHANNEL,
            actor,
            subscribe: false,
            repeat: None,
            stamp: None,
        };
        Ok([opened, ClientEvent::Frame(join)])
    }

    pub(super) fn into_frames(self) -> Result<impl Iterator<Item = ClientFrame>, Refusal> {
        let Self { to, name, key, trace, body, .. } = self;
        let text = body.strip_prefix("\u{feff}".as_bytes()).unwrap_or(body).trim_ascii();
        let text = if text.is_empty() { b"{}" } else { text };
        let body: Bytes = json::decode_body(text).map_err(|why| (Refused::BadFrame, why.into()))?;
        if name == Query::NAME {
            check_names(text)?;
        }
        let mut hash = Xxh3::new();
        [to.as_str().as_bytes(), b"\n", name.as_bytes(), b"\n", &body]
            .iter()
            .for_each(|it| hash.update(it));
        let key =
            key.map(|text| IdempotencyKey { text: text.into(), fingerprint: hash.digest128() });
        let message = typed::pack(&Call { to, name, body, key }).expect("a call is plain data");
        let ask =
            ClientFrame::Send { channel: CHANNEL, seq: None, received: 0, ask: true, message };
        Ok(trace
            .map(|parent| ClientFrame::Trace { channel: CHANNEL, parent })
            .into_iter()
            .chain([ask]))
    }
}

/// Of two equal names, a body keeps only the last.
fn check_names(query: &[u8]) -> Result<(), Refusal> {
    #[derive(serde::Deserialize)]
    struct Names {
        #[serde(rename = "tags", default, deserialize_with = "each_name_once")]
        _tags: std::collections::BTreeMap<String, Vec<String>>,
    }
    let names = serde_json::from_slice::<Names>(query);
    names
        .map(drop)
        .map_err(|why| bad(Code::Malformed, format!("this is no query: {:.200}", why.to_string())))
}

/// The actor and the message's name, from `/v1/call/KIND/KEY/MESSAGE` or `/v1/find/KIND`.
fn target_of(path: &str) -> Result<(Address, String), Refusal> {
    if path.contains('?') {
        return Err(bad(Code::Malformed, "a call has no query; put its fields in the body"));
    }
    let wrong = || bad(Code::Unknown, format!("a call's path is {PATH}KIND/KEY/MESSAGE"));
    let decode = |text| percent_decode_str(text).decode_utf8().map_err(|_| wrong());
    if let Some(kind) = path.strip_prefix(FIND) {
        let kind = decode(kind)?;
        let any = if kind.starts_with('/') { "*/*/*" } else { "*" };
        return Ok((Address::new(&kind, any).map_err(|_| wrong())?, Query::NAME.into()));
    }
    let (actor, name) =
        path.strip_prefix(PATH).and_then(|it| it.rsplit_once('/')).ok_or_else(wrong)?;
    let actor = decode(actor)?.parse().map_err(|_| wrong())?;
    Ok((actor, decode(name)?.into()))
}

fn bad(code: Code, reason: impl Into<String>) -> Refusal {
    (Refused::BadFrame, Failure::new(code, reason))
}

/// How far a call has come. Its ask follows its hello and its join at once.
#[derive(Clone, Copy, Default)]
pub(super) struct Progress {
    pub(super) is_logged_in: bool,
    pub(super) has_joined: bool,
}

/// The response, if this frame ends the call.
pub(super) fn response_to(frame: &DoorFrame, progress: Progress) -> Option<Vec<u8>> {
    let why = match frame {
        DoorFrame::Deliver { delivery: Delivery::Answer { body, .. }, .. } => {
            match typed::decode(body) {
                Ok(Outcome::Answer(body)) => {
                    return Some(response("200 OK", &json::encode_body(&body)));
                }
                Ok(Outcome::KeyIsTaken) => {
                    let reason = "this Idempotency-Key was used for another actor, message or body";
                    let why = Failure::new(Code::Malformed, reason);
                    return Some(failure_response("422 Unprocessable Content", &why));
                }
                Ok(Outcome::Failed(why)) => why,
                Err(why) => Failure::new(Code::Panicked, why.to_string()),
            }
        }
        // Whatever has cut it off, its ask may have run.
        DoorFrame::Error { why } if progress.is_logged_in => {
            return Some(failure_response(TRY_AGAIN, why));
        }
        DoorFrame::Closed { why, .. } if progress.has_joined => {
            return Some(failure_response(TRY_AGAIN, why));
        }
        DoorFrame::Deliver { delivery: Delivery::Failed { why, .. }, .. }
        | DoorFrame::Closed { why, .. }
        | DoorFrame::Error { why } => why.clone(),
        _ => return None,
    };
    let status = match why.code {
        Code::Malformed => "400 Bad Request",
        Code::Denied => "403 Forbidden",
        Code::Unknown => "404 Not Found",
        Code::TooLarge => "413 Content Too Large",
        Code::Limited => "429 Too Many Requests\r\nRetry-After: 1",
        Code::Panicked => "500 Internal Server Error",
        Code::Expired | Code::Ended => "504 Gateway Timeout",
        _ => TRY_AGAIN,
    };
    Some(failure_response(status, &why))
}

pub(super) fn unauthorized(why: &Failure) -> Vec<u8> {
    failure_response("401 Unauthorized\r\nWWW-Authenticate: Bearer", why)
}
