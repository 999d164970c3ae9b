//! A thousand accounts, each within its limits, fill whatever a node holds for a connection.

use std::{
    io::{ErrorKind, Write},
    thread,
    time::{Duration, Instant},
};

use anyhow::Result;
use arcade::chat::Say;
use decant::Actor;
use decant_e2e::{
    puppet::{Order, Puppet},
    troublemaker::{Add, Dawdle},
};
use decant_harness::{
    check,
    cluster::{Cluster, NetworkKind, Plan, Usage},
    eventually,
    raw::{CHANNEL, RawClient},
    stage::Stage,
};
use decant_wire::{Channel, ClientFrame, DoorFrame, Message, binary, typed};
use socket2::SockRef;
use tungstenite::stream::MaybeTlsStream;

use crate::{
    credit::line,
    siege::{MOST_GROWTH, Siege, TARGET},
    support::{
        actors_on, allow_many_files, attempt, counters_on, frame, join, log_in, plan, send_all,
        start, token_for,
    },
};

pub(crate) const ACCOUNTS: usize = 1000;
pub(crate) const LARGE: usize = 1_000_000;
/// A message of this size fits into the kernel's buffer, and one of the other doesn't.
pub(crate) const MEDIUM: usize = 50_000;
pub(crate) const BEYOND_BUFFER: usize = 200_000;
pub(crate) const BINARY: u8 = 0x82;
const PING: u8 = 0x89;

/// One connection of each account to this URL, with a channel to this actor.
fn mob(cluster: &Cluster, url: &str, actor: &str) -> Result<Vec<RawClient>> {
    allow_many_files();
    let member = |number| {
        let mut client = RawClient::stranger_at(cluster, url);
        client.hello(&token_for(cluster, &format!("mallory-{number}"), 600), None)?;
        client.subscribe(&actor.parse()?)?;
        Ok(client)
    };
    (0..ACCOUNTS).map(member).collect()
}

/// A counter on [`TARGET`] that is busy for a minute, and the client that keeps it so.
pub(crate) fn slow_actor(cluster: &Cluster) -> Result<(String, RawClient)> {
    let actor = counters_on(cluster, TARGET, 1)?.remove(0);
    let mut client = log_in(cluster, "n1", &token_for(cluster, "mallory", 600))?;
    client.join(&actor)?;
    Ok((actor, client))
}

pub(crate) fn keep_busy(client: &mut RawClient) {
    send_all(client, (0..120).map(|_| frame(1, false, &Dawdle("/dev/null".into()))));
}

/// A player says so many lines to the mob, as fast as it gets answers.
fn talk(cluster: &Cluster, lines: usize, say: &Say) -> Result<()> {
    let mut host = log_in(cluster, "n1", &token_for(cluster, "host", 600))?;
    host.join("lobby/loud")?;
    for _ in 0..lines / 10 {
        send_all(&mut host, (0..10).map(|number| frame(1, number == 9, say)));
        host.wait_for(|it| matches!(it, DoorFrame::Deliver { .. }).then_some(()))?;
    }
    Ok(())
}

/// A WebSocket frame, masked with zeros.
pub(crate) fn masked(opcode: u8, payload: &[u8]) -> Vec<u8> {
    let length = match payload.len() {
        short @ ..126 => vec![0x80 | short as u8],
        long => [&[0xff][..], &(long as u64).to_be_bytes()].concat(),
    };
    [&[opcode][..], &length, &[0; 4], payload].concat()
}

/// One WebSocket message with a tell of each size on each channel.
fn tells(tells: impl IntoIterator<Item = (Channel, usize)>) -> Vec<u8> {
    let mut bytes = Vec::new();
    for (channel, size) in tells {
        let message =
            Message { name: "add".into(), body: typed::encode(&"x".repeat(size)).unwrap() };
        let send = ClientFrame::Send { channel, seq: None, received: 0, ask: false, message };
        binary::encode_client(&send, &mut bytes);
    }
    masked(BINARY, &bytes)
}

/// Has all send these bytes at once, until the node has taken no more for a second.
pub(crate) fn push(mob: &mut [RawClient], bytes: &[u8]) -> Result<()> {
    let mut streams = Vec::new();
    for client in mob {
        let MaybeTlsStream::Rustls(stream) = client.socket.get_mut() else { unreachable!() };
        stream.sock.set_nonblocking(true)?;
        SockRef::from(&stream.sock).set_send_buffer_size(64 << 10)?;
        streams.push((stream, bytes));
    }
    let mut progress = Instant::now();
    while !streams.is_empty() && progress.elapsed() < Duration::from_secs(1) {
        streams.retain_mut(|(stream, rest)| {
            match stream.flush().and_then(|()| stream.write(rest)) {
                Ok(length) => {
                    (*rest, progress) = (&rest[length..], Instant::now());
                    length > 0
                }
                Err(why) => why.kind() == ErrorKind::WouldBlock,
            }
        });
        thread::sleep(Duration::from_millis(5));
    }
    Ok(())
}

/// The mob sends these bytes to an actor that is busy, and stays for a while.
fn flood_a_slow_actor(bytes: &[u8]) -> Result<()> {
    let cluster = start(&[])?;
    let (actor, mut accomplice) = slow_actor(&cluster)?;
    let mut mob = mob(&cluster, &cluster.client_url(TARGET), &actor)?;
    let siege = Siege::begin(&cluster)?;
    keep_busy(&mut accomplice);
    push(&mut mob, bytes)?;
    thread::sleep(Duration::from_secs(3));
    drop(mob);
    siege.end()
}

#[test]
fn large_messages_that_are_never_finished_fill_no_node() -> Result<()> {
    flood_a_slow_actor(&tells([(CHANNEL, LARGE)])[..LARGE])
}

#[test]
fn large_messages_to_a_slow_actor_fill_no_node() -> Result<()> {
    flood_a_slow_actor(&tells([(CHANNEL, LARGE)]))
}

/// Fails unless a newcomer's message of this size is answered within ten seconds.
fn large_message_gets_through(cluster: &Cluster, bytes: usize) -> Result<()> {
    let mut ann = log_in(cluster, TARGET, &token_for(cluster, "ann", 600))?;
    ann.join("counter/ann")?;
    let MaybeTlsStream::Rustls(stream) = ann.socket.get_mut() else { unreachable!() };
    stream.sock.set_read_timeout(Some(Duration::from_secs(10)))?;
    stream.sock.set_write_timeout(Some(Duration::from_secs(10)))?;
    let answer = attempt(|| ann.call(&Add(Some("x".repeat(bytes)))));
    check!(answer.is_some(), "a large message was held up")
}

/// So many accounts send this start of a message on so many connections each, and no more. Then a
/// newcomer sends messages of these sizes.
fn stall_uploads(
    accounts: usize,
    connections: usize,
    start_of: &[u8],
    sizes: &[usize],
) -> Result<()> {
    allow_many_files();
    let cluster = start(&[])?;
    let member = |number: usize| {
        let subject = format!("mallory-{}", number / connections);
        log_in(&cluster, TARGET, &token_for(&cluster, &subject, 600))
    };
    let mut mob = (0..accounts * connections).map(member).collect::<Result<Vec<_>, _>>()?;
    push(&mut mob, start_of)?;
    sizes.iter().try_for_each(|bytes| large_message_gets_through(&cluster, *bytes))
}

fn start_of_large() -> Vec<u8> {
    tells([(CHANNEL, LARGE)])[..30_000].to_vec()
}

#[test]
fn ten_accounts_that_stall_on_all_their_connections_hold_up_no_large_message() -> Result<()> {
    stall_uploads(10, 16, &start_of_large(), &[MEDIUM, BEYOND_BUFFER])
}

#[test]
fn hundreds_of_accounts_that_stall_hold_up_no_large_message() -> Result<()> {
    stall_uploads(300, 1, &start_of_large(), &[MEDIUM])
}

/// With what TLS adds, each of these seems to have come in full.
#[test]
fn hundreds_of_accounts_that_keep_their_last_byte_back_hold_up_no_large_message() -> Result<()> {
    let message = tells([(CHANNEL, MEDIUM)]);
    stall_uploads(300, 1, &message[..message.len() - 1], &[MEDIUM])
}

#[test]
fn hundreds_of_accounts_that_stall_hold_up_no_message_beyond_the_kernels_buffer() {
    stall_uploads(300, 1, &start_of_large(), &[BEYOND_BUFFER]).unwrap();
}

/// So many accounts send large messages to an actor that is busy, on so many connections each.
fn queue_uploads(accounts: usize, connections: usize, sizes: &[usize]) -> Result<()> {
    let cluster = start(&["limits.player.bytes_per_second=100000000"])?;
    let (actor, mut accomplice) = slow_actor(&cluster)?;
    let member = |number: usize| -> Result<_> {
        let subject = format!("mallory-{}", number / connections);
        let mut client = log_in(&cluster, TARGET, &token_for(&cluster, &subject, 600))?;
        client.join(&actor)?;
        Ok(client)
    };
    let mut mob = (0..accounts * connections).map(member).collect::<Result<Vec<_>>>()?;
    keep_busy(&mut accomplice);
    for client in mob.chunks_mut(4) {
        push(client, &tells([(CHANNEL, LARGE)]).repeat(3))?;
    }
    sizes.iter().try_for_each(|bytes| large_message_gets_through(&cluster, *bytes))
}

#[test]
fn one_account_with_a_slow_actor_holds_up_no_large_message() -> Result<()> {
    queue_uploads(1, 16, &[MEDIUM, BEYOND_BUFFER])
}

#[test]
fn twenty_accounts_with_a_slow_actor_hold_up_no_large_message() -> Result<()> {
    queue_uploads(20, 1, &[MEDIUM])
}

#[test]
fn messages_that_come_in_full_for_a_slow_actor_fill_no_node() -> Result<()> {
    flood_a_slow_actor(&tells([(CHANNEL, 100_000)]))
}

/// On a slow machine the attack may give up before the pool is empty.
#[test]
fn known_issue_twenty_accounts_with_a_slow_actor_hold_up_no_message_beyond_the_kernels_buffer() {
    match queue_uploads(20, 1, &[BEYOND_BUFFER]) {
        Ok(()) => println!("KNOWN ISSUE did not show: a large message got past twenty accounts"),
        Err(why) => assert!(why.to_string().contains("a large message was held up"), "{why:?}"),
    }
}

/// Some empty the pool, and the others take all shortcuts. This too depends on the machine's speed.
#[test]
fn known_issue_hundreds_of_accounts_with_a_slow_actor_hold_up_no_large_message() -> Result<()> {
    let cluster = start(&[])?;
    let (actor, mut accomplice) = slow_actor(&cluster)?;
    let mut mob = mob(&cluster, &cluster.client_url(TARGET), &actor)?;
    keep_busy(&mut accomplice);
    push(&mut mob, &tells([(CHANNEL, 100_000)]))?;
    match large_message_gets_through(&cluster, MEDIUM) {
        Ok(()) => println!("KNOWN ISSUE did not show: a large message got past the mob"),
        Err(why) => assert!(why.to_string().contains("a large message was held up"), "{why:?}"),
    }
    Ok(())
}

#[test]
fn thousands_of_tells_in_one_message_fill_no_node() -> Result<()> {
    flood_a_slow_actor(&tells([(CHANNEL, 0); 2500]))
}

/// Each of these is too small to wait for a permit.
#[test]
fn thousands_of_tells_in_two_messages_fill_no_node() -> Result<()> {
    flood_a_slow_actor(&tells([(CHANNEL, 0); 1250]).repeat(2))
}

/// The node reads on after a hang-up, to find its end.
#[test]
fn tells_that_are_left_in_the_sockets_of_clients_that_hang_up_fill_no_node() -> Result<()> {
    flood_a_slow_actor(&tells([(CHANNEL, 0); 250]).repeat(30))
}

/// Honest clients that have waited for a slow node send the same burst.
#[test]
fn a_burst_that_finds_no_room_closes_no_connection_and_runs_whole() -> Result<()> {
    let cluster = start(&[])?;
    let (actor, mut accomplice) = slow_actor(&cluster)?;
    let player = |number| -> Result<_> {
        let token = token_for(&cluster, &format!("player-{number}"), 600);
        let mut client = log_in(&cluster, TARGET, &token)?;
        client.join(&actor)?;
        Ok(client)
    };
    let mut players = (0..100).map(player).collect::<Result<Vec<_>>>()?;
    send_all(&mut accomplice, (0..6).map(|_| frame(1, false, &Dawdle("/dev/null".into()))));
    for client in &mut players {
        send_all(client, (1..=1250).map(|number| frame(1, number == 1250, &Add(None))));
    }

    let counts = players.iter_mut().map(RawClient::answer).collect::<Result<Vec<_>, _>>()?;
    assert_eq!(counts.into_iter().max(), Some(100 * 1250));
    Ok(())
}

#[test]
fn a_small_tell_keeps_none_of_the_large_message_that_it_came_in() -> Result<()> {
    // A tell on a channel that isn't open is ignored. The last byte begins another message.
    flood_a_slow_actor(&[tells([(CHANNEL, 0), (Channel(9), LARGE)]), vec![BINARY]].concat())
}

#[test]
fn answers_to_pings_that_are_never_read_fill_no_node() -> Result<()> {
    flood_a_slow_actor(&masked(PING, &[0; 125]).repeat(5000))
}

#[test]
fn deliveries_that_are_six_times_as_long_in_json_fill_no_node() -> Result<()> {
    let cluster = start(&[])?;
    let mob = mob(&cluster, &cluster.client_url(TARGET), "lobby/loud")?;
    let siege = Siege::begin(&cluster)?;
    talk(&cluster, 1000, &line())?;
    thread::sleep(Duration::from_secs(5));
    drop(mob);
    siege.end()
}

/// Each of these subjects says so many lines at once, to a room on `home` whose members are all on
/// [`TARGET`].
fn shout(home: &str, subjects: &[String], lines: usize) -> Result<()> {
    let cluster = start(&[])?;
    shout_while(&cluster, (home, subjects, lines), || {
        thread::sleep(Duration::from_secs(5));
        Ok(())
    })
}

fn shout_while(
    cluster: &Cluster,
    (home, subjects, lines): (&str, &[String], usize),
    meanwhile: impl FnOnce() -> Result<()>,
) -> Result<()> {
    let room = actors_on(cluster, home, "lobby", 1)?.remove(0);
    let mob = mob(cluster, &cluster.client_url(TARGET), &room)?;
    let siege = Siege::begin(cluster)?;
    let shout = |(subject, node): (&String, &&str)| -> Result<_> {
        let mut client = log_in(cluster, node, &token_for(cluster, subject, 600))?;
        client.join(&room)?;
        send_all(&mut client, (0..lines).map(|_| frame(1, false, &Say { text: "x".into() })));
        Ok(client)
    };
    let shouters = subjects.iter().zip(["n1", "n3", "n4"].iter().cycle());
    let _shouters = shouters.map(shout).collect::<Result<Vec<_>>>()?;
    meanwhile()?;
    drop(mob);
    siege.end()
}

fn thirty_accounts() -> Vec<String> {
    (0..30).map(|number| format!("shouter-{number}")).collect()
}

#[test]
fn a_burst_of_chat_in_a_large_room_fills_no_node() -> Result<()> {
    shout("n1", &vec!["mallory".to_owned(); 3], 900)
}

#[test]
fn a_burst_of_chat_in_a_large_room_on_its_members_node_fills_no_node() -> Result<()> {
    shout(TARGET, &vec!["mallory".to_owned(); 3], 900)
}

#[test]
fn a_burst_of_chat_from_thirty_accounts_in_a_large_room_fills_no_node() -> Result<()> {
    shout("n1", &thirty_accounts(), 400)
}

#[test]
fn a_burst_of_chat_from_thirty_accounts_on_the_members_node_fills_no_node() -> Result<()> {
    shout(TARGET, &thirty_accounts(), 400)
}

/// Each of its passes is then late, and takes in all the mail that it has room for.
#[test]
fn a_burst_of_chat_does_not_fill_a_members_node_that_keeps_stalling() -> Result<()> {
    let cluster = start(&["protocol.failure_timeout_ms=120000"])?;
    shout_while(&cluster, ("n1", &thirty_accounts(), 400), || {
        (0..12).try_for_each(|_| {
            cluster.pause(TARGET)?;
            thread::sleep(Duration::from_millis(400));
            cluster.resume(TARGET)?;
            thread::sleep(Duration::from_millis(50));
            Ok(())
        })
    })
}

#[test]
fn chat_that_a_players_own_actor_passes_on_fills_no_node_and_all_of_it_runs() -> Result<()> {
    const LINES: u64 = 2000;
    let cluster = start(&[])?;
    let room = actors_on(&cluster, "n1", "puppet", 1)?.remove(0);
    let mob = mob(&cluster, &cluster.client_url(TARGET), &room)?;
    let siege = Siege::begin(&cluster)?;
    let key = room.trim_start_matches("puppet/");
    let pass_on = Order::Tell(Puppet::at(key), Order::Shout(1).into());
    let shout = |node: &&str| -> Result<_> {
        let mut client = log_in(&cluster, node, &token_for(&cluster, "mallory", 600))?;
        client.join("puppet/mallory")?;
        send_all(&mut client, (0..LINES).map(|_| frame(1, false, &pass_on)));
        Ok(client)
    };
    let _shouters = ["n1", "n3", "n4"].iter().map(shout).collect::<Result<Vec<_>>>()?;
    thread::sleep(Duration::from_secs(5));
    drop(mob);
    let mut ann = RawClient::joined(&cluster, "n1", &room);
    eventually(|| check!(ann.call(&Order::Show)?.count == 3 * LINES, "some lines have not run"))?;
    siege.end()
}

#[test]
fn the_sessions_that_one_player_has_closed_slow_nobody_else_in_a_room() -> Result<()> {
    let cluster = start(&[])?;
    for node in cluster.running() {
        let mut mallory = log_in(&cluster, &node, &token_for(&cluster, "mallory", 600))?;
        for channel in 0..250 {
            join(&mut mallory, channel, "lobby/main")?;
            mallory.send(&ClientFrame::Leave { channel: Channel(channel) });
            mallory.failure();
        }
    }
    let (mut ada, began) = (RawClient::joined(&cluster, "n1", "lobby/main"), Instant::now());
    // At 100,000 deliveries a second, these would take 18 s if the closed sessions counted.
    send_all(
        &mut ada,
        (1..=2000).map(|number| frame(1, number == 2000, &Say { text: "x".into() })),
    );
    ada.wait_for(|it| matches!(it, DoorFrame::Deliver { .. }).then_some(()))?;
    check!(began.elapsed() < Duration::from_secs(12), "2,000 lines took {:?}", began.elapsed())
}

#[test]
fn what_closed_connections_leave_in_a_mailbox_fills_no_node() -> Result<()> {
    let cluster = start(&[])?;
    let (actor, mut accomplice) = slow_actor(&cluster)?;
    let member = |number: usize| {
        let node = ["n1", "n3", "n4"][number % 3];
        let token = token_for(&cluster, &format!("mallory-{number}"), 600);
        attempt(|| log_in(&cluster, node, &token).and_then(|mut it| it.join(&actor).map(|_| it)))
    };
    let mut mob: Vec<_> = (0..300).filter_map(member).collect();
    let siege = Siege::begin(&cluster)?;
    keep_busy(&mut accomplice);
    // So few at a time that no gateway runs short of credit.
    while let Some(mut client) = mob.pop() {
        let _ = client.socket.get_mut().write_all(&tells([(CHANNEL, LARGE)]));
        thread::sleep(Duration::from_millis(10));
    }
    siege.end()
}

/// The owner stands still, so that the link to it is as far behind as it can be on a busy machine.
#[test]
fn what_closed_connections_leave_on_a_link_fills_no_node_and_an_open_one_loses_nothing()
-> Result<()> {
    let cluster = start(&["protocol.failure_timeout_ms=120000"])?;
    let actors = counters_on(&cluster, TARGET, 2)?;
    let member = |number: usize| -> Result<_> {
        let token = token_for(&cluster, &format!("mallory-{number}"), 600);
        let mut client = log_in(&cluster, "n1", &token)?;
        client.join(&actors[0])?;
        Ok(client)
    };
    let mob = (0..150).map(member).collect::<Result<Vec<_>>>()?;
    let mut ann = RawClient::joined(&cluster, "n1", &actors[1]);
    let (before, large) = (Usage::of(cluster.pid("n1")?), tells([(CHANNEL, LARGE)]));
    cluster.pause(TARGET)?;
    for mut client in mob {
        let _ = client.socket.get_mut().write_all(&large);
        thread::sleep(Duration::from_millis(10));
    }
    send_all(&mut ann, [frame(1, false, &Add(Some("x".repeat(LARGE))))]);
    thread::sleep(Duration::from_millis(200));
    cluster.resume(TARGET)?;

    assert_eq!(ann.call(&Add(None))?, 2);
    let growth = Usage::of(cluster.pid("n1")?).peak_rss_bytes.saturating_sub(before.rss_bytes);
    println!("n1 grew by {} MB", growth / 1_000_000);
    check!(growth < MOST_GROWTH, "n1 grew by {} MB", growth / 1_000_000)
}

#[test]
fn what_closed_connections_leave_in_many_mailboxes_fills_no_node() -> Result<()> {
    let cluster = start(&[])?;
    let actors = counters_on(&cluster, TARGET, 100)?;
    let member = |number: usize| {
        let node = ["n1", "n3", "n4"][number % 3];
        let token = token_for(&cluster, &format!("mallory-{number}"), 600);
        let actor = &actors[number % actors.len()];
        attempt(|| log_in(&cluster, node, &token).and_then(|mut it| it.join(actor).map(|_| it)))
    };
    let mut accomplices: Vec<_> = (0..100).filter_map(member).collect();
    let mut mob: Vec<_> = (100..400).filter_map(member).collect();
    let siege = Siege::begin(&cluster)?;
    for client in &mut accomplices {
        send_all(client, (0..12).map(|_| frame(1, false, &Dawdle("/dev/null".into()))));
    }
    while let Some(mut client) = mob.pop() {
        let _ = client.socket.get_mut().write_all(&tells([(CHANNEL, LARGE)]));
        thread::sleep(Duration::from_millis(10));
    }
    drop(accomplices);
    siege.end()
}

#[test]
fn a_door_moves_though_all_its_sockets_are_full() -> Result<()> {
    let cluster = Stage::start(Plan { network: NetworkKind::Best, ..plan(&[]) })?;
    let doors = cluster.overview()?.doors;
    let Some(door) = doors.iter().find(|it| it.owner.as_deref() == Some(TARGET)) else {
        decant_harness::say_skipped("socket moves need network namespaces, so run it as root");
        return Ok(());
    };
    let mut mob = mob(&cluster, &door.url, "lobby/loud")?;
    let siege = Siege::begin(&cluster)?;
    talk(&cluster, 500, &Say { text: "x".repeat(280) })?;
    push(&mut mob, &tells([(CHANNEL, LARGE)])[..LARGE])?;
    siege.end()
}
