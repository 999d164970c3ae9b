//! Which trace a message belongs to, as W3C's Trace Context writes it.

use std::{fmt, str::FromStr};

use serde::{Deserialize, Serialize};

/// A place in a trace. As text it is the value of a `traceparent` header.
///
/// ```
/// let header = "00-0af7651916cd43dd8448eb211c80319c-b7ad6b7169203331-01";
/// let context: decant_wire::TraceContext = header.parse()?;
/// assert!(context.is_sampled);
/// assert_eq!(context.to_string(), header);
/// # Ok::<(), decant_wire::TraceError>(())
/// ```
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct TraceContext {
    /// The trace's id. It is not all zeros.
    pub trace: [u8; 16],
    /// The id of the span that is the parent of what follows. It is not all zeros.
    pub span: [u8; 8],
    /// Whether the trace is recorded.
    pub is_sampled: bool,
}

/// The text is not a [`TraceContext`].
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[error(
    "a traceparent looks like 00-0af7651916cd43dd8448eb211c80319c-b7ad6b7169203331-01, in lower \
     case and with neither id all zeros"
)]
pub struct TraceError;

impl FromStr for TraceContext {
    type Err = TraceError;

    fn from_str(text: &str) -> Result<Self, TraceError> {
        let mut parts = text.trim().split('-');
        let mut hex = |digits: usize| {
            let is_digit = |byte| matches!(byte, b'0'..=b'9' | b'a'..=b'f');
            let part = parts.next().filter(|it| it.len() == digits && it.bytes().all(is_digit));
            part.and_then(|it| u128::from_str_radix(it, 16).ok()).ok_or(TraceError)
        };
        let (version, trace, span, flags) = (hex(2)?, hex(32)?, hex(16)? as u64, hex(2)?);
        // A later version may add parts.
        let is_whole = version > 0 || parts.next().is_none();
        if !is_whole || version == 0xff || trace == 0 || span == 0 {
            return Err(TraceError);
        }
        let (trace, span) = (trace.to_be_bytes(), span.to_be_bytes());
        Ok(Self { trace, span, is_sampled: flags & 1 == 1 })
    }
}

impl fmt::Display for TraceContext {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (trace, span) = (u128::from_be_bytes(self.trace), u64::from_be_bytes(self.span));
        write!(f, "00-{trace:032x}-{span:016x}-{:02x}", u8::from(self.is_sampled))
    }
}

#[test]
fn only_what_the_standard_allows_is_a_traceparent() {
    let (trace, span) = ("0af7651916cd43dd8448eb211c80319c", "b7ad6b7169203331");
    let sampled = |text: String| text.parse::<TraceContext>().ok().map(|it| it.is_sampled);
    assert_eq!(sampled(format!(" 00-{trace}-{span}-02\r\n")), Some(false));
    assert_eq!(sampled(format!("01-{trace}-{span}-03-more")), Some(true));
    for bad in [
        String::new(),
        format!("00-{trace}-{span}"),
        format!("00-{trace}-{span}-01-more"),
        format!("ff-{trace}-{span}-01"),
        format!("00-{}-{span}-01", trace.to_uppercase()),
        format!("00-{:032}-{span}-01", 0),
        format!("00-{trace}-{:016}-01", 0),
        format!("00-{trace}-{span}-+1"),
    ] {
        assert_eq!(sampled(bad.clone()), None, "{bad}");
    }
}
