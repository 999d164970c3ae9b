//! Pins the layouts of what core sends and stores, as `decant-layouts` describes.

use bytes::Bytes;
use decant_layouts::{Layout, compare, path_of, pin};
use decant_wire::Failure;
use serde::Deserialize;

use crate::actor::{self, Attendance, Entry, Receipts, RuntimeState, address_in};
use crate::api::client::{Grant, Recalled};
use crate::api::disk::LOG_FORMAT;
use crate::driver::{PEER_VERSIONS, PeerMessage};
use crate::encoding::{encode, take_stored};
use crate::gateway::Connection;
use crate::ids::{ActorId, NodeId};
use crate::log::{self, INDEX_SEAL, Record};
use crate::object_layout::{Item, Object, ObjectId, Packer, Snapshot, Wake};

#[test]
fn the_log_changes_only_with_its_format() {
    let layout = Layout::of(|layout| {
        Record::deserialize(layout.walker()).unwrap();
        Entry::deserialize(layout.walker()).unwrap();
        RuntimeState::deserialize(layout.walker()).unwrap();
        Receipts::deserialize(layout.walker()).unwrap();
    });
    let advice = "raise LOG_FORMAT and PEER_VERSIONS, and go on reading the old format";
    pin(&format!("log-{LOG_FORMAT}"), &layout, advice);
}

/// Postcard numbers variants and fields by their order, so whatever format 13 had must keep its place.
#[test]
fn the_log_has_only_gained_variants_since_format_13() {
    let [old, new] =
        [13, LOG_FORMAT].map(|it| std::fs::read_to_string(path_of(&format!("log-{it}"))).unwrap());
    // An `Option` has become an enum whose first two variants have the same bytes.
    assert_eq!(
        encode(&[None, Some(300u64)]),
        encode(&[Attendance::Present, Attendance::Away(300)])
    );
    let old = old.replace("Session.away: Option<u64>", "Session.attendance: Attendance");
    let type_of =
        |line: &str| String::from_iter(line.chars().take_while(|it| it.is_alphanumeric()));
    for name in old.lines().map(type_of).filter(|it| !it.is_empty()) {
        let [was, is] =
            [&old, &new].map(|it| Vec::from_iter(it.lines().filter(|it| type_of(it) == name)));
        let added = is.strip_prefix(&was[..]).unwrap_or_else(|| panic!("{name} has changed"));
        assert!(
            added.iter().all(|it| it.starts_with(&format!("{name}::"))),
            "{name} has a new field"
        );
    }
}

#[test]
fn every_variant_of_format_8_is_read_as_it_was_written_and_converts() {
    let layout = Layout::of(|layout| {
        log::format8::Record::deserialize(layout.walker()).unwrap().convert().unwrap();
        actor::format8::Entry::deserialize(layout.walker()).unwrap().convert().unwrap();
        actor::format8::RuntimeState::deserialize(layout.walker()).unwrap().convert().unwrap();
    });
    compare("log-8", &layout, "copy the old form of that type into a format8.rs");
}

#[test]
fn entries_of_both_formats_may_follow_each_other() {
    let bytes = [&[3, 7][..], &encode(&Entry::Aged(8)), &[3, 9]].concat();
    let rest = &mut &bytes[..];
    for expected in 7..=9 {
        assert!(matches!(take_stored(rest), Ok(Entry::Aged(ms)) if ms == expected));
    }
    assert!(rest.is_empty());
}

#[test]
fn an_address_is_found_at_the_start_of_a_runtime_state_of_either_format() {
    Layout::of(|layout| {
        let runtime = encode(&RuntimeState::deserialize(layout.walker()).unwrap());
        assert_eq!(address_in(&runtime).unwrap().to_string(), "an/address");
    });
    assert_eq!(address_in(b"\x03a/1").unwrap().to_string(), "a/1");
}

/// Objects are packed by hand, so this pins the bytes and keys of an example.
#[test]
fn objects_change_only_with_the_format() {
    let index = ObjectId { written: 1_800_000_000, writer: NodeId(0xab), checkpoint: 7, part: 0 };
    let mut packer = Packer::after(index);
    let snapshot = Snapshot { runtime: "runtime".into(), state: "state".into() };
    let bytes = snapshot.encode(Bytes::from("entries").into());
    let place = packer.add(Item { actor: ActorId(1), kept: None, bytes, wake: Wake::Now });
    let bytes = Bytes::from("more").into();
    let place = packer.add(Item { actor: ActorId(1), kept: Some(place), bytes, wake: Wake::Now });
    let mut records = Object::new(index);
    records.seal(INDEX_SEAL, &encode(&Record::Stored(ActorId(1), place)).into());

    let objects = packer.objects.into_iter().chain([records]).map(|object| {
        let keys = Vec::from_iter(object.id.keys()).join(" ");
        let bytes = object.into_parts().concat().into_iter().map(|byte| format!("{byte:02x}"));
        format!("{keys}: {}\n", String::from_iter(bytes))
    });
    let advice = "raise LOG_FORMAT, and go on reading the old objects";
    pin(&format!("objects-{LOG_FORMAT}"), &String::from_iter(objects), advice);
}

#[test]
fn what_peers_say_changes_only_with_their_version() {
    let layout = Layout::of(|layout| {
        PeerMessage::deserialize(layout.walker()).unwrap();
        Connection::deserialize(layout.walker()).unwrap();
        // A connection has these as bytes, in its overflow.
        _ = <(Result<Grant, Failure>, Recalled)>::deserialize(layout.walker()).unwrap();
    });
    pin(&format!("peers-{}", PEER_VERSIONS.1), &layout, "raise PEER_VERSIONS");
}
