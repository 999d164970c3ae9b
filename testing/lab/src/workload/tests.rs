use super::*;
use crate::game::Key;

const BASE: &str = r#"
    seed = 3
    warmup_s = 2
    duration_s = 10
    probes = 30
    cluster.nodes = 4
    actors = [{ name = "rooms", kind = "room", count = 10, state = 100 }]
    [[clients]]
    name = "slow"
    count = 1000
    player_state = 10
    joins = "rooms"
    rate = 2
    payload = 8
"#;

fn with(more: &str) -> Result<Workload> {
    Workload::parse(&format!("{BASE}\n{more}"))
}

fn seats(more: &str) -> Vec<Seat> {
    let population = Population::new(with(more).unwrap());
    population.client_slots().map(|slot| population.seat(Key::client(slot))).collect()
}

#[test]
fn every_workload_in_the_repository_reads() {
    let folder = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../workloads");
    let folders = [folder.join("other-games"), folder];
    let paths = folders.iter().flat_map(|it| it.read_dir().unwrap()).map(|it| it.unwrap().path());
    let files: Vec<_> = paths.filter(|path| path.extension() == Some("toml".as_ref())).collect();
    assert!(files.len() >= 10);
    for path in files {
        Workload::load(&path).unwrap();
    }
}

#[test]
fn a_mistake_is_an_error_that_names_it() {
    for (more, named) in [
        ("rat = 1", "rat"),
        ("via_player = 2", "via_player"),
        ("returns_from = 'rooms'", "returns_from"),
        ("[[events]]\nat_s = 1\ndo = 'drain'\nnode = 2", "node"),
        ("[[events]]\nat_s = 1\ndo = 'drain'\npick = 'hosting:halls'", "halls"),
        ("[[events]]\nat_s = 1\ndo = 'kill'\nphase = 'fenced'", "phase"),
        ("[[events]]\nat_s = 1\ndo = 'move'\nactors = 'rooms'\nrepeat = 2", "repeat"),
        ("[[events]]\nat_s = 1\ndo = 'add'\nrepeat = 2", "every_s"),
        ("[[events]]\ndo = 'add'", "at_s"),
    ] {
        let error = format!("{:#}", with(more).unwrap_err());
        assert!(error.lines().any(|line| !line.contains('|') && line.contains(named)), "{error}");
    }
}

#[test]
fn a_repeated_event_happens_that_many_times_in_all() {
    let workload = with("[[events]]\nat_s = 1\ndo = 'add'\nrepeat = 3\nevery_s = 2.5").unwrap();
    let times: Vec<_> = workload.events.iter().map(|event| event.at_s).collect();
    assert_eq!(times, [1.0, 3.5, 6.0]);
}

#[test]
fn sizes_have_the_median_the_p99_and_the_max_that_were_asked_for() {
    let size = Size::LogNormal { median: 1000.0, p99: 8000.0, max: 10_000.0 };
    let mut random = fastrand::Rng::with_seed(1);
    let mut sizes: Vec<_> = (0..100_000).map(|_| size.draw(&mut random)).collect();
    sizes.sort();
    assert!((980..1020).contains(&sizes[50_000]));
    assert!((7600..8400).contains(&sizes[99_000]));
    assert_eq!(sizes[99_999], 10_000);
}

#[test]
fn skew_shares_out_members_and_rates_and_keeps_their_totals() {
    let members = |seats: &[Seat], room| seats.iter().filter(|seat| seat.joins == room).count();
    assert!((0..10).all(|room| members(&seats(""), room) == 100));

    let skewed = seats("join_skew = 1\nrate_skew = 1");
    assert!(members(&skewed, 0).abs_diff(10 * members(&skewed, 9)) <= 10);
    assert!((skewed.iter().map(|seat| seat.rate).sum::<f64>() - 2000.0).abs() < 1e-6);
    assert!((skewed[0].rate / skewed[9].rate - 10.0).abs() < 1e-6);
}

#[test]
fn probes_are_drawn_among_timed_clients_and_fast_clients_are_probes_as_they_are() {
    let dropping =
        seats("[[events]]\nat_s = 1\ndo = 'drop'\nclients = 'slow'\nshare = 0.5\nfor_s = 1");
    assert_eq!(dropping.iter().filter(|seat| !seat.timed).count(), 500);
    assert_eq!(dropping.iter().filter(|seat| seat.timed && seat.probe_rate == 20.0).count(), 30);

    let fast = "[[clients]]\nname = 'fast'\ncount = 50\nplayer_state = 0\njoins = 'rooms'\nrate = 20\npayload = 1";
    assert!(seats(fast)[1000..].iter().all(|seat| seat.probe && seat.probe_rate == 0.0));
}

#[test]
fn overlapping_surges_multiply() {
    let surge = |at, factor| {
        format!(
            "[[events]]\nat_s = {at}\ndo = 'surge'\nclients = 'slow'\nfactor = {factor}\nfor_s = 2\n"
        )
    };
    let pace = Pace::of(&with(&[surge(0, 2), surge(1, 3), surge(5, 0)].concat()).unwrap(), "slow");
    for (real, paced) in [(1.0, 1.0), (3.0, 4.0), (4.0, 10.0), (5.0, 13.0), (10.0, 16.0)] {
        assert_eq!((pace.paced(real), pace.real(paced)), (paced, real));
    }
    assert_eq!((pace.paced(8.0), pace.real(15.0)), (15.0, 9.0));
}

#[test]
fn an_untimed_block_has_no_probes_however_fast_it_sends() {
    let untimed = "[[clients]]\nname = 'u'\ncount = 5000\nplayer_state = 0\njoins = 'rooms'\nrate = 20\npayload = 1\ntimed = false";
    let seats = seats(untimed);
    assert!(seats[1000..].iter().all(|seat| !seat.timed && !seat.probe));
    assert_eq!(seats.iter().filter(|seat| seat.probe).count(), 30);
}

fn with_away(count: u32) -> Population {
    let away = format!("{{ name = 'away', kind = 'player', count = {count}, state = 7 }}");
    let text = BASE.replace("state = 100 }]", &format!("state = 100 }}, {away}]"));
    Population::new(Workload::parse(&format!("{text}\nreturns_from = 'away'")).unwrap())
}

#[test]
fn groups_of_returning_clients_share_no_player_and_each_has_enough() {
    let population = with_away(1000);
    let mut all = Vec::new();
    for group in 0..7 {
        let players = population.players_for(1, |client| client % 7 == group);
        assert_eq!(players.len(), population.client_slots().filter(|c| c % 7 == group).count());
        all.extend(players);
    }
    all.sort();
    assert_eq!(all, Vec::from_iter(population.slots_of("away")));
    assert_eq!(population.state_bytes(), 10 * 100 + 1000 * 7);
}

#[test]
fn of_a_very_large_block_those_that_had_a_client_are_checked_and_a_sample_of_the_rest() {
    let visited = (10..1010).collect();
    assert_eq!(with_away(500_000).slots_to_check(Share::ALL, &visited).len(), 500_010);
    let checked: std::collections::HashSet<_> =
        with_away(500_001).slots_to_check(Share::ALL, &visited).into_iter().collect();
    assert!(checked.len() == 10 + 1000 + 50_000 && checked.is_superset(&visited));
}
