//! The dashboard, in Chromium.

use std::time::Duration;

use decant_admin::{Cursor, TurnLine, Wait};
use decant_core::api::observed::{ActorUse, Times};
use decant_core::api::operator::{Notice, Standing};
use decant_core::{ids::Generation, time::WallTime};
use decant_wire::{Code, Failure};
use serde_json::json;

use crate::{browser::Browser, scripted::Scripted};

const HOSTILE: &str = "<img src=x onerror=alert(1)>";

fn used(actor: &str, cpu_us: u64, bytes: u64) -> ActorUse {
    ActorUse { actor: actor.parse().unwrap(), cpu_us, turns: 60, wait_us: cpu_us / 50, bytes }
}

/// Gives every node traffic until the future is dropped.
async fn play(fleet: &Scripted) {
    loop {
        for (index, node) in fleet.world().nodes.iter_mut().enumerate() {
            let busy = 3 + index as u64 * 7 % 5;
            node.counters.turns += node.actors * busy / 100;
            let (room, rank) = (format!("room/{}", 100 + index * 37), index as u64 + 1);
            node.top_actors = vec![used(&room, 500_000 / rank, 1_000 * rank)];
            let (took, mut answers) = (Duration::from_micros(busy * 900), Times::default());
            [took, took * 3].into_iter().for_each(|time| answers.add(time));
            fleet.metrics[index].observe(&Notice::Answered(answers.into()));
            let tally = |message| fleet.metrics[index].turns.tally(("room", message));
            tally("tick").count(took, Wait::Timer(took / 4), 100, None);
            tally("chat").count(took / 100, Wait::Mailbox(took / 9), 900, Some(Code::Panicked));
            fleet.metrics[index].observe(&Notice::Commit(Duration::from_micros(busy * 400)));
            if node.drain.is_some() {
                fleet.metrics[index].observe(&Notice::Pause(Duration::from_micros(busy * 1_300)));
            }
        }
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
}

#[tokio::test]
async fn an_operator_signs_in_and_drains_one_of_five_nodes() {
    let fleet = Scripted::start(5, false).await;
    let mut page = Browser::open(&format!("http://{}/", fleet.addresses[0])).await;
    let operate = async {
        for (token, selector, text) in [
            ("not the token", "#login-error", "missing or wrong"),
            (&*fleet.credentials.admin_token, "#totals", "60,000"),
        ] {
            page.shows("#login", "Admin token").await;
            assert_eq!(page.evaluate("document.body.innerHTML.includes('node-1')").await, false);
            page.click("#token").await;
            page.call("Input.insertText", json!({ "text": token })).await;
            page.click("#login button").await;
            page.shows(selector, text).await;
        }

        fleet.world().cluster.directory_reachable = false;
        page.shows("#pills", "directory unreachable").await;
        page.click("[data-node=node-4]").await;
        page.shows("#details-order", "Drain node-4").await;
        page.click("#details-order").await;
        page.shows("#details-error", "moves are refused").await;
        page.photograph("dashboard-dialog", "light").await;

        fleet.world().cluster.directory_reachable = true;
        page.click("#details-order").await;
        page.shows("#drains", "12,000 actors").await;
        let draining: Vec<_> = fleet.world().nodes.iter().map(|it| it.drain.is_some()).collect();
        assert_eq!(draining, [false, false, false, true, false]);
        fleet.world().set_drained(3, Some(0.6));
        page.shows("#drains", "4,800 actors").await;
        page.shows("#top-actors > :first-child", "room/100 on node-1").await;
        page.shows("#top-handlers > :first-child", "room tick").await;
        page.evaluate(
            "Object.assign(document.querySelector('#top-by'), {value: 'size'}).onchange()",
        )
        .await;
        page.shows("#top-actors > :first-child", "on node-5").await;
        page.shows("#top-handlers > :first-child", "room chat").await;
        page.until("document.querySelector('#chart .slowest').getAttribute('d').includes('L')")
            .await;
        page.until("document.querySelector('#chart circle.pause') != null").await;
        page.photograph("dashboard-5", "light").await;

        fleet.world().set_drained(3, Some(1.0));
        page.shows("#drains", "safe to switch off").await;
        page.click("[data-node=node-4]").await;
        page.click("#details-order").await;
        page.shows("#totals", "5 of 5").await;

        fleet.servers[0].abort();
        page.shows("#pills", "No news").await;
        page.shows("#pills a", "node-2").await;
    };
    tokio::select! { () = play(&fleet) => {}, () = operate => {} }
    page.close().await;
}

#[tokio::test]
async fn two_hundred_nodes_fit_on_one_screen() {
    let fleet = Scripted::start(200, false).await;
    (0..50)
        .for_each(|n| drop(fleet.world().set_drained(n * 4 + 1, Some((n as f64 / 35.0).min(1.0)))));
    fleet.servers[122].abort();
    let token = &fleet.credentials.admin_token;
    let mut page = Browser::open(&format!("http://{}/#token={token}", fleet.addresses[0])).await;
    let look = async {
        page.shows("#totals", "150 of 200").await;
        page.shows("#problems", "node-123").await;
        page.shows("#drain-count", "15 of 50 safe").await;
        page.until("!document.querySelector('#totals').innerText.includes('–')").await;
        page.photograph("dashboard-200", "dark").await;
        let last = "document.querySelector('[data-node=node-200]').getBoundingClientRect().bottom";
        assert_eq!(page.evaluate(&format!("{last} < innerHeight")).await, true);
        assert_eq!(page.evaluate("location.hash").await, "");
    };
    tokio::select! { () = play(&fleet) => {}, () = look => {} }

    fleet.world().nodes[7].top_actors = vec![used(&format!("room/{HOSTILE}"), 900_000, 1)];
    page.shows("#top-actors", HOSTILE).await;
    page.close().await;
}

#[tokio::test]
async fn the_busiest_of_a_thousand_nodes_actors_is_found_and_followed() {
    let fleet = Scripted::start(1000, false).await;
    let token = &fleet.credentials.admin_token;
    let mut page = Browser::open(&format!("http://{}/#token={token}", fleet.addresses[0])).await;
    let look = async {
        page.shows("#totals", "1000 of 1000").await;
        page.shows("#top-actors > :first-child", "room/100 on node-1").await;
        page.shows("#top-handlers > :first-child", "room tick").await;
        assert_eq!(page.evaluate("document.querySelectorAll('#top tbody tr').length").await, 12);
        page.photograph("dashboard-1000", "light").await;
    };
    tokio::select! { () = play(&fleet) => {}, () = look => {} }

    page.evaluate("document.querySelector('#top').scrollIntoView()").await;
    page.photograph("dashboard-top", "dark").await;
    page.click("#top-actors button").await;
    page.shows("#actor-error", "no such actor").await;
    page.click("#actor-follow").await;
    page.shows("#actor-turns", "Following it on node-1").await;
    let turn = TurnLine {
        cursor: Cursor {
            generation: Generation(1),
            at: WallTime(1 << 50),
            number: 0,
            members: None,
        },
        node: "node-1".into(),
        message: HOSTILE.into(),
        from: format!("player {HOSTILE}"),
        body: Some(json!({ "text": HOSTILE })),
        wait_us: Some(1_500),
        took_us: 20,
        failure: Some(Failure::new(Code::Panicked, HOSTILE)),
        trace: None,
    };
    fleet.metrics[0].turns.tails.record(&"room/100".parse().unwrap(), turn);
    page.shows("#actor-turns", &format!("from player {HOSTILE}, took 20 µs, waited 1.5 ms")).await;
    assert_eq!(page.evaluate("document.querySelector('img')").await, json!(null));
    page.photograph("dashboard-tail", "light").await;
    page.close().await;
}

#[tokio::test]
async fn a_node_that_is_switched_off_keeps_its_place_and_is_no_problem() {
    let fleet = Scripted::start(5, false).await;
    fleet.world().set_drained(1, Some(1.0));
    let token = &fleet.credentials.admin_token;
    let mut page = Browser::open(&format!("http://{}/#token={token}", fleet.addresses[0])).await;
    page.shows("#drains", "safe to switch off").await;

    // Its peers give it up, and then remove its record.
    let mut dead = fleet.world().cluster.members[1].clone();
    (dead.standing, dead.shards) = (Standing::Dead, 0);
    fleet.world().cluster.members[1] = dead;
    page.shows("[data-node=node-2].gone", "gone").await;
    fleet.world().cluster.members.remove(1);
    fleet.world().nodes[0].actors = 7;
    page.shows("#totals", "36,007").await;

    page.shows("#nodes > :nth-child(2)", "node-2").await;
    page.shows("#drain-count", "1 of 1 safe").await;
    assert_eq!(page.evaluate("document.querySelector('.node.trouble')").await, json!(null));
    page.close().await;
}

#[tokio::test]
async fn an_operator_looks_at_an_actor_of_another_node() {
    let fleet = Scripted::start(5, false).await;
    fleet.world().owners.insert("player/ann".parse().unwrap(), 3);
    let token = &fleet.credentials.admin_token;
    let mut page = Browser::open(&format!("http://{}/#token={token}", fleet.addresses[0])).await;
    page.shows("#find", "Look at an actor").await;
    for (typed, selector, text) in
        [("player/an", "#actor-error", "no such actor"), ("n", "#actor-facts", "node-4")]
    {
        page.evaluate("document.querySelector('#actor').close()").await;
        page.evaluate("document.querySelector('#find-name').focus()").await;
        page.call("Input.insertText", json!({ "text": typed })).await;
        page.click("#find button").await;
        page.shows(selector, text).await;
    }
    page.shows("#actor-condition", "halted").await;
    page.shows("#actor-state", &u64::MAX.to_string()).await;
    page.shows("#actor-state", "<img src=x").await;
    page.photograph("dashboard-actor", "light").await;

    fleet.world().owners.insert("/pet/rex/player/ann".parse().unwrap(), 3);
    page.evaluate("document.querySelector('#actor').close()").await;
    page.evaluate("document.querySelector('#find-name').select()").await;
    page.call("Input.insertText", json!({ "text": "/pet/rex/player/ann" })).await;
    page.click("#find button").await;
    page.shows("#actor-facts", "beside").await;
    page.click("#actor-facts button").await;
    page.shows("#actor-facts", "node-4").await;
    assert_eq!(
        page.evaluate("document.querySelector('#actor-name').textContent").await,
        "player/ann"
    );
    page.close().await;
}

#[tokio::test(flavor = "current_thread")]
#[ignore = "it only prints times"]
async fn how_long_top_and_tail_take() {
    for nodes in [5, 1000] {
        let (fleet, actor) = (Scripted::start(nodes, false).await, "room/7".parse().unwrap());
        for (index, metrics) in fleet.metrics.iter().enumerate() {
            fleet.world().nodes[index].top_actors =
                Vec::from_iter((0..30).map(|it| used(&format!("room/{index}-{it}"), it, 30 - it)));
            for message in (0..30).map(|it| &*format!("message-{it}").leak()) {
                let tally = metrics.turns.tally(("room", message));
                tally.count(Duration::from_micros(5), Wait::Unknown, 1, None);
            }
        }
        tokio::time::sleep(Duration::from_millis(1100)).await;
        let began = std::time::Instant::now();
        let handlers = fleet.client.fleet_with_history(1).await.unwrap().top.handlers.len();
        let top = began.elapsed();
        let next = fleet.client.tail(&actor, None).await.unwrap().next;
        let first = began.elapsed() - top;
        fleet.client.tail(&actor, Some(next)).await.unwrap();
        let later = began.elapsed() - top - first;
        println!("{nodes} nodes, {handlers} handlers: top {top:?}, tail {first:?}, then {later:?}");
    }
}
