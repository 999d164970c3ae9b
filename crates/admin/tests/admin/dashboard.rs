//! The dashboard, in Chromium.

use std::time::Duration;

use decant_core::api::operator::{Notice, Standing};
use serde_json::json;

use crate::{browser::Browser, scripted::Scripted};

/// Gives every node traffic until the future is dropped.
async fn play(fleet: &Scripted) {
    loop {
        for (index, node) in fleet.world().nodes.iter_mut().enumerate() {
            let busy = 3 + index as u64 * 7 % 5;
            node.counters.turns += node.actors * busy / 100;
            let room = format!("room/{}", 100 + index * 37 % 900).parse().unwrap();
            node.hottest = vec![(room, 5_000 / (index as u64 + 1))];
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
        page.shows("#hottest", "room/100 on node-1").await;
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

    let hostile = "room/<img src=x onerror=alert(1)>";
    fleet.world().nodes[7].hottest = vec![(hostile.parse().unwrap(), 9_000)];
    page.shows("#hottest", hostile).await;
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
    page.close().await;
}
