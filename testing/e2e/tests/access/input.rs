//! Bodies and names that are made to do harm stop at the door.

use anyhow::{Result, ensure};
use decant_e2e::guest::Find;
use decant_harness::raw::{CHANNEL, RawClient};
use decant_wire::{ClientFrame, Code, Message, binary};

use crate::{is_counted, is_refused, start};

#[test]
fn a_body_that_nests_an_enum_too_deeply_reaches_no_actor() -> Result<()> {
    let cluster = start(1, &[])?;
    let mut bystander = RawClient::joined(&cluster, "n1", "guest/1");
    let mut vandal = RawClient::joined(&cluster, "n1", "guest/1");
    let body = [b"\x81\x01".repeat(500_000), vec![0]].concat().into();
    let (message, mut frame) = (Message { name: "find".into(), body }, Vec::new());
    let send = ClientFrame::Send { channel: CHANNEL, seq: None, received: 0, ask: true, message };
    binary::encode_client(&send, &mut frame);
    vandal.socket.send(frame.into())?;

    is_refused(vandal.wait_for(Some), Code::TooLarge, "64 levels")?;
    bystander.call(&(0..60).fold(Find::Any, |inner, _| Find::Not(inner.into())))?;
    ensure!(cluster.problems()?.is_empty());
    is_counted(&cluster, "bad_frame")
}

#[test]
fn no_actor_has_a_name_that_could_forge_a_line_of_the_log() -> Result<()> {
    let cluster = start(1, &[])?;
    for name in ["x\n2027-01-01T00:00:00Z  INFO forged", "\u{1b}[2J", "\r", "\u{85}", "\u{2028}"] {
        let mut vandal = RawClient::joined(&cluster, "n1", "guest/1");
        let join =
            serde_json::json!({"type": "join", "channel": 2, "actor": format!("guest/{name}")});
        vandal.socket.send(join.to_string().into())?;
        is_refused(vandal.wait_for(Some), Code::Malformed, "no control character")?;
    }
    Ok(())
}
