//! When channels attach again.

use std::time::Duration;

use super::*;
use crate::gateway::channel::Stage;
use crate::gateway::download::Download;
use crate::mail::views::{Version, ViewNews};
use crate::peer::Round;

const SPAN: Duration = Duration::from_millis(400);

/// Its four channels have joined, and wait for nothing.
fn idle() -> Cramped {
    let mut it = Cramped::with(Config::default(), false, false);
    (1..=4).for_each(|number| it.join(number, "room/1"));
    for state in it.gateway.connections.get_mut(&Cramped::ID).unwrap().channels.values_mut() {
        state.stage = Stage::Bound(Binding(1));
        state.download.note_attached(false);
    }
    it.frames();
    it
}

fn attaches_after(it: &mut Cramped, ms: u64) -> usize {
    it.cx.now.instant = it.cx.after(Duration::from_millis(ms));
    it.gateway.begin_pass(&mut it.cx);
    let is_attach = |action: &Action| {
        let Action::Send { message, .. } = action else { return false };
        let Traffic::ToActor(envelope) = &message.0 else { return false };
        matches!(envelope.mail, Mail::Session(.., SessionMail::Attach { .. }))
    };
    std::iter::from_fn(|| it.cx.poll_action()).filter(is_attach).count()
}

#[test]
fn a_channel_that_waits_attaches_at_once_and_the_idle_ones_in_turn_if_their_digest_is_lost() {
    let it = &mut idle();
    it.tell(3);
    it.gateway.reroute_within(&mut it.cx, Range::ALL, SPAN);
    assert_eq!([0, 4100, 100, 200, 400].map(|ms| attaches_after(it, ms)), [1, 0, 1, 2, 0]);
}

#[test]
fn the_channels_of_a_socket_that_has_moved_attach_at_once() {
    let it = &mut idle();
    let exported = it.gateway.export(&it.cx, Cramped::ID).unwrap();
    it.gateway.import(&mut it.cx, Cramped::ID, &exported);
    let channels = &mut it.gateway.connections.get_mut(&Cramped::ID).unwrap().channels;
    channels.values_mut().for_each(|state| state.download.note_attached(false));
    it.frames();
    it.gateway.reroute_within(&mut it.cx, Range::ALL, SPAN);
    assert_eq!(attaches_after(it, 0), 4);
}

#[test]
fn an_announcement_makes_the_idle_channels_to_its_sender_attach() {
    let it = &mut idle();
    it.gateway.reroute_within(&mut it.cx, Range::ALL, SPAN);
    let owner = it.cx.routes.owners().next().unwrap().0;
    let attaches = [NodeId(owner.0 + 1), owner].map(|sender| {
        it.gateway.answer_behind_attaches(&mut it.cx, sender, 1);
        attaches_after(it, 0)
    });
    assert_eq!(attaches, [0, 4]);
}

#[test]
fn a_whole_view_that_is_on_its_way_is_not_asked_for_again() {
    let it = &mut idle();
    for _ in 0..100 {
        it.handle(ClientEvent::Frame(ClientFrame::Watch { channel: Channel(1), version: 0 }));
    }
    assert_eq!(attaches_after(it, 0), 1);
}

#[test]
fn a_view_that_is_behind_again_leaves_the_next_room_to_the_deliveries() {
    let (it, channel) = (&mut idle(), Channel(1));
    it.handle(ClientEvent::Frame(ClientFrame::Watch { channel, version: 0 }));
    let session = it.connection().session.with_channel(channel);
    // The first change fills the connection's room, and the second finds none.
    for (base, bytes) in [(0, it.cx.config.tuning.credit.unwritten_bytes.1), (1, 1)] {
        let (base, version, body) = (Version(base), Version(base + 1), vec![0; bytes].into());
        let news = News::View(ViewNews::Change { base, version, is_whole: true, body });
        let to = vec![Receipt::of_refusal(session, Binding(1), 0)];
        it.gateway.handle_dispatch(&mut it.cx, Dispatch { to, news });
    }
    let channels = &mut it.gateway.connections.get_mut(&Cramped::ID).unwrap().channels;
    channels.get_mut(&channel).unwrap().download = Download::Behind { price: 1 };
    it.handle(ClientEvent::Frame(ClientFrame::Seen { channel, version: 1 }));
    it.handle(ClientEvent::Written);
    let download = it.connection().channels[&channel].download;
    assert!(matches!(download, Download::Attaching { reserved: 1.., .. }), "{download:?}");
}

#[test]
fn the_answer_to_a_digest_spares_only_the_channels_that_match() {
    let it = &mut idle();
    it.gateway.reroute_within(&mut it.cx, Range::ALL, SPAN);
    it.gateway.spare_attaches(Round(ConnectionId::PARTITIONS as u64), &[1]);
    assert_eq!([100, 100, 5000].map(|ms| attaches_after(it, ms)), [0, 1, 0]);
}

#[test]
fn a_refresh_whose_digest_gets_no_answer_attaches() {
    let it = &mut idle();
    let attaches = (0..45).map(|_| {
        it.gateway.refresh(&mut it.cx);
        attaches_after(it, 1000)
    });
    assert_eq!(attaches.sum::<usize>(), 4);
}
