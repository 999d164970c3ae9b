//! What every kind of store must do. `store` gives the options for a prefix that is empty.

use decant_object_store::Error;

use crate::*;

pub(crate) type Store<'a> = &'a dyn Fn(&str) -> Options;

pub(crate) fn run(store: Store) {
    objects_are_read_whole_or_in_ranges(store);
    lists_and_deletes_take_any_number_of_keys(store);
    nothing_outside_the_prefix_is_touched(store);
    a_prefix_belongs_to_one_cluster(store);
    two_clusters_under_one_prefix_share_no_object(store);
    of_two_clusters_that_start_at_once_at_most_one_gets_the_prefix(store);
    small_gets_pass_large_requests(store);
    a_large_object_comes_back_whole(store, 100);
}

fn objects_are_read_whole_or_in_ranges(store: Store) {
    let client = Client::founder(store("ranges"));
    let parts = ["01234", "", "56789"].map(Bytes::from).into();
    let stored =
        client.ask_all([ObjectRequest::Put { key: "a/b.c".into(), parts }, put("nil", "")]);
    assert!(stored.iter().all(|it| it.result == Ok(ObjectReply::Stored)), "{stored:?}");
    assert_eq!((stored[0].kind, stored[0].bytes), ("put", 10));
    let cases = [
        (None, "0123456789"),
        (Some(3..7), "3456"),
        (Some(8..20), "89"),
        (Some(9..u64::MAX), "9"),
        (Some(0..100 << 20), "0123456789"),
        (Some(4..4), ""),
        (Some(10..20), ""),
        (Some(500..600), ""),
        (Some(u64::MAX - 1..u64::MAX), ""),
    ];
    for (range, expected) in cases {
        assert_eq!(client.ask(get("a/b.c", range.clone())), data(expected), "{range:?}");
        assert_eq!(client.ask(get("nil", range.clone())), data(""), "{range:?}");
        assert_eq!(client.ask(get("a/c", range.clone())), Err(ObjectError::Missing), "{range:?}");
    }
    // The protocol repeats a put whose answer it missed.
    assert_eq!(client.ask(put("a/b.c", "0123456789")), Ok(ObjectReply::Stored));
    assert_eq!(client.ask(list("a/")), Ok(ObjectReply::Listed(vec![("a/b.c".into(), 10)])));
}

fn lists_and_deletes_take_any_number_of_keys(store: Store) {
    let client = Client::founder(store("lists"));
    assert!(client.keys("").is_empty(), "the marker is no object of the protocol's");
    // More than a page of S3's.
    let many: Vec<_> = (0..1100).map(|n| format!("n1/{n:04}")).collect();
    let others = ["n10/a/b", "n1x", "n2/a"].map(String::from);
    let all = [&many[..], &others].concat();
    for some in all.chunks(16) {
        let stored = client.ask_all(some.iter().map(|key| put(key, "x")));
        assert!(stored.iter().all(|it| it.result.is_ok()), "{stored:?}");
    }
    assert_eq!(client.keys(""), all);
    assert_eq!(client.keys("n1/"), many);
    assert_eq!(client.keys("n1/000"), many[..10]);
    assert_eq!(client.keys("n1"), all[..1102]);
    assert!(client.keys("n3/").is_empty());

    for _ in 0..2 {
        assert_eq!(client.ask(delete(&all[..1101])), Ok(ObjectReply::Deleted));
    }
    assert_eq!(client.ask(delete(&many[..0])), Ok(ObjectReply::Deleted));
    assert_eq!(client.keys(""), others[1..]);
    assert_eq!(client.ask(get(&many[0], None)), Err(ObjectError::Missing));
}

fn nothing_outside_the_prefix_is_touched(store: Store) {
    let (client, neighbour) = (Client::founder(store("in")), Client::founder(store("in2")));
    neighbour.ask(put("key", "theirs")).unwrap();
    let marker = format!("_cluster/{MARKER}");
    for key in ["../in2/key", "a/../../in2/key", "/in2/key", "a//b", "%2e%2e/in2/key", &marker] {
        assert_unavailable(&client.ask_all(each_kind(key)), "must start with a letter");
    }
    assert!(client.keys("").is_empty());
    assert_eq!(neighbour.ask(get("key", None)), data("theirs"));
}

fn a_prefix_belongs_to_one_cluster(store: Store) {
    let (_owner, other) = (Client::founder(store("owned")), Client::stranger(store("owned")));
    assert_unavailable(&other.ask_all(each_kind("key")), "has not read the cluster's marker");
    let (foreign, lost) = (Marker { cluster: 8, ..MARKER }, Marker { proposal: 9, ..MARKER });
    assert_eq!(wait(other.objects.propose(foreign)), Err(Error::Foreign));
    assert_eq!(wait(other.objects.verify(foreign, 3)), Err(Error::Foreign));
    assert_eq!(wait(other.objects.verify(lost, 3)), Err(Error::Unmarked));
    assert_eq!(wait(other.objects.verify(MARKER, 3)), Ok(()));

    // A store that was emptied has lost more than one object.
    other.objects.serve(MARKER, Duration::MAX);
    wait(other.objects.withdraw(MARKER)).unwrap();
    assert_unavailable(&other.ask_all([get("key", None), list("")]), "marker is not there");
}

fn two_clusters_under_one_prefix_share_no_object(store: Store) {
    let (owner, other) = (Client::founder(store("shared")), Client::stranger(store("shared")));
    owner.ask(put("key", "theirs")).unwrap();
    let foreign = Marker { cluster: 8, ..MARKER };
    wait(other.objects.withdraw(MARKER)).unwrap();
    assert_eq!(wait(other.objects.propose(foreign)), Err(Error::Foreign), "its object is there");

    // The prefix is emptied and used anew, while a node of the first cluster runs on.
    owner.ask(delete(&["key"])).ok();
    wait(other.objects.propose(foreign)).unwrap();
    other.objects.serve(foreign, Duration::MAX);
    other.ask(put("key", "mine")).unwrap();
    assert_unavailable(&owner.ask_all([get("key", None), list("")]), "marker is not there");
    owner.ask_all([put("key", "theirs"), delete(&["key"])]);
    assert_eq!(other.ask(get("key", None)), data("mine"));
}

fn of_two_clusters_that_start_at_once_at_most_one_gets_the_prefix(store: Store) {
    for round in 0..5 {
        let [a, b] = [(); 2].map(|()| Client::stranger(store(&format!("race{round}"))).objects);
        let other = Marker { cluster: 8, ..MARKER };
        let (a, b) = wait(async { tokio::join!(a.propose(MARKER), b.propose(other)) });
        assert!(a.is_err() || b.is_err());
    }
}

fn small_gets_pass_large_requests(store: Store) {
    let client = Client::founder(store("lanes"));
    let large = Bytes::from(vec![7; 2 << 20]);
    client.ask_all([put("small", "x"), put("large", large.clone())]);
    // More of each than there are connections.
    let puts = (0..100).map(|n| put(&format!("large{n}"), large.clone()));
    for (id, request) in (1..).zip(puts.chain((0..100).map(|_| get("large", None)))) {
        client.objects.submit(RequestId(id), request);
    }
    client.objects.submit(RequestId(0), get("small", None));
    let order: Vec<_> =
        (0..=200).map(|_| client.next()).map(|it| (it.id, it.result.is_ok())).collect();
    let place = order.iter().position(|&it| it == (RequestId(0), true));
    assert!(place.is_some_and(|place| place < 100), "it ended in place {place:?}");
}

pub(crate) fn a_large_object_comes_back_whole(store: Store, megabytes: usize) {
    let client = Client::founder(store("large"));
    let part = |seed| {
        let mut part = vec![0; 1 << 20];
        fastrand::Rng::with_seed(seed as u64).fill(&mut part);
        Bytes::from(part)
    };
    let parts: Vec<_> = (0..megabytes).map(part).collect();
    let request = ObjectRequest::Put { key: "large".into(), parts: parts.clone() };
    assert_eq!(client.ask(request), Ok(ObjectReply::Stored));
    let Ok(ObjectReply::Data(whole)) = client.ask(get("large", None)) else { panic!("no data") };
    assert!(whole.chunks(1 << 20).eq(parts.iter()));
    let last_two = Some((megabytes as u64 - 2) << 20..u64::MAX);
    assert!(client.ask(get("large", last_two)) == data(parts[megabytes - 2..].concat()));
}
