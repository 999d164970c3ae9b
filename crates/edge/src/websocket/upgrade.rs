//! The opening handshake of RFC 6455, section 4. No extension is offered: a compressor's window
//! would have to move too.

use bytes::{Buf, BytesMut};
use data_encoding::BASE64;

use super::{Violation, call};

const MAX_REQUEST_BYTES: usize = 16 << 10;

const KEY_SUFFIX: &[u8] = b"258EAFA5-E914-47DA-95CA-C5AB0DC85B11";

pub(super) const REFUSAL: &[u8] = b"HTTP/1.1 426 Upgrade Required\r\nUpgrade: websocket\r\n\
    Sec-WebSocket-Version: 13\r\nConnection: close\r\nContent-Type: text/plain\r\n\
    Content-Length: 30\r\n\r\nThis address speaks WebSocket.";

/// What a connection begins with.
pub(super) enum Opening {
    /// A handshake, which is taken off the input. This is its answer.
    Upgrade(String),
    /// A call with a head of so many bytes, which stay in the input.
    Call(usize, Result<call::Body, Vec<u8>>),
}

/// Reads the request's head, once all of it is there.
pub(super) fn take(
    input: &mut BytesMut,
    greet: impl FnOnce(&[httparse::Header]) -> String,
) -> Result<Option<Opening>, Violation> {
    let mut headers = [httparse::EMPTY_HEADER; call::MAX_HEADERS];
    let mut request = httparse::Request::new(&mut headers);
    let length = match request.parse(&input[..input.len().min(MAX_REQUEST_BYTES)]) {
        Ok(httparse::Status::Complete(length)) => length,
        Ok(httparse::Status::Partial) if input.len() < MAX_REQUEST_BYTES => return Ok(None),
        _ => return Err(Violation::Protocol("unreadable request")),
    };
    if matches!(request.method, Some("POST" | "OPTIONS")) {
        greet(request.headers);
        return Ok(Some(Opening::Call(length, call::body_of(&request))));
    }
    let key = key_of(&request).ok_or(Violation::Protocol("not a request for WebSocket 13"))?;
    let mut digest = sha1_smol::Sha1::from(key);
    digest.update(KEY_SUFFIX);
    let accept = BASE64.encode(&digest.digest().bytes());
    let greeting = greet(request.headers);
    input.advance(length);
    Ok(Some(Opening::Upgrade(format!(
        "HTTP/1.1 101 Switching Protocols\r\nUpgrade: websocket\r\nConnection: Upgrade\r\n\
         Sec-WebSocket-Accept: {accept}\r\n{greeting}\r\n"
    ))))
}

fn key_of<'a>(request: &httparse::Request<'_, 'a>) -> Option<&'a [u8]> {
    let values = |name: &'static str| {
        let named = request.headers.iter().filter(move |h| h.name.eq_ignore_ascii_case(name));
        named.flat_map(|header| header.value.split(|&byte| byte == b',')).map(<[u8]>::trim_ascii)
    };
    let lists = |name, word: &[u8]| values(name).any(|value| value.eq_ignore_ascii_case(word));
    let key = values("sec-websocket-key").next()?;
    let valid = request.method == Some("GET")
        && request.version == Some(1)
        && lists("upgrade", b"websocket")
        && lists("connection", b"upgrade")
        && lists("sec-websocket-version", b"13")
        && BASE64.decode(key).is_ok_and(|nonce| nonce.len() == 16);
    valid.then_some(key)
}
