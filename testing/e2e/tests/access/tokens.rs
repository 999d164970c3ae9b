//! Tokens that expire, and subjects that are banned.

use std::{
    thread,
    time::{Duration, SystemTime},
};

use anyhow::{Result, ensure};
use decant::Actor;
use decant_client::{Client, Config};
use decant_credentials::Claims;
use decant_e2e::{
    guest::{Guest, WhoAmI},
    pitch::{Pitch, Referee},
    troublemaker::{Add, Counter},
};
use decant_harness::{
    check,
    cluster::{Cluster, DirectoryKind, NetworkKind, Plan},
    eventually,
    raw::RawClient,
    stage::{Line, Stage},
};
use decant_wire::{Channel, ClientFrame, Code, DoorFrame, Failure};

use crate::{
    command::{Exits, decant, has},
    is_counted, is_refused, log_in, plan, player_token, start,
};

/// A token that opens channels for about this many seconds more. Nodes allow 5 s for clocks.
fn fading(subject: &str, seconds: i64) -> Claims {
    let claims = Claims::new(subject, ["*"], Duration::ZERO);
    Claims { expires: claims.expires.saturating_add_signed(seconds - 5), ..claims }
}

/// Waits until a token with these claims is refused.
fn outlive(cluster: &Cluster, claims: &Claims) -> Result<()> {
    let end =
        SystemTime::UNIX_EPOCH + Duration::from_secs(claims.expires) + Duration::from_millis(5100);
    thread::sleep(end.duration_since(SystemTime::now()).unwrap_or_default());
    is_refused(log_in(cluster, "n1", &cluster.credentials().mint(claims)), Code::Denied, "expired")
}

fn renew(client: &mut RawClient, token: String) -> Result<(), Failure> {
    client.send(&ClientFrame::Renew { token });
    client.wait_for(|frame| match frame {
        DoorFrame::Renewed => Some(Ok(())),
        DoorFrame::RenewFailed { why } => Some(Err(why)),
        _ => None,
    })?
}

fn connect(cluster: &Cluster, config: Config) -> Result<Client> {
    Ok(cluster.tasks().block_on(Client::connect(config.trust(&cluster.credentials().ca)?))?)
}

#[test]
fn an_expired_token_keeps_its_channels_and_opens_no_other_until_it_is_renewed() -> Result<()> {
    let cluster = start(1, &[])?;
    let mint = |claims| cluster.credentials().mint(&claims);
    let claims = fading("ada", 4);
    let token = cluster.credentials().mint(&claims);
    let mut ada = log_in(&cluster, "n1", &token)?;
    ada.wait_for(|frame| matches!(frame, DoorFrame::Expiring { .. }).then_some(()))?;
    ada.join("counter/1")?;
    outlive(&cluster, &claims)?;
    is_refused(
        RawClient::stranger(&cluster, "n1").hello(&token, Some("new")),
        Code::Denied,
        "expired",
    )?;

    let join_another = |ada: &mut RawClient, channel| {
        let actor = "counter/2".parse().unwrap();
        ada.send(&ClientFrame::Join {
            channel: Channel(channel),
            actor,
            subscribe: false,
            repeat: None,
            stamp: None,
        });
        ada.wait_for(|frame| matches!(frame, DoorFrame::Joined { .. }).then_some(()))
    };
    is_refused(join_another(&mut ada, 2), Code::Denied, "expired")?;
    is_refused(renew(&mut ada, token), Code::Denied, "expired")?;
    is_refused(renew(&mut ada, "forged".into()), Code::Denied, "JWT")?;
    is_refused(renew(&mut ada, mint(fading("eve", 600))), Code::Denied, "same `sub`")?;
    is_refused(renew(&mut ada, mint(fading("ada", 600).backend())), Code::Denied, "`backend`")?;
    ensure!(ada.ask("add")? == 1);
    renew(&mut ada, mint(fading("ada", 600)))?;
    join_another(&mut ada, 3)?;
    is_counted(&cluster, "expired_token")
}

#[test]
fn a_client_is_reminded_of_a_new_token_that_ends_sooner_than_the_last() -> Result<()> {
    let cluster = start(1, &[])?;
    let mint = |seconds| cluster.credentials().mint(&fading("ada", seconds));
    let mut ada = log_in(&cluster, "n1", &mint(86_400))?;
    renew(&mut ada, mint(12))?;
    Ok(ada.wait_for(|frame| matches!(frame, DoorFrame::Expiring { .. }).then_some(()))?)
}

#[test]
fn the_library_renews_its_token_on_the_open_connection() -> Result<()> {
    let cluster = start(1, &[])?;
    let mut next = fading("ada", 600);
    next.others.insert("rank".into(), "gold".into());
    let [first, next] = [fading("ada", 9), next].map(|claims| cluster.credentials().mint(&claims));
    let config = Config::new(cluster.doors(), first);
    let ada = connect(&cluster, config.renew_with(move || std::future::ready(Some(next.clone()))))?;

    eventually(|| check!(ada.status().borrow().renewals == 1, "it has not renewed"))?;
    let (.., rank) =
        Line::join(cluster.tasks(), &ada, &Guest::at(1))?.ask(WhoAmI("rank".into()))?;
    ensure!(rank.as_deref() == Some("gold"));
    check!(ada.status().borrow().resumes == 0, "it took another connection")
}

/// A new connection of Ada's session.
fn come_back(cluster: &Cluster, token: &str, epoch: u32) -> Result<RawClient, Failure> {
    let mut client = RawClient::stranger(cluster, "n1");
    client.greet(token.into(), Some("phone".into()), epoch).map(|()| client)
}

#[test]
fn a_client_that_renews_during_its_trial_gets_the_last_news_of_a_sleeper() -> Result<()> {
    let cluster =
        start(1, &["protocol.sleep_after_ms=500", "protocol.checkpoint_interval_ms=500"])?;
    let (token, pitch) = (player_token(&cluster, "ada"), Pitch::at(1));
    let binding = come_back(&cluster, &token, 1)?.subscribe(pitch.address())?;
    let mut referee = log_in(&cluster, "n1", &cluster.token("referee", &["*"], true))?;
    referee.join(pitch.address().as_str())?;
    referee.call(&Referee::SendOff)?;
    drop(referee);
    eventually(|| check!(cluster.status("n1")?.asleep == 1, "the pitch is awake"))?;

    let mut ada = come_back(&cluster, &cluster.credentials().mint(&fading("ada", -60)), 2)?;
    ada.resume(pitch.address(), binding);
    thread::sleep(Duration::from_millis(300));
    ada.send(&ClientFrame::Renew { token });
    has(&ada.failure().reason, "sent off")
}

/// Ada's join is admitted, and she repeats it over a new connection as if she hadn't heard that.
fn repeat_a_join(cluster: &Cluster, token: &str) -> Result<RawClient> {
    come_back(cluster, &player_token(cluster, "ada"), 1)?.join("counter/1")?;
    let mut ada = come_back(cluster, token, 2)?;
    ada.repeat_join("counter/1");
    Ok(ada)
}

#[test]
fn a_join_that_is_repeated_with_an_expired_token_waits_for_its_renewal() -> Result<()> {
    let cluster = start(1, &[])?;
    let mut ada = repeat_a_join(&cluster, &cluster.credentials().mint(&fading("ada", -60)))?;
    ada.post(None, "add", ());
    thread::sleep(Duration::from_millis(300));
    ada.send(&ClientFrame::Renew { token: player_token(&cluster, "ada") });
    check!(ada.answer()? == 1, "the count is wrong")
}

#[test]
fn without_a_renewal_that_covers_it_such_a_join_is_not_said_to_be_refused() -> Result<()> {
    for renews in [false, true] {
        let cluster = start(1, &[])?;
        let mut ada = repeat_a_join(&cluster, &cluster.credentials().mint(&fading("ada", -60)))?;
        if renews {
            ada.send(&ClientFrame::Renew { token: cluster.token("ada", &["lobby/*"], false) });
        }
        is_refused(ada.answer(), Code::Expired, "token")?;
    }
    Ok(())
}

#[test]
fn a_repeated_join_that_a_good_token_does_not_cover_is_not_said_to_be_refused() -> Result<()> {
    let cluster = start(1, &[])?;
    let mut ada = repeat_a_join(&cluster, &cluster.token("ada", &["lobby/*"], false))?;
    is_refused(ada.answer(), Code::Expired, "doesn't cover")?;
    is_refused(ada.join("counter/2"), Code::Denied, "doesn't cover")
}

#[test]
fn a_repeated_join_that_meets_a_limit_is_not_said_to_be_refused() -> Result<()> {
    let cluster = start(1, &["limits.player.sessions=1"])?;
    let mut ada = repeat_a_join(&cluster, &player_token(&cluster, "ada"))?;
    is_refused(ada.answer(), Code::Expired, "1 sessions")?;
    is_refused(ada.join("counter/2"), Code::Limited, "1 sessions")
}

#[test]
fn a_client_whose_token_has_expired_hands_over_in_a_drain_and_resumes_after_a_crash() -> Result<()>
{
    let cluster = start(5, &[])?;
    let claims = fading("ada", 5);
    let token = cluster.credentials().mint(&claims);
    let ada = connect(&cluster, Config::new([cluster.client_url("n1")], &token))?;
    let counter = Line::join(cluster.tasks(), &ada, &Counter::at(1))?;
    outlive(&cluster, &claims)?;

    cluster.drain("n1")?;
    ensure!(counter.ask(Add(None))? == 1);
    let status = ada.status().borrow().clone();
    ensure!((status.handovers, status.resumes) == (1, 0), "{status:?}");
    cluster.kill(&status.node.unwrap())?;
    ensure!(counter.ask(Add(None))? == 2);
    let refusal = Line::join(cluster.tasks(), &ada, &Counter::at(2)).err();
    has(&format!("{refusal:?}"), "the token has expired")
}

#[test]
fn a_socket_moves_with_its_expired_token_and_stays_under_its_limits() -> Result<()> {
    let plan = plan(4, &["limits.player.bytes_per_second=20000"]);
    let cluster = Stage::start(Plan { network: NetworkKind::Best, ..plan })?;
    if cluster.skips_without_root() {
        return Ok(());
    }
    let door = cluster.overview()?.doors.remove(0);
    let claims = fading("ada", 4);
    let token = cluster.credentials().mint(&claims);
    let mut ada = RawClient::stranger_at(&cluster, &door.url);
    ada.hello(&token, None)?;
    ada.join("counter/1")?;
    outlive(&cluster, &claims)?;

    cluster.drain(&door.owner.unwrap())?;
    let target = ada.wait_for(|frame| match frame {
        DoorFrame::Moved { node } => Some(node),
        _ => None,
    })?;
    ada.post(None, "add", "x".repeat(50_000));
    ensure!(ada.answer()? == 1);
    ensure!(cluster.refusals(&target, "bytes")? == 1);
    Ok(())
}

#[test]
fn no_ban_is_set_or_lifted_by_an_order_that_was_refused_while_the_directory_stalled() -> Result<()>
{
    let cluster = Cluster::start(Plan { directory: DirectoryKind::Etcd, ..plan(1, &[]) })?;
    decant(&cluster, "ban mallory").exits_with(0)?;
    cluster.directory().pause_all()?;
    // The node may not have noticed yet, and then can't know what becomes of the order.
    let early = decant(&cluster, "ban alice").output()?.status.code();
    ensure!(matches!(early, Some(3 | 5)), "it ended with {early:?}");
    eventually(|| check!(!cluster.overview()?.directory_reachable, "it hasn't noticed"))?;
    decant(&cluster, "unban mallory").exits_with(5)?;
    cluster.directory().resume_all()?;

    eventually(|| decant(&cluster, "ban eve").exits_with(0))?;
    let bans = decant(&cluster, "bans").exits_with(0)?;
    ensure!(early == Some(3) || !bans.contains("alice"), "{bans}");
    has(&bans, "mallory")
}

#[test]
fn a_ban_disconnects_a_subject_everywhere_and_keeps_it_out_until_it_ends() -> Result<()> {
    let cluster = start(3, &[])?;
    let (token, nodes) = (player_token(&cluster, "auth0|eve"), cluster.running());
    let eves: Result<Vec<_>, _> = nodes.iter().map(|node| log_in(&cluster, node, &token)).collect();
    let library = cluster.connect("auth0|eve", false)?;
    let mut bystander = RawClient::joined(&cluster, "n2", "counter/1");

    decant(&cluster, "ban auth0|eve --reason cheating").exits_with(0)?;
    for mut eve in eves? {
        is_refused(eve.wait_for(Some), Code::Denied, "banned: cheating")?;
    }
    eventually(|| has(&format!("{:?}", library.status().borrow().ended), "banned"))?;
    has(&decant(&cluster, "bans").exits_with(0)?, "until it is lifted  cheating")?;
    ensure!(bystander.ask("add")? == 1);
    is_counted(&cluster, "banned")?;
    let newcomer = &cluster.add(1)?[0];
    cluster.wait_settled()?;
    is_refused(log_in(&cluster, newcomer, &token), Code::Denied, "banned")?;

    decant(&cluster, "unban auth0|eve").exits_with(0)?;
    let mut eve = log_in(&cluster, newcomer, &token)?;
    has(&decant(&cluster, "unban auth0|eve").exits_with(2)?, "is not banned")?;
    decant(&cluster, "ban auth0|eve --for 0s").exits_with(2)?;
    decant(&cluster, "ban auth0|eve --for 2s").exits_with(0)?;
    is_refused(eve.wait_for(Some), Code::Denied, "banned")?;
    thread::sleep(Duration::from_secs(2));
    log_in(&cluster, "n3", &token)?;
    has(&decant(&cluster, "bans").exits_with(0)?, "Nobody is banned")
}
