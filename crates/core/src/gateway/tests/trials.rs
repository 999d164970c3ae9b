//! What a client can keep by leaving something unanswered.

use super::*;

#[test]
fn a_join_that_is_put_off_keeps_no_expired_token_on_trial() {
    let mut it = Cramped::with(Config::default(), true, false);
    it.ask_for_joins_again();
    it.join(1, "room/1");
    it.wait(6);
    assert!(!it.gateway.has(Cramped::ID));
}

#[test]
fn an_actor_that_gives_no_verdict_keeps_a_trial_going_only_until_a_drain_or_the_tokens_end() {
    let ends: [fn(&mut Context); 2] = [
        |cx| cx.outlook.is_leaving = true,
        |cx| cx.now.wall = cx.now.wall + cx.config.access.resume_after_expiry,
    ];
    for end in ends {
        let mut it = Cramped::with(Config::default(), true, false);
        it.resume(1);
        it.wait(30);
        assert!(it.gateway.has(Cramped::ID));
        end(&mut it.cx);
        it.wait(6);
        assert!(!it.gateway.has(Cramped::ID));
    }
}

#[test]
fn a_join_that_is_put_off_gets_credit_only_once_it_has_come_again() {
    let mut it = Cramped::with(Config::default(), false, false);
    it.ask_for_joins_again();
    let has_credit = [(); 2].map(|()| {
        it.join(1, "room/1");
        it.want(1, 1, 1_000_000);
        it.frames().iter().any(|it| matches!(it, DoorFrame::Credit { .. }))
    });
    assert_eq!(has_credit, [false, true]);
}
