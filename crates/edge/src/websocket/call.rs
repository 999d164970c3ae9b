//! An HTTP request that calls an actor, in the place of an opening handshake. Each has a connection of its own.

use decant_wire::{Code, Failure};
use httparse::Request;

/// The most headers that a request may have.
pub const MAX_HEADERS: usize = 64;
/// A call has a token of its own and no cookie, so a page of any origin may make one.
const ANY_ORIGIN: &str = "Access-Control-Allow-Origin: *\r\n";
const PREFLIGHT: &str = "HTTP/1.1 204 No Content\r\nAccess-Control-Allow-Methods: POST\r\n\
    Access-Control-Allow-Headers: Authorization, Content-Type, Idempotency-Key, traceparent\r\n\
    Access-Control-Max-Age: 86400\r\nConnection: close\r\n";
pub(super) const CONTINUE: &[u8] = b"HTTP/1.1 100 Continue\r\n\r\n";

/// What a call's head says of its body.
pub(super) struct Body {
    pub(super) bytes: usize,
    /// Whether the client waits for [`CONTINUE`] before it sends that.
    pub(super) is_held: bool,
}

/// An `Err` is the whole response.
pub(super) fn body_of(request: &Request) -> Result<Body, Vec<u8>> {
    if request.method == Some("OPTIONS") {
        return Err(format!("{PREFLIGHT}{ANY_ORIGIN}\r\n").into());
    }
    let values = |name: &'static str| {
        let named = request.headers.iter().filter(move |it| it.name.eq_ignore_ascii_case(name));
        named.map(|it| it.value.trim_ascii())
    };
    let number = |it: &[u8]| {
        str::from_utf8(it).ok().filter(|it| !it.starts_with('+'))?.parse::<usize>().ok()
    };
    let lengths = Vec::from_iter(values("content-length").map(number));
    let bytes = match (&lengths[..], values("transfer-encoding").next()) {
        ([], None) => 0,
        (&[Some(bytes)], None) => bytes,
        _ => {
            let reason = "give the body's size in one Content-Length, and no Transfer-Encoding";
            return Err(failure_response(
                "411 Length Required",
                &Failure::new(Code::Malformed, reason),
            ));
        }
    };
    Ok(Body { bytes, is_held: values("expect").any(|it| it.eq_ignore_ascii_case(b"100-continue")) })
}

pub(super) fn too_large(most_bytes: usize) -> Vec<u8> {
    let why = Failure::new(Code::TooLarge, format!("a call may have {most_bytes} bytes at most"));
    failure_response("413 Content Too Large", &why)
}

/// The response to a call that has failed. `status` is a number and its words, and may go on with headers.
pub fn failure_response(status: &str, why: &Failure) -> Vec<u8> {
    response(status, &decant_wire::json::encode_failure(why))
}

/// The response to a call, with a body of JSON.
pub fn response(status: &str, json: &str) -> Vec<u8> {
    let length = json.len() + 1;
    format!(
        "HTTP/1.1 {status}\r\nContent-Type: application/json\r\nContent-Length: {length}\r\n\
         X-Content-Type-Options: nosniff\r\n{ANY_ORIGIN}Connection: close\r\n\r\n{json}\n"
    )
    .into()
}
