//! Pins the layouts of what core sends and stores, as `decant-layouts` describes.

use bytes::Bytes;
use decant_layouts::{
    Gates, Layout, check, check_text, compare, first_changed, path_of, require_young,
};
use decant_wire::Failure;
use serde::{Deserialize, Serialize};

use crate::actor::{self, Attendance, Entry, Receipts, RuntimeState, address_in};
use crate::api::client::{Grant, Recalled};
use crate::api::trust::Pass;
use crate::driver::PeerMessage;
use crate::encoding::{Stored, decode_from_peer, encode, encode_for_peers, take, take_stored};
use crate::gateway::Connection;
use crate::ids::{ActorId, NodeId};
use crate::log::{self, INDEX_SEAL, Record};
use crate::object_layout::{Item, Object, ObjectId, Packer, Snapshot};
use crate::version::{Gate, Since, Version};

const STORED: std::ops::RangeInclusive<u32> = Version::FIRST.0..=Version::NEWEST.0;

fn walk_the_log(layout: &mut Layout) {
    Version(layout.version).lay_out(|| {
        Record::deserialize(layout.walker()).unwrap();
        Entry::deserialize(layout.walker()).unwrap();
        RuntimeState::deserialize(layout.walker()).unwrap();
        Receipts::deserialize(layout.walker()).unwrap();
    });
}

#[test]
fn the_log_changes_only_with_its_format() {
    check("log", STORED, walk_the_log);
}

/// Postcard numbers variants and fields by their order, so whatever format 13 had must keep its place.
#[test]
fn the_log_has_only_gained_variants_since_format_13() {
    let old = std::fs::read_to_string(path_of("log-13")).unwrap();
    let (new, _) = Layout::as_of(Version::FIRST.0, walk_the_log);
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
    let (layout, _) = Layout::as_of(Version::FIRST.0, |layout| {
        Version::FIRST.lay_out(|| {
            log::format8::Record::deserialize(layout.walker()).unwrap().convert().unwrap();
            actor::format8::Entry::deserialize(layout.walker()).unwrap().convert().unwrap();
            actor::format8::RuntimeState::deserialize(layout.walker()).unwrap().convert().unwrap();
        });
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
    let place = packer.add(Item::new(ActorId(1), None, bytes));
    let bytes = Bytes::from("more").into();
    let place = packer.add(Item::new(ActorId(1), Some(place), bytes));
    let mut records = Object::new(index);
    records.seal(INDEX_SEAL, &encode(&Record::Stored(ActorId(1), place)).into());

    let objects = packer.objects.into_iter().chain([records]).map(|object| {
        let keys = Vec::from_iter(object.id.keys()).join(" ");
        let bytes = object.into_parts().concat().into_iter().map(|byte| format!("{byte:02x}"));
        format!("{keys}: {}\n", String::from_iter(bytes))
    });
    let objects = String::from_iter(objects);
    check_text("objects", STORED, |_| objects.clone());
}

#[test]
fn what_peers_say_changes_only_with_their_version() {
    let gates = check("peers", Version::OF_PEERS, |layout| {
        Version(layout.version).lay_out(|| {
            PeerMessage::deserialize(layout.walker()).unwrap();
            Connection::deserialize(layout.walker()).unwrap();
            // A connection has these as bytes, in its overflow.
            _ = <(Result<Grant, Failure>, Recalled)>::deserialize(layout.walker()).unwrap();
            Pass::deserialize(layout.walker()).unwrap();
        });
    });
    // What is stored may never be written anew, so its gates stay.
    let (_, stored) = Layout::as_of(Version::NEWEST.0, walk_the_log);
    require_young(&(&gates - &stored), Version::OLDEST.0);
}

const NEXT: u32 = Version::NEWEST.0;

/// One message, as several releases might have it.
macro_rules! sample {
    ($release:ident: $($fields:ident: $type:ty,)* | $($variants:tt)*) => {
        #[allow(dead_code, reason = "a layout's walk builds them")]
        mod $release {
            use crate::formats::*;

            #[derive(Debug, PartialEq, Serialize, Deserialize)]
            pub(super) struct Report {
                pub(super) first: u32,
                $(pub(super) $fields: $type,)*
                pub(super) last: u32,
            }

            #[derive(Debug, PartialEq, Serialize, Deserialize)]
            pub(super) enum Message {
                Reports(Vec<Report>),
                $($variants)*
            }

            pub(super) fn layout(version: u32) -> (String, Gates) {
                Layout::as_of(version, |it| _ = Version(version).lay_out(|| Message::deserialize(it.walker())))
            }
        }
    };
}

sample!(old: | Ping);
sample!(gated: more: Since<NEXT, String>, | Ping, Pong(Gate<NEXT>), Echo(Gate<NEXT>, u32));
sample!(opened: more: Option<String>, | Ping, Pong, Echo(u32));
sample!(misplaced: | Pong(Gate<NEXT>), Ping);

fn reports(active: Version) -> gated::Message {
    let report = |more| gated::Report { first: 1, more, last: 2 };
    gated::Message::Reports(vec![
        report(Since::default()),
        report(Since::new(active, "new".into())),
    ])
}

fn for_peers(value: &impl Serialize) -> Vec<u8> {
    let mut out = Vec::new();
    encode_for_peers(&mut out, Version::OLDEST, value);
    out
}

#[test]
fn until_its_version_is_active_a_new_field_changes_no_byte() {
    let report = || old::Report { first: 1, last: 2 };
    let (old, new) = (old::Message::Reports(vec![report(), report()]), reports(Version::OLDEST));
    assert_eq!((encode(&old), for_peers(&old)), (encode(&new), for_peers(&new)));
    assert_eq!(decode_from_peer(&for_peers(&old)).as_ref(), Ok(&new));
    assert_eq!(take(&mut &encode(&old)[..]), Ok(new));
    assert!(Version::OLDEST.gate::<NEXT>().is_none());
}

#[test]
fn a_new_field_is_never_dropped_and_values_of_both_layouts_may_follow_each_other() {
    let values = [Version::NEWEST, Version::OLDEST, Version::NEWEST].map(reports);
    let stored = values.each_ref().map(encode).concat();
    let rest = &mut &stored[..];
    for value in values {
        assert_eq!(decode_from_peer(&for_peers(&value)).as_ref(), Ok(&value));
        assert_eq!(take(rest), Ok(value));
    }
    // A later release has removed the gates.
    let later = decode_from_peer(&for_peers(&reports(Version::NEWEST)));
    assert!(
        matches!(later, Ok(opened::Message::Reports(it)) if it[1].more.as_deref() == Some("new"))
    );
}

/// Format 8's runtime state is converted so.
impl Stored<'_> for gated::Report {
    const MARK: &'static [u8] = b"9";

    fn take_marked(bytes: &mut &[u8]) -> postcard::Result<Self> {
        postcard::from_bytes(bytes)
    }

    fn take_format_8(bytes: &mut &[u8]) -> postcard::Result<Self> {
        Self::take_marked(bytes)
    }
}

#[test]
fn a_value_of_format_8_is_read_without_the_fields_of_later_versions() {
    let read = take_stored(&mut &encode(&old::Report { first: 1, last: 2 })[..]);
    assert_eq!(read, Ok(gated::Report { first: 1, more: Since::default(), last: 2 }));
}

#[test]
fn a_layout_that_this_build_lacks_is_refused() {
    let read = |version: u32| decode_from_peer::<u8>(&[version as u8, 7]);
    assert_eq!([Version::OLDEST.0, NEXT].map(read), [Ok(7), Ok(7)]);
    for version in [Version::OF_PEERS.start() - 1, Version::FIRST.0 - 1, NEXT + 1] {
        assert!(read(version).unwrap_err().contains(&format!("of version {version}")));
    }
    assert!(take::<u8>(&mut &[0x80, 0, NEXT as u8 + 1, 7][..]).is_err());
}

#[test]
fn only_gated_changes_keep_the_layout_of_the_version_before() {
    let (before, _) = old::layout(NEXT - 1);
    assert_eq!(first_changed(&before, &gated::layout(NEXT - 1).0), None);
    assert!(first_changed(&before, &opened::layout(NEXT - 1).0).is_some());
    assert!(first_changed(&before, &misplaced::layout(NEXT - 1).0).is_some());
    assert_eq!(gated::layout(NEXT).0, opened::layout(NEXT).0);
}

#[test]
#[should_panic = "older than one release"]
fn a_gate_of_the_wire_lasts_for_one_more_release() {
    let (_, gates) = gated::layout(NEXT);
    assert_eq!(gates.len(), 2);
    assert!(std::panic::catch_unwind(|| require_young(&gates, NEXT)).is_ok());
    require_young(&gates, NEXT + 1);
}
