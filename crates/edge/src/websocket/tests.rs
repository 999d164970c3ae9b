use super::*;

const LIMIT: usize = 70_000;
/// The key is the example of RFC 6455, section 1.3; the `Connection` header is Firefox's.
const REQUEST: &str = "GET /any HTTP/1.1\r\nHost: x\r\nupgrade: WebSocket\r\n\
    Connection: keep-alive, Upgrade\r\nSec-WebSocket-Key: dGhlIHNhbXBsZSBub25jZQ==\r\n\
    Sec-WebSocket-Extensions: permessage-deflate\r\nSec-WebSocket-Version: 13\r\n\r\n";

fn frame(first: u8, payload: &[u8]) -> Vec<u8> {
    let mask = [0x37, 0xfa, 0x21, 0x3d];
    let length = match payload.len() {
        n @ ..126 => vec![0x80 | n as u8],
        n @ ..65536 => [&[0xfe][..], &(n as u16).to_be_bytes()].concat(),
        n => [&[0xff][..], &(n as u64).to_be_bytes()].concat(),
    };
    let masked: Vec<u8> = payload.iter().zip(mask.iter().cycle()).map(|(a, b)| a ^ b).collect();
    [&[first][..], &length, &mask, &masked].concat()
}

#[derive(Debug, Default, PartialEq)]
struct Transcript {
    messages: Vec<(Kind, Bytes)>,
    output: Vec<u8>,
    ended: bool,
}

/// Feeds the pieces in, and moves the WebSocket after each.
fn run<'a>(pieces: impl IntoIterator<Item = &'a [u8]>) -> Transcript {
    let (mut socket, mut transcript) = (WebSocket::default(), Transcript::default());
    for piece in pieces {
        socket.input.extend_from_slice(piece);
        while !transcript.ended {
            match socket.step(LIMIT, |_| String::new()) {
                Step::Starved => break,
                Step::Progress | Step::Chatter => {}
                Step::Message(kind, payload) => transcript.messages.push((kind, payload)),
                Step::Ended | Step::TooLarge => transcript.ended = true,
            }
        }
        socket = postcard::from_bytes(&postcard::to_stdvec(&socket).unwrap()).unwrap();
    }
    transcript.output = socket.output.to_vec();
    transcript
}

/// Like [`run`] after an upgrade, whose answer is left out.
fn run_open(frames: &[Vec<u8>]) -> Transcript {
    let mut transcript = run([REQUEST.as_bytes(), &frames.concat()]);
    transcript.output.drain(..run([REQUEST.as_bytes()]).output.len());
    transcript
}

fn conversation() -> Vec<u8> {
    let euro = "€".as_bytes();
    let frames = [
        frame(0x81, b"hello"),
        frame(0x82, &[]),
        frame(0x01, &euro[..1]),
        frame(0x89, b"ping"),
        frame(0x00, &[]),
        frame(0x8a, b"unasked"),
        frame(0x80, &euro[1..]),
        frame(0x82, &[7; 126]),
        frame(0x88, b"\x0f\xa0bye"),
        frame(0x81, b"too late"),
    ];
    [REQUEST.as_bytes(), &frames.concat()].concat()
}

#[test]
fn the_upgrade_is_answered_as_in_the_rfc_and_without_extensions() {
    let answer = String::from_utf8(run([REQUEST.as_bytes()]).output).unwrap();
    assert!(answer.starts_with("HTTP/1.1 101 "));
    assert!(answer.contains("Sec-WebSocket-Accept: s3pPLMBiTxaQ9kYGzzhZRbK+xOo=\r\n"));
    assert!(!answer.contains("deflate"));
}

#[test]
fn other_requests_are_refused() {
    let endless = format!("Host: {}", "x".repeat(20_000));
    let changes = [
        ("GET", "PUT"),
        ("1.1", "1.0"),
        ("Version: 13", "Version: 8"),
        ("dGhlIHNh", ""),
        (", Upgrade", ""),
        ("upgrade: WebSocket", "upgrade: h2c"),
        ("Host: x", &endless),
    ];
    for (from, to) in changes {
        let transcript = run([REQUEST.replace(from, to).as_bytes()]);
        assert!(transcript.ended && transcript.output.starts_with(b"HTTP/1.1 426"), "{from}");
    }
}

#[test]
fn a_conversation_is_the_same_when_it_moves_after_every_byte() {
    let bytes = conversation();
    let whole = run([&bytes[..]]);
    let expected = [
        (Kind::Text, Bytes::from("hello")),
        (Kind::Binary, Bytes::new()),
        (Kind::Text, Bytes::from("€")),
        (Kind::Binary, Bytes::from(vec![7; 126])),
    ];
    assert_eq!(whole.messages, expected);
    assert!(whole.ended && whole.output.ends_with(b"\x8a\x04ping\x88\x02\x0f\xa0"));
    assert_eq!(run(bytes.chunks(1)), whole);
}

#[test]
fn lengths_at_each_boundary_are_read_and_written() {
    for (length, header) in [(125, 2), (126, 4), (65_535, 4), (65_536, 10), (LIMIT, 10)] {
        let payload: Vec<u8> = (0..length).map(|n| n as u8).collect();
        assert_eq!(run_open(&[frame(0x82, &payload)]).messages[0].1, payload);
        let mut socket = WebSocket { stage: Stage::Open, ..WebSocket::default() };
        socket.send(Kind::Binary, &payload);
        assert_eq!(socket.output[header..], payload);
    }
}

#[test]
fn each_violation_closes_with_its_code() {
    let cases: [(&str, u16, &[Vec<u8>]); 14] = [
        ("unmasked", 1002, &[b"\x81\x01a".to_vec()]),
        ("reserved bit", 1002, &[frame(0xc1, b"a")]),
        ("reserved opcode", 1002, &[frame(0x83, b"a")]),
        ("long ping", 1002, &[frame(0x89, &[0; 126])]),
        ("fragmented ping", 1002, &[frame(0x09, b"a")]),
        ("stray continuation", 1002, &[frame(0x80, b"a")]),
        ("interleaved messages", 1002, &[frame(0x01, b"a"), frame(0x81, b"b")]),
        ("half a close code", 1002, &[frame(0x88, b"a")]),
        ("reserved close code", 1002, &[frame(0x88, &1005u16.to_be_bytes())]),
        ("bad close reason", 1007, &[frame(0x88, b"\x03\xe8\xff")]),
        ("bad text", 1007, &[frame(0x81, b"\xed\xa0\x80")]),
        ("text cut short", 1007, &[frame(0x01, b"a"), frame(0x80, b"\xe2\x82")]),
        ("huge header", 1009, &[[&[0x82][..], &[0xff; 9]].concat()]),
        ("large in sum", 1009, &[frame(0x02, &[0; LIMIT]), frame(0x80, b"a")]),
    ];
    for (name, code, frames) in cases {
        let Transcript { messages, output, ended } = run_open(frames);
        assert!(ended && messages.is_empty(), "{name}");
        assert_eq!((output[0], &output[2..4]), (0x88, &code.to_be_bytes()[..]), "{name}");
    }
}

#[test]
fn mutated_input_never_panics_and_reads_the_same_in_any_pieces() {
    const CASES: u64 = 100_000;
    let (valid, mut with_messages) = (conversation(), 0);
    for seed in 0..CASES {
        let (mut rng, mut bytes) = (fastrand::Rng::with_seed(seed), valid.clone());
        for _ in 0..rng.usize(1..5) {
            let from = if rng.u8(..8) == 0 { 0 } else { REQUEST.len() - 4 };
            let at = rng.usize(from..bytes.len());
            match rng.u8(..4) {
                0 => bytes[at] ^= 1 << rng.u8(..8),
                1 => bytes[at] = rng.u8(..),
                2 => bytes.insert(at, rng.u8(..)),
                _ => drop(bytes.remove(at)),
            }
        }
        let whole = run([&bytes[..]]);
        assert_eq!(run(bytes.chunks(rng.usize(1..200))), whole, "seed {seed}");
        for (kind, payload) in &whole.messages {
            assert!(*kind == Kind::Binary || str::from_utf8(payload).is_ok(), "seed {seed}");
        }
        with_messages += u64::from(!whole.messages.is_empty());
    }
    println!("fuzzed {CASES} WebSocket inputs; {with_messages} of them gave messages");
    assert!(with_messages > CASES / 2);
}
