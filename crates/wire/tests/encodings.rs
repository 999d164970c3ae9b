//! Both encodings against the shared conformance frames, and against bad input.

use bytes::Bytes;
use decant_wire::{
    Channel, ClientFrame, DecodeError, Delivery, DoorFrame, MAX_DEPTH, Message, binary, json, typed,
};
use serde_json::{Value, json};

/// The bytes and the JSON of each case in one list of `frames.json`.
fn cases(list: &str) -> Vec<(Bytes, Value)> {
    let file = parse(include_str!("../../../clients/conformance/frames.json"));
    let bytes = |case: &Value| hex::decode(case["hex"].as_str().unwrap().replace(' ', "")).unwrap();
    let cases = file[list].as_array().unwrap();
    cases.iter().map(|case| (bytes(case).into(), case["frame"].clone())).collect()
}

fn parse(text: &str) -> Value {
    serde_json::from_str(text).unwrap()
}

fn written<F>(encode: fn(&F, &mut Vec<u8>), frame: &F) -> Bytes {
    let mut out = Vec::new();
    encode(frame, &mut out);
    out.into()
}

#[test]
fn client_frames_match_the_conformance_data() {
    for (bytes, object) in cases("client") {
        let frame = json::decode_client(&object.to_string()).unwrap();
        assert_eq!(written(binary::encode_client, &frame), bytes, "{object}");
        assert_eq!(binary::decode_client(&mut bytes.clone()).unwrap(), frame);
        assert_eq!(parse(&json::encode_client(&frame)), object);
    }
}

#[test]
fn door_frames_match_the_conformance_data() {
    for (bytes, object) in cases("door") {
        let frame = json::decode_door(&object.to_string()).unwrap();
        assert_eq!(written(binary::encode_door, &frame), bytes, "{object}");
        assert_eq!(binary::decode_door(&mut bytes.clone()).unwrap(), frame);
        assert_eq!(parse(&json::encode_door(&frame)), object);
    }
    for (mut bytes, _) in cases("malformed_door") {
        assert!(binary::decode_door(&mut bytes).is_err());
    }
}

#[test]
fn one_message_carries_several_frames_but_never_part_of_one() {
    let cases = cases("client");
    let mut message: Bytes = cases.iter().flat_map(|(bytes, _)| bytes.to_vec()).collect();
    for (bytes, object) in cases {
        let frame = binary::decode_client(&mut message).unwrap();
        assert_eq!(parse(&json::encode_client(&frame)), object);
        for length in 0..bytes.len() {
            let cut = binary::decode_client(&mut bytes.slice(..length));
            assert!(matches!(cut, Err(DecodeError::Truncated(_))), "{cut:?}");
        }
    }
    assert!(message.is_empty());
}

#[test]
fn a_console_may_leave_out_what_it_does_not_need() {
    let full = |text| parse(&json::encode_client(&json::decode_client(text).unwrap()));
    assert_eq!(
        full(r#"{"type":"hello","token":"t"}"#),
        json!({"type": "hello", "token": "t", "epoch": 0})
    );
    assert_eq!(
        full(r#"{"type":"join","actor":"room/7"}"#),
        json!({"type": "join", "channel": 0, "actor": "room/7", "subscribe": true})
    );
    assert_eq!(
        full(r#"{"type":"ask","name":"look"}"#),
        json!({"type": "ask", "channel": 0, "received": 0, "name": "look", "body": {}})
    );
}

#[test]
fn errors_name_the_mistake() {
    for (text, hint) in [
        (r#"{"type":"shout"}"#, "expected one of `hello`, `join`"),
        (r#"{"type":"join"}"#, "missing field `actor`"),
        (r#"{"type":"join","actor":"room"}"#, "KIND/KEY"),
        (r#"{"type":"ask","name":"look","chanel":2}"#, "unknown field `chanel`"),
        (r#"{"type":"ping","x":[1]}"#, "only `body` may nest"),
        (r#"{"type":"ping","body":1}"#, "unknown field `body`"),
        (r#""ping""#, "an object such as"),
        ("[object Object]", "an object such as"),
        ("{type: ping}", "line 1 column 2"),
    ] {
        let error = json::decode_client(text).unwrap_err().to_string();
        assert!(error.contains(hint), "{text}: {error}");
    }
    let long = format!(r#"{{"type":"{}"}}"#, "x".repeat(100_000));
    assert!(json::decode_client(&long).unwrap_err().to_string().len() < 400);
}

#[test]
fn bodies_nest_only_so_deep() {
    let ask = |depth| {
        let (open, close) = ("[".repeat(depth), "]".repeat(depth));
        format!(r#"{{"type":"ask","channel":0,"received":0,"name":"n","body":{open}"x"{close}}}"#)
    };
    let deepest = ask(MAX_DEPTH);
    assert_eq!(json::encode_client(&json::decode_client(&deepest).unwrap()), deepest);
    assert_eq!(json::decode_client(&ask(MAX_DEPTH + 1)), Err(DecodeError::TooDeep));
    assert!(json::decode_client(&ask(500_000)).is_err());
}

#[test]
fn a_binary_body_nests_only_so_deep_whatever_it_nests() {
    let decode = |body: Vec<u8>| {
        let message = Message { name: "n".into(), body: body.into() };
        let (channel, seq, received, ask) = (Channel(0), None, 0, false);
        let frame = ClientFrame::Send { channel, seq, received, ask, message };
        binary::decode_client(&mut written(binary::encode_client, &frame)).map(drop)
    };
    // An array, an enum's variant, a long map, and an array whose first item looks like an array.
    let levels: [&[u8]; 4] = [b"\x91", b"\x81\x01", b"\xde\0\x01\x01", b"\x92\xc4\x01\x91"];
    for level in levels {
        assert_eq!(decode([level.repeat(MAX_DEPTH), vec![0]].concat()), Ok(()));
        assert_eq!(decode(level.repeat(MAX_DEPTH + 1)), Err(DecodeError::TooDeep));
    }
    let wide = [b"\xdc\x10\0".to_vec(), b"\x91\x90".repeat(0x1000)].concat();
    assert_eq!(decode(wide), Ok(()));
}

#[test]
fn a_json_body_is_packed_as_the_library_would_pack_it() {
    let long: Vec<_> = (0..70_000).map(|n| json!([n, -n, "é", {"k": [0.5, null]}])).collect();
    let wide: serde_json::Map<_, _> = (0..20).map(|n| (format!("{n:02}"), json!(true))).collect();
    let body = json!({"a": long, "b": wide, "c": u64::MAX, "d": "line\n\"quoted\""});
    let frame =
        json::decode_client(&json!({"type": "tell", "name": "n", "body": body}).to_string());
    let Ok(ClientFrame::Send { message, .. }) = frame else { panic!("{frame:?}") };
    assert!(message.body == rmp_serde::to_vec(&body).unwrap());
}

#[test]
fn a_number_in_a_json_body_keeps_its_last_bit() {
    let random = &mut fastrand::Rng::with_seed(1);
    for number in (0..1000).map(|_| random.f64() * 1000.0) {
        let frame =
            json::decode_client(&format!(r#"{{"type":"tell","name":"n","body":{number}}}"#));
        let Ok(ClientFrame::Send { message, .. }) = frame else { panic!("{frame:?}") };
        assert_eq!(rmp_serde::from_slice::<f64>(&message.body).unwrap(), number);
    }
}

#[test]
fn an_integer_of_128_bits_is_exact_or_refused() {
    let from_json = |body: &str| {
        let frame = json::decode_client(&format!(r#"{{"type":"tell","name":"n","body":{body}}}"#));
        let Ok(ClientFrame::Send { message, .. }) = frame else { panic!("{frame:?}") };
        typed::decode_from_client::<u128>(&message.body).ok()
    };
    assert_eq!(from_json("18446744073709551615"), Some(u64::MAX.into()));
    for other in ["18446744073709551617", "-1", "1.5", &format!("{:?}", [1; 16])] {
        assert_eq!(from_json(other), None, "{other}");
    }
    let body = typed::encode(&7_u128).unwrap();
    assert_eq!(body, [&[0xc4, 16][..], &[0; 15], &[7]].concat());
    assert_eq!(typed::decode_from_client::<u128>(&body).unwrap(), 7);
}

#[test]
fn every_body_reaches_a_json_client_in_some_form() {
    let shown = |body: &[u8]| {
        let message = Message { name: "n".into(), body: Bytes::copy_from_slice(body) };
        let delivery = Delivery::Push(message);
        let frame = DoorFrame::Deliver { channel: Channel(0), seq: 1, ack: 0, delivery };
        parse(&json::encode_door(&frame))["body"].take()
    };
    assert_eq!(shown(&[0xc4, 2, 7, 8]), json!([7, 8]));
    assert_eq!(shown(&[0x81, 5, 0xc3]), json!({"5": true}));
    assert_eq!(shown(&[0xca, 0x7f, 0xc0, 0, 0]), json!({"$float": "NaN"}));
    assert_eq!(shown(&[0x92, 1]), json!({"$bytes": [0x92, 1]}));
    assert!(shown(&[0x91; 100_000])["$bytes"].is_array());
}

fn mutate(random: &mut fastrand::Rng, seeds: &[Vec<u8>]) -> Vec<u8> {
    let mut input = seeds[random.usize(..seeds.len())].clone();
    for _ in 0..random.u8(1..4) {
        let at = random.usize(..=input.len());
        let other = &seeds[random.usize(..seeds.len())];
        match random.u8(..6) {
            0 => input.truncate(at),
            1 => input.insert(at, random.u8(..)),
            2 => drop(input.splice(at..at, other[random.usize(..other.len())..].to_vec())),
            _ if at == input.len() => input.push(0xff),
            3 => drop(input.remove(at)),
            4 => input[at] ^= 1 << random.u8(..8),
            _ => input[at] = random.u8(..),
        }
    }
    input
}

fn check_client(frame: ClientFrame) {
    let again = binary::decode_client(&mut written(binary::encode_client, &frame));
    assert_eq!(again.as_ref(), Ok(&frame));
    let is_only_binary = matches!(frame, ClientFrame::Piece { .. });
    assert_eq!(json::decode_client(&json::encode_client(&frame)).is_err(), is_only_binary);
}

fn check_door(frame: DoorFrame) {
    let again = binary::decode_door(&mut written(binary::encode_door, &frame));
    assert_eq!(again.as_ref(), Ok(&frame));
    json::decode_door(&json::encode_door(&frame)).unwrap();
}

/// `DECANT_FUZZ_INPUTS` and `DECANT_FUZZ_SEED` make a longer or another run.
#[test]
fn mutated_input_never_panics_and_what_decodes_encodes_again() {
    let setting = |name, default| std::env::var(name).map_or(default, |text| text.parse().unwrap());
    let (inputs, seed) = (setting("DECANT_FUZZ_INPUTS", 500_000), setting("DECANT_FUZZ_SEED", 1));
    let valid = cases("client").into_iter().chain(cases("door"));
    let seeds: Vec<_> =
        valid.flat_map(|(bytes, object)| [bytes.to_vec(), object.to_string().into()]).collect();
    let mut random = fastrand::Rng::with_seed(seed);
    let mut decoded = 0;
    for _ in 0..inputs {
        let input = Bytes::from(mutate(&mut random, &seeds));
        let text = String::from_utf8_lossy(&input);
        let outcomes = [
            binary::decode_client(&mut input.clone()).map(check_client),
            binary::decode_door(&mut input.clone()).map(check_door),
            json::decode_client(&text).map(check_client),
            json::decode_door(&text).map(check_door),
        ];
        decoded += u64::from(outcomes.iter().any(Result::is_ok));
    }
    println!("fuzzed {inputs} client protocol inputs from seed {seed}; {decoded} still decoded");
    assert!(decoded > inputs / 20, "the mutations are too wild to get past the first field");
}

#[test]
fn keys_that_differ_are_not_merged_in_json() {
    let keys = [Some("null"), None, Some("null#0"), Some("red")];
    let pairs =
        (0..).zip(keys).map(|(value, key)| typed::encode(&(key, value)).unwrap()[1..].to_vec());
    let map = [vec![0x84]].into_iter().chain(pairs).flatten();
    let expected = json!({"null": 0, "$none": 1, "null#0": 2, "red": 3});
    assert_eq!(json::from_message_pack(b"\x82\xa11\x00\x01\x01"), json!({"1#0": 0, "1": 1}));
    assert_eq!(json::from_message_pack(&Vec::from_iter(map)), expected);
}

#[test]
fn half_of_a_surrogate_pair_in_json_fails_only_its_own_message_or_join() {
    let read = |text: &str| {
        let frame =
            json::decode_client(&format!(r#"{{"type":"tell","name":"m","body":"{text}"}}"#));
        let ClientFrame::Send { message, .. } = frame.ok()? else { panic!("it is a tell") };
        Some(typed::decode::<String>(&message.body).map_err(|why| why.to_string()))
    };
    for cut in [r"cut \ud83d", r"\uDE00", r"\ud83d\ud83d\ude00", r"\ud83dé", r"\ud83d\n"] {
        assert!(read(cut).unwrap().unwrap_err().contains("cut inside an emoji"), "{cut}");
    }
    assert_eq!(read(r"\ud83d\ude00\\ud83d"), Some(Ok("\u{1f600}\\ud83d".into())));
    assert_eq!([r"\ud83d\é", r"\ud83d\", r"\ud83d\ud8é"].map(read), [None, None, None]);
    let join = json::decode_client(r#"{"type":"join","actor":"room/\ud83d"}"#);
    assert!(matches!(join, Ok(ClientFrame::Join { actor, .. }) if actor.kind() != "room"));
}

#[test]
fn a_large_float_may_come_as_its_shortest_digits_and_an_answer_is_never_rounded() {
    let body = json::decode_body(b"108160000000000020").unwrap();
    assert_eq!(typed::decode_from_client(&body), Ok(1.0816000000000002e17_f64));
    assert_eq!(typed::decode_from_client(&body), Ok(1.0816e17_f32));
    assert!(typed::decode_whole::<f64>(&body).is_err());
    assert!(typed::decode_exactly::<f32>(&typed::encode(&16777217.25).unwrap()).is_err());
}

fn map_from_json<K: Ord + serde::de::DeserializeOwned>(json: &str) -> Option<Vec<K>> {
    let body = json::decode_body(json.as_bytes()).unwrap();
    let map: std::collections::BTreeMap<K, u8> = typed::decode_from_client(&body).ok()?;
    Some(map.into_keys().collect())
}

#[test]
fn two_spellings_of_a_key_of_bytes_do_not_merge() {
    for twins in [r#"{"[97]": 1, "a": 2}"#, r#"{"a": 1, "[97]": 2}"#, r#"{"[97]": 1, "[097]": 2}"#]
    {
        assert_eq!(map_from_json::<Bytes>(twins), None, "{twins}");
    }
    let texts = map_from_json::<Bytes>(r#"{"[+97]": 1, "[97,]": 2, "a": 3}"#).unwrap();
    assert_eq!(texts, ["[+97]", "[97,]", "a"]);

    type Nested = std::collections::BTreeMap<Bytes, std::collections::BTreeMap<Bytes, u8>>;
    let body = json::decode_body(br#"{"[1]": {"a": 1}, "[2]": {"[97]": 2}}"#).unwrap();
    assert_eq!(typed::decode_from_client::<Nested>(&body).unwrap().len(), 2);
}

#[test]
fn a_key_of_128_bits_comes_from_json_as_it_went_or_as_its_digits() {
    let map = std::collections::BTreeMap::from([(7, 1_u8), (u128::MAX, 2)]);
    let shown = json::encode_body(&typed::encode(&map).unwrap());
    assert_eq!(map_from_json(&shown), Some(vec![7, u128::MAX]));
    let digits = format!(r#"{{"7": 1, "{}": 2}}"#, i128::MIN);
    assert_eq!(map_from_json(&digits), Some(vec![i128::MIN, 7]));
    for bad in [digits, r#"{"07": 1}"#.into(), shown.replacen('{', r#"{"7": 3, "#, 1)] {
        assert_eq!(map_from_json::<u128>(&bad), None, "{bad}");
    }
}

#[test]
fn a_key_of_bytes_comes_back_from_json_as_it_went() {
    let keys = [&b""[..], b"\x01\xff", b"[1]"].map(Bytes::from_static);
    let map = std::collections::BTreeMap::from_iter(keys.into_iter().zip(0_u8..));
    let shown = json::encode_body(&typed::encode(&map).unwrap());
    assert_eq!(
        typed::decode_from_client(&json::decode_body(shown.as_bytes()).unwrap()),
        Ok(map),
        "the keys have changed"
    );
}

#[test]
fn a_clients_negative_zero_keeps_its_sign_in_a_float_and_fits_an_integer() {
    let body = typed::encode(&(-0.0, -0.0, -0.0)).unwrap();
    let (float, small, wide) = typed::decode::<(f32, u8, i128)>(&body).unwrap();
    assert_eq!((float.to_bits(), small, wide), ((-0.0_f32).to_bits(), 0, 0));
}

#[test]
fn a_value_that_json_has_no_form_for_arrives_apart_and_goes_back_as_it_came() {
    use rmpv::Value as Packed;
    let only = |key: &str, value| Packed::Map(vec![(key.into(), value)]);
    let cases = [
        (f64::NAN.into(), json!({"$float": "NaN"})),
        (f64::INFINITY.into(), json!({"$float": "Infinity"})),
        (f64::NEG_INFINITY.into(), json!({"$float": "-Infinity"})),
        (Packed::Ext(127, vec![1]), json!({"$some": null})),
        (Packed::Ext(127, vec![2]), json!({"$some": {"$some": null}})),
        (only("$some", Packed::Nil), json!({"$$some": null})),
        (only("$$float", "NaN".into()), json!({"$$$float": "NaN"})),
        (
            Packed::Map(vec![
                ("$none".into(), 2.into()),
                (Packed::Nil, 0.into()),
                ("null".into(), 1.into()),
            ]),
            json!({"$none": 0, "null": 1, "$$none": 2}),
        ),
        (Packed::Map(vec![(Packed::Ext(127, vec![1]), 0.into())]), json!({"$none1": 0})),
        (
            Packed::Map(vec![("$some".into(), 0.into()), ("ann".into(), 1.into())]),
            json!({"$$some": 0, "ann": 1}),
        ),
        (only("$other", Packed::Ext(127, vec![1])), json!({"$other": {"$some": null}})),
    ];
    for (value, shown) in cases {
        let mut body = Vec::new();
        rmpv::encode::write_value(&mut body, &Packed::Array(vec![value, 7.into()])).unwrap();
        let delivery = Delivery::Answer { to: 1, body: body.clone().into() };
        let frame = DoorFrame::Deliver { channel: Channel(0), seq: 1, ack: 1, delivery };
        let answer: Value = serde_json::from_str(&json::encode_door(&frame)).unwrap();
        assert_eq!(answer["body"], json!([shown, 7]));

        let tell = json!({"type": "tell", "name": "m", "body": answer["body"]}).to_string();
        let Ok(ClientFrame::Send { message, .. }) = json::decode_client(&tell) else { panic!() };
        assert_eq!(message.body, body, "{shown}");
    }
}

#[test]
fn every_message_of_a_library_is_small_and_pieces_make_their_frame() {
    let body = Bytes::from_iter([0xc5, 0x27, 0x0d].into_iter().chain((0..9997).map(|it| it as u8)));
    let message = Message { name: "m".into(), body };
    let large =
        ClientFrame::Send { channel: Channel(0), seq: None, received: 0, ask: false, message };
    let mut messages = Vec::new();
    for frame in [&ClientFrame::Ping { heartbeat: 0 }, &large, &ClientFrame::Ping { heartbeat: 0 }]
    {
        binary::queue_client(frame, &mut messages);
    }
    assert_eq!(Vec::from_iter(messages.iter().map(Vec::len)), [1, 4000, 4000, 2021]);
    let mut whole = Vec::new();
    for (index, message) in messages.into_iter().enumerate().skip(1) {
        let Ok(ClientFrame::Piece { last, bytes }) = binary::decode_client(&mut message.into())
        else {
            panic!()
        };
        assert_eq!(last, index == 3);
        whole.extend_from_slice(&bytes);
    }
    assert_eq!(binary::decode_client(&mut whole.into()), Ok(large));
}

#[test]
fn a_hello_of_another_version_is_refused_with_both_versions() {
    let refusal = |hello: &'static [u8]| binary::decode_client(&mut hello.into()).unwrap_err();
    assert_eq!(refusal(b"\x0b\x01t\x01s\x01"), DecodeError::Version(1));
    assert_eq!(refusal(b"\x0d\x03anything"), DecodeError::Version(3));
    let hello = r#"{"type": "hello", "token": "t", "version": 3}"#;
    let reason = json::decode_client(hello).unwrap_err().to_string();
    assert!(reason.contains("version 3") && reason.contains("version 2"), "{reason}");
}

/// No cluster admits that change any more. The bytes don't say whether they are an operator's for the old type, or a `None`.
#[test]
#[should_panic(expected = "it has become `None`")]
fn excluded_a_stored_null_for_a_unit_struct_stays_one_if_that_becomes_an_option() {
    #[decant_data::data]
    struct Chest;
    let body = json::decode_body(b"[null]").unwrap();
    assert!(decant_data::codec::load_with_nils::<Vec<Chest>>(&body).is_ok());
    let chests = decant_data::codec::load_with_nils::<Vec<Option<Chest>>>(&body);
    assert!(!chests.is_ok_and(|it| it[0].is_none()), "it has become `None`");
}
