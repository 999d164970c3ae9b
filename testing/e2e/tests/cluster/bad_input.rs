//! Mistakes of clients and of handlers, each of which must harm nobody else.

use anyhow::{Result, bail};
use decant::{Actor, Code, Ref, data, message};
use decant_e2e::puppet::{ChoreDone, Noise, Order, Puppet};
use decant_e2e::troublemaker::{Cheat, Counter, Read};
use decant_harness::cluster::Plan;
use decant_harness::ledger::{Account, Audit};
use decant_wire::{Delivery, DoorFrame, typed};
use tungstenite::protocol::frame::coding::CloseCode;

use crate::support::{Crowd, RawClient, Stage, eventually, plan};

#[data]
struct Unheard {}
message!(Unheard, "unheard");

#[data]
struct Garbled(f64);
message!(Garbled, "order");

#[test]
fn a_panic_fails_one_message_and_its_sender_is_told() -> Result<()> {
    let stage = Stage::start(plan(4, &[]))?;
    let crowd = Crowd::start(&stage)?;
    let puppet = Puppet::at("clumsy");
    let line = stage.player("ann", &puppet)?;
    let before = line.ask(Order::Count)?;

    let why = line.refusal(Order::Panic)?;
    assert!(why.code == Code::Panicked && why.reason == "the handler panicked", "{why}");
    let neighbour = stage.player("bob", &Puppet::at("neighbour"))?;
    neighbour.ask(Order::Tell(puppet.clone(), Order::Panic.into()))?;
    neighbour.ask(Order::Ask(puppet.clone(), Order::Panic.into()))?;
    neighbour.ask(Order::Ask(puppet.clone(), Order::Show.into()))?;
    eventually(|| check!(neighbour.ask(Order::Show)?.answers == 1, "no answer"))?;
    assert_eq!(neighbour.ask(Order::Show)?.failures, [Code::Panicked; 2]);
    assert_eq!(line.ask(Order::Show)?, before);

    stage.crash_owner(&puppet)?;
    assert_eq!(line.ask(Order::Show)?, before);
    line.ask(Order::Shout(5))?;
    assert_eq!(line.push::<Noise>()?.text, "xxxxx", "a failed turn's broadcast was sent");
    crowd.finish().map(drop)
}

#[test]
fn unknown_malformed_oversized_and_forged_messages_get_clear_errors() -> Result<()> {
    let stage = Stage::start(Plan { tls: false, ..plan(3, &[]) })?;
    let crowd = Crowd::start(&stage)?;
    let line = stage.player("ann", &Puppet::at("picky"))?;

    assert_eq!(line.refusal(Unheard {})?.code, Code::Unknown);
    assert_eq!(line.refusal(Garbled(0.5))?.code, Code::Malformed);
    assert_eq!(line.refusal(ChoreDone { id: "forged".into() })?.code, Code::Denied);
    assert_eq!(line.ask(Order::Show)?, Puppet::default());

    let mut client = RawClient::resumable(&stage, "mallory", 1)?;
    client.socket.send("{\"type\":".into())?;
    assert_eq!(client.read_to_end().1.code, Code::Malformed);

    let mut client = RawClient::resumable(&stage, "mallory", 2)?;
    // The door may close the connection before all of it is written.
    let _ = client.socket.send("x".repeat(decant_wire::MAX_MESSAGE_BYTES + 1).into());
    assert_eq!(client.read_close(), CloseCode::Size);

    let no_such_kind =
        RawClient::resumable(&stage, "bob", 1)?.subscribe(&"dragon/1".parse()?).unwrap_err();
    assert!(no_such_kind.to_string().contains("no actors of kind"), "{no_such_kind}");
    crowd.finish_undisturbed()
}

#[test]
fn a_backend_may_send_what_a_player_may_not() -> Result<()> {
    let stage = Stage::start(plan(3, &[]))?;
    let audit = || Audit { writer: "nobody".into() };
    assert_eq!(stage.player("ann", &Crowd::ledger(0))?.refusal(audit())?.code, Code::Denied);
    let backend = stage.backend(&Crowd::ledger(0))?;
    stage.displace(&Crowd::ledger(0))?;
    assert_eq!(backend.ask(audit())?, Account::default());
    Ok(())
}

#[test]
fn a_client_that_stops_reading_gets_a_reason_and_no_gap_and_delays_nobody() -> Result<()> {
    const SHOUTS: u64 = 400;
    let stage =
        Stage::start(Plan { tls: false, ..plan(4, &["protocol.retention_bytes=4194304"]) })?;
    let crowd = Crowd::start(&stage)?;
    let puppet = Puppet::at("loud");
    let mut sleeper = RawClient::resumable(&stage, "sleeper", 1)?;
    sleeper.subscribe(puppet.address())?;

    let line = stage.player("ann", &puppet)?;
    for number in 1..=SHOUTS {
        line.ask(Order::Shout(32 << 10))?;
        assert_eq!(line.push::<Noise>()?.number, number);
        if number == 50 {
            stage.displace(&puppet)?;
        }
    }
    assert_eq!(line.ask(Order::Show)?.departures, [("sleeper".into(), Code::TooSlow)]);

    let (frames, why) = sleeper.read_to_end();
    assert_eq!(why.code, Code::TooSlow);
    assert!((1..SHOUTS).contains(&(frames.len() as u64)), "{} frames", frames.len());
    for (number, frame) in (1..).zip(frames) {
        let DoorFrame::Deliver { seq, delivery: Delivery::Push(push), .. } = frame else {
            bail!("{frame:?} came instead of broadcast {number}");
        };
        assert_eq!((seq, typed::decode::<Noise>(&push.body)?.number), (number, number));
    }
    crowd.finish_undisturbed()
}

#[test]
fn two_actors_that_flood_each_other_both_finish() -> Result<()> {
    const WIDTH: u64 = 20_000;
    const ECHOES: u64 = 3;
    let stage = Stage::start(plan(4, &[]))?;
    let crowd = Crowd::start(&stage)?;
    let (left, right) = (Puppet::at("left"), Puppet::at("right"));
    let lines = [stage.player("ann", &left)?, stage.player("bob", &right)?];
    if stage.location(&left)?.node == stage.location(&right)?.node {
        stage.displace(&right)?;
    }

    let flood = |other: &Ref<Puppet>| {
        let flood = Order::Flood { other: other.clone(), width: WIDTH, echoes: ECHOES };
        Order::After(100, flood.into())
    };
    lines[0].ask(flood(&right))?;
    lines[1].ask(flood(&left))?;
    eventually(|| check!(lines[0].ask(Order::Show)?.count > 0, "it hasn't begun"))?;
    stage.displace(&left)?;
    for line in &lines {
        eventually(|| {
            let count = line.ask(Order::Show)?.count;
            check!(count == WIDTH * (ECHOES + 1), "{count} letters ran")
        })?;
    }
    crowd.finish_undisturbed()
}

#[test]
fn an_actor_keeps_what_a_handler_that_is_not_deterministic_made_of_it() -> Result<()> {
    let stage = Stage::start(plan(4, &[]))?;
    let crowd = Crowd::start(&stage)?;
    let counter = Counter::at("sly");
    let line = stage.player("ann", &counter)?;
    let acknowledged = line.ask(Cheat(()))?;

    stage.crash_owner(&counter)?;
    assert_eq!(line.ask(Read(None))?, acknowledged);
    assert_eq!(stage.problems()?, [""; 0]);
    crowd.finish().map(drop)
}
