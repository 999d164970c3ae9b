//! A delivery in pieces is judged as strictly as a whole one.

use decant_wire::{Channel, Delivery, DoorFrame, binary};

use crate::check::{Check, Check::*, Findings, Frames};

fn whole(seq: u64) -> Vec<DoorFrame> {
    let delivery = Delivery::Answer { to: seq, body: vec![0; 100].into() };
    vec![DoorFrame::Deliver { channel: Channel(1), seq, ack: 0, delivery }]
}

fn pieces(seq: u64) -> Vec<DoorFrame> {
    let mut bytes = Vec::new();
    binary::encode_door(&whole(seq)[0], &mut bytes);
    let piece = |bytes: &[u8], last| DoorFrame::Piece { last, bytes: bytes.to_vec().into() };
    vec![piece(&bytes[..40], false), piece(&bytes[40..80], false), piece(&bytes[80..], true)]
}

fn errors(frames: &[&[DoorFrame]]) -> Vec<(Check, u64)> {
    let (mut checker, mut findings) = (Frames::default(), Findings::default());
    frames.concat().iter().for_each(|frame| checker.check(frame, &mut findings));
    findings.errors.into_iter().filter(|(_, count)| *count > 0).collect()
}

#[test]
fn deliveries_in_order_pass_whether_whole_or_in_pieces() {
    assert_eq!(errors(&[&whole(1), &pieces(2), &pieces(3), &whole(4)]), []);
}

#[test]
fn a_gap_or_a_repeat_shows_among_pieces() {
    assert_eq!(errors(&[&pieces(1), &pieces(3)]), [(Lost, 1)]);
    assert_eq!(errors(&[&whole(1), &pieces(1)]), [(Duplicated, 1)]);
}

#[test]
fn a_missing_a_repeated_or_an_interrupted_piece_shows() {
    let cut = pieces(1);
    assert_eq!(errors(&[&cut[..1], &cut[2..]]), [(Lost, 1)]);
    assert_eq!(errors(&[&cut[..2], &cut[1..]]), [(Lost, 1)]);
    assert_eq!(errors(&[&cut[..1], &[DoorFrame::Alive], &cut[1..]]), [(Reordered, 1)]);
}
