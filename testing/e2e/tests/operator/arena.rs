//! The example with parties, a queue, matches and trades, on a real cluster.

use ::arena::{Found, Offer, Party, Play, Player, Pull, Settled, Show, Trade};
use anyhow::{Result, ensure};
use decant::Actor;
use decant_harness::{check, cluster::Plan, eventually, stage::Stage};

#[test]
fn two_players_meet_play_and_trade_through_a_drain_and_crashes() -> Result<()> {
    let stage = &Stage::start(Plan { arguments: vec!["arena".into()], ..crate::plan(4) })?;
    let (ann, bob) =
        (stage.player("ann", &Player::at("ann"))?, stage.player("bob", &Player::at("bob"))?);
    let parties =
        [stage.player("ann", &Party::at("ann"))?, stage.player("bob", &Party::at("bob"))?];
    parties.iter().try_for_each(|party| party.ask(Play {}))?;
    let game = ann.push::<Found>()?.game;
    ensure!(bob.push::<Found>()?.game == game, "they were sent to different matches");
    let rope = stage.player("ann", &game)?;
    stage.crash_owner(&game)?;
    stage.drain(&stage.location(&game)?.node)?;
    while rope.ask(Pull {}).is_ok() {
        std::thread::sleep(std::time::Duration::from_millis(20));
    }
    eventually(|| check!(ann.ask(Show {})?.items.get("medal") == Some(&1), "she has no medal"))?;

    let (medal, gold) = ([("medal".into(), 1)], [("gold".into(), 40)]);
    let (trade, give, want) = (Trade::at(1), medal.into(), gold.into());
    let offer = Offer { trade, with: Player::at("bob"), give, want };
    let mirror = Offer {
        with: Player::at("ann"),
        give: offer.want.clone(),
        want: offer.give.clone(),
        ..offer.clone()
    };
    ensure!(ann.ask(offer)?.is_ok() && bob.ask(mirror)?.is_ok(), "an offer was refused");
    ensure!(
        !ann.push::<Settled>()?.is_refund && !bob.push::<Settled>()?.is_refund,
        "it was refunded"
    );
    let (ann, bob) = (ann.ask(Show {})?.items, bob.ask(Show {})?.items);
    check!(
        [ann["gold"], ann["medal"], bob["gold"], bob["medal"]] == [140, 0, 60, 1],
        "{ann:?}, {bob:?}"
    )
}
