//! Logins with the tokens of OIDC providers.

use std::{path::Path, time::Instant};

use anyhow::{Result, ensure};
use decant::Actor;
use decant_client::{Client, Config};
use decant_e2e::{
    guest::WhoAmI,
    troublemaker::{Add, Counter},
};
use decant_harness::{check, cluster::Cluster, eventually, raw::RawClient, stage::Line};
use decant_wire::{Channel, ClientFrame, Code, DoorFrame, binary};
use jsonwebtoken::{EncodingKey, Header};
use serde_json::json;

use crate::{
    command::{Exits, decant, has},
    is_counted, is_refused, log_in, player_token,
    provider::{Key, Provider},
    start,
};

/// What the actor sees of a client with this token: its subject, its kind and its `email`.
fn visit(cluster: &Cluster, token: &str, actor: &str) -> Result<(String, bool, Option<String>)> {
    let mut client = log_in(cluster, "n1", token)?;
    client.join(actor)?;
    Ok(client.call(&WhoAmI("email".into()))?)
}

#[test]
fn tokens_shaped_like_those_of_three_providers_reach_the_actors_that_the_rules_give() -> Result<()>
{
    let key = Key::new("one")?;
    // Keycloak lists a key for encryption too, and anybody may list a kind that is unknown here.
    let others = [
        json!({"kid": "e", "kty": "RSA", "alg": "RSA-OAEP", "use": "enc", "n": "AQAB", "e": "AQAB"}),
        json!({"kty": "future"}),
    ];
    let provider = Provider::start([&others[..], &[key.jwk()]].concat())?;
    let url = &provider.url;
    let tables = [
        provider.table("/", "audience = 'https://api.game', subject_prefix = 'a:', actors = ['guest/{sub}', 'guest/guild-{https://game.example/guilds}'], rules = [{ claim = 'scope', has = 'serve', actors = ['*'], backend = true }]"),
        provider.table("/my-project", &format!("audience = 'my-project', subject_prefix = 'f:', jwks_url = '{url}/keys', actors = ['guest/{{sub}}']")),
        provider.table("/realms/game", "audience = ['web', 'app'], subject_prefix = 'k:', rules = [{ claim = 'realm_access.roles', has = 'judge', actors = ['guest/court-*'] }]"),
    ];
    let cluster = start(1, &[&format!("oidc=[{}]", tables.join(","))])?;
    let is_denied = |token: &str, actor| {
        is_refused(log_in(&cluster, "n1", token)?.join(actor), Code::Denied, "doesn't cover")
    };

    let auth0 = json!({"iss": format!("{url}/"), "sub": "auth0|7", "aud": ["https://api.game", "userinfo"], "scope": "openid profile", "https://game.example/guilds": [4, "red", "*"]});
    let token = key.sign(auth0);
    ensure!(visit(&cluster, &token, "guest/a:auth0|7")? == ("a:auth0|7".into(), false, None));
    visit(&cluster, &token, "guest/guild-4")?;
    visit(&cluster, &token, "guest/guild-red")?;
    is_denied(&token, "guest/guild-blue")?;
    let server = json!({"iss": format!("{url}/"), "sub": "x@clients", "aud": "https://api.game", "scope": "read serve"});
    ensure!(visit(&cluster, &key.sign(server), "guest/any")?.1, "it is a backend");

    // The claims of the cluster's own tokens give a provider's token nothing.
    let firebase = json!({"iss": format!("{url}/my-project"), "aud": "my-project", "sub": "u1", "user_id": "u1", "email": "ada@example.com", "firebase": {"sign_in_provider": "password"}, "actors": ["*"], "backend": true});
    let token = key.sign(firebase);
    ensure!(
        visit(&cluster, &token, "guest/f:u1")?
            == ("f:u1".into(), false, Some("ada@example.com".into()))
    );
    is_denied(&token, "guest/f:u2")?;

    let keycloak = |role| {
        key.sign(json!({"iss": format!("{url}/realms/game"), "aud": ["app", "account"], "sub": "9", "typ": "Bearer", "realm_access": {"roles": ["offline_access", role]}}))
    };
    visit(&cluster, &keycloak("judge"), "guest/court-1")?;
    is_denied(&keycloak("player"), "guest/court-1")?;
    visit(&cluster, &player_token(&cluster, "own"), "guest/any").map(drop)
}

#[test]
fn a_token_that_is_forged_or_meant_for_others_is_told_what_is_wrong() -> Result<()> {
    let key = Key::new("one")?;
    let provider = Provider::start(vec![key.jwk()])?;
    let cluster = start(
        1,
        &[&format!("oidc=[{}]", provider.table("/", "audience = 'game', actors = ['*']"))],
    )?;
    let issuer = format!("{}/", provider.url);
    let good = json!({"iss": issuer, "aud": "game", "sub": "ada", "exp": u32::MAX});
    let with = |claim: &str, value: serde_json::Value| {
        let mut claims = good.clone();
        claims[claim] = value;
        claims.as_object_mut().unwrap().retain(|_, value| !value.is_null());
        key.sign(claims)
    };
    let by_secret = |secret: &str| {
        let header = Header { kid: Some("one".into()), ..Header::default() };
        jsonwebtoken::encode(&header, &good, &EncodingKey::from_secret(secret.as_bytes())?)
    };
    let cases = [
        (with("aud", json!("shop")), "another service"),
        (with("aud", json!(null)), "another service"),
        (with("iss", json!(provider.url)), "letter for letter"),
        (with("sub", json!(null)), "`sub`"),
        (with("nbf", json!(u32::MAX)), "not valid yet"),
        (Key::new("one")?.sign(good.clone()), "not signed"),
        (Key::new("made-up")?.sign(good.clone()), "no key with the token's `kid`"),
        (by_secret(&key.jwk().to_string())?, "not signed"),
        (by_secret(&cluster.credentials().token_key)?, "not signed"),
    ];
    log_in(&cluster, "n1", &key.sign(good.clone()))?;
    for (token, words) in cases {
        is_refused(log_in(&cluster, "n1", &token), Code::Denied, words)?;
    }
    is_counted(&cluster, "bad_token")
}

#[test]
fn a_new_key_works_at_once_and_a_withdrawn_one_stops() -> Result<()> {
    let [old, new, newest] = [Key::new("old")?, Key::new("new")?, Key::new("newest")?];
    let (provider, began) = (Provider::start(vec![old.jwk()])?, Instant::now());
    let cluster = start(
        1,
        &[&format!("oidc=[{}]", provider.table("/", "audience = 'game', actors = ['*']"))],
    )?;
    let token = |key: &Key| {
        key.sign(json!({"iss": format!("{}/", provider.url), "aud": "game", "sub": "ada"}))
    };
    let mut early = log_in(&cluster, "n1", &token(&old))?;

    // What follows the hello, in its message and after it, waits with it.
    provider.state().keys.push(new.jwk());
    let (mut eager, mut message) = (RawClient::stranger(&cluster, "n1"), Vec::new());
    let join = ClientFrame::Join {
        channel: Channel(1),
        actor: "counter/1".parse()?,
        subscribe: false,
        repeat: None,
        stamp: None,
    };
    binary::encode_client(
        &ClientFrame::Hello {
            token: token(&new),
            session: None,
            epoch: 0,
            window: 0,
            clock: false,
        },
        &mut message,
    );
    binary::encode_client(&join, &mut message);
    eager.socket.send(message.into())?;
    ensure!(eager.ask("add")? == 1);

    provider.state().keys = vec![newest.jwk()];
    early.send(&ClientFrame::Renew { token: token(&newest) });
    ensure!(early.frame() == Some(DoorFrame::Renewed));
    let mut stale: Vec<_> = (0..20).map(|_| RawClient::stranger(&cluster, "n1")).collect();
    for client in &mut stale {
        client.send(&ClientFrame::Hello {
            token: token(&old),
            session: None,
            epoch: 0,
            window: 0,
            clock: false,
        });
    }
    stale.iter_mut().try_for_each(|it| is_refused(it.wait_for(Some), Code::Denied, "`kid`"))?;
    ensure!(eager.ask("add")? == 2, "an open connection outlives its key");
    let fetches = provider.state().fetches as u64;
    check!(fetches <= began.elapsed().as_secs() / 2 + 1, "unknown keys caused {fetches} fetches")
}

#[test]
fn what_follows_a_renewal_waits_with_it_for_a_new_key() -> Result<()> {
    let keys = [Key::new("old")?, Key::new("new")?, Key::new("newer")?, Key::new("unlisted")?];
    let provider = Provider::start(vec![keys[0].jwk()])?;
    let table = provider.table("/", "audience = 'game', actors = ['guest/{hall}']");
    let cluster = start(1, &[&format!("oidc=[{table}]")])?;
    let token = |key: usize, hall| {
        let issuer = format!("{}/", provider.url);
        keys[key].sign(json!({"iss": issuer, "aud": "game", "sub": "ada", "hall": hall}))
    };
    let renew = |key, hall| ClientFrame::Renew { token: token(key, hall) };
    let answer = |ada: &mut RawClient| {
        ada.wait_for(|frame| match frame {
            DoorFrame::Renewed => Some(None),
            DoorFrame::RenewFailed { why } => Some(Some(why.code)),
            _ => None,
        })
    };
    let mut ada = log_in(&cluster, "n1", &token(0, "blue"))?;

    // In the same message, and in the next.
    provider.state().keys.push(keys[1].jwk());
    let actor = "guest/red".parse()?;
    let join = ClientFrame::Join {
        channel: Channel(1),
        actor,
        subscribe: false,
        repeat: None,
        stamp: None,
    };
    let mut message = Vec::new();
    [renew(1, "red"), join].iter().for_each(|frame| binary::encode_client(frame, &mut message));
    ada.socket.send(message.into())?;
    ensure!(ada.call(&WhoAmI("hall".into()))?.2.as_deref() == Some("red"));

    // Each gets its answer, in order.
    provider.state().keys.push(keys[2].jwk());
    [2, 3, 0].into_iter().for_each(|key| ada.send(&renew(key, "red")));
    for expected in [None, Some(Code::Denied), None] {
        ensure!(answer(&mut ada)? == expected);
    }

    provider.state().is_down = true;
    ada.send(&renew(3, "green"));
    ensure!(answer(&mut ada)? == Some(Code::Unavailable));
    // The provider can't answer while this is held, and is known to be down.
    let stuck = provider.state();
    let began = Instant::now();
    ada.send(&renew(3, "green"));
    ensure!(ada.call(&WhoAmI("hall".into()))?.2.as_deref() == Some("red"));
    drop(stuck);
    check!(began.elapsed().as_secs() < 5, "it waited for a fetch")
}

#[test]
fn a_provider_that_is_down_is_reported_and_known_keys_go_on_working() -> Result<()> {
    let key = Key::new("one")?;
    let provider = Provider::start(vec![key.jwk()])?;
    provider.state().is_down = true;
    let table = provider.table("/", "audience = 'game', actors = ['*'], refresh_s = 1");
    let cluster = start(1, &[&format!("oidc=[{table}]")])?;
    let token = key.sign(json!({"iss": format!("{}/", provider.url), "aud": "game", "sub": "ada"}));
    is_refused(log_in(&cluster, "n1", &token), Code::Unavailable, "try again")?;
    has(&decant(&cluster, "status").exits_with(6)?, "so its users can't log in")?;
    is_counted(&cluster, "keys_unavailable")?;

    provider.state().is_down = false;
    log_in(&cluster, "n1", &token)?;
    provider.state().is_down = true;
    eventually(|| has(&decant(&cluster, "status").exits_with(0)?, "503"))?;
    log_in(&cluster, "n1", &token)?;
    Ok(())
}

#[test]
fn a_library_fetches_a_token_to_resume_with_once_its_key_is_withdrawn() -> Result<()> {
    let [old, new] = [Key::new("old")?, Key::new("new")?];
    let provider = Provider::start(vec![old.jwk()])?;
    let table = provider.table("/", "audience = 'game', actors = ['*'], refresh_s = 1");
    let cluster = start(4, &[&format!("oidc=[{table}]")])?;
    let claims = json!({"iss": format!("{}/", provider.url), "aud": "game", "sub": "ada"});
    let [first, next] = [&old, &new].map(|key| key.sign(claims.clone()));
    let config =
        Config::new([cluster.client_url("n1")], &first).trust(&cluster.credentials().ca)?;
    let config = config.renew_with(move || std::future::ready(Some(next.clone())));
    let ada = cluster.tasks().block_on(Client::connect(config))?;
    let counter = Line::join(cluster.tasks(), &ada, &Counter::at(1))?;
    ensure!(counter.ask(Add(None))? == 1);

    provider.state().keys = vec![new.jwk()];
    for node in cluster.running() {
        eventually(|| is_refused(log_in(&cluster, &node, &first), Code::Denied, "`kid`"))?;
    }
    cluster.kill("n1")?;
    check!(counter.ask(Add(None))? == 2, "the count is wrong")
}

#[test]
fn a_providers_last_key_can_be_withdrawn() -> Result<()> {
    let key = Key::new("one")?;
    let provider = Provider::start(vec![key.jwk()])?;
    let table = provider.table("/", "audience = 'game', actors = ['*'], refresh_s = 1");
    let cluster = start(1, &[&format!("oidc=[{table}]")])?;
    let token = key.sign(json!({"iss": format!("{}/", provider.url), "aud": "game", "sub": "ada"}));
    log_in(&cluster, "n1", &token)?;
    provider.state().keys.clear();
    eventually(|| has(&cluster.problems()?.join("\n"), "lists no key"))?;
    is_refused(log_in(&cluster, "n1", &token), Code::Denied, "")
}

#[test]
fn a_node_without_a_providers_keys_is_ready_only_while_no_other_has_them() -> Result<()> {
    let provider = Provider::start(vec![Key::new("one")?.jwk()])?;
    let cluster = start(
        3,
        &[&format!("oidc=[{}]", provider.table("/", "audience = 'game', actors = ['*']"))],
    )?;
    let answers =
        |node, words| eventually(|| has(&cluster.admin_get(node, "/readyz", "none")?, words));
    eventually(|| check!(provider.state().fetches >= 3, "the nodes have yet to ask"))?;
    provider.state().is_down = true;
    let restart = |node| {
        cluster.kill(node)?;
        cluster.restart(node)?;
        eventually(|| check!(cluster.status(node)?.ready, "it has yet to join"))
    };
    restart("n1")?;
    answers("n1", "no keys")?;
    answers("n2", "200 OK")?;
    // Backends with the cluster's own tokens must still get in.
    ["n2", "n3"].into_iter().try_for_each(restart)?;
    answers("n1", "200 OK")
}

#[test]
fn a_bad_table_names_its_key() -> Result<()> {
    let reference = include_str!("../../../../docs/configuration.md");
    let example = |block: &str| block.split("```").next().unwrap().to_owned();
    let mut examples = reference.split("```toml").skip(1).map(example);
    let node = examples.next().unwrap();
    let table = examples.find(|it| it.contains("[[oidc]]")).unwrap();
    let load =
        |tables: &str| decant_node::Config::parse(&format!("{node}{tables}"), Path::new("/"));
    load(&table)?;
    let cases = [
        (table.replace("https:", "http:"), "oidc[0].issuer: keys are fetched"),
        (format!("{table}jwks_url = 'keys.json'"), "oidc[0].jwks_url: "),
        (table.replace("audience = \"game\"", ""), "oidc[0].audience: this key is required"),
        (table.replace("audience = \"game\"", "audience = []"), "oidc[0].audience: name one"),
        (table.replace("{sub}", "{sub"), "oidc[0].actors[0]: write an address"),
        (table.replace("player/{sub}", "{kind}/1"), "oidc[0].actors[0]: write an address"),
        (table.replace("room/*", "*/7"), "oidc[0].actors[2]: write an address"),
        (table.replace("has =", "is ="), "oidc[0].rules[0].is: unknown field"),
        (table.repeat(2), "oidc[1].issuer: it is listed twice"),
        (table.replace("realms", "other") + &table, "oidc[1].subject_prefix: "),
    ];
    cases.iter().try_for_each(|(tables, words)| has(&load(tables).unwrap_err().to_string(), words))
}
