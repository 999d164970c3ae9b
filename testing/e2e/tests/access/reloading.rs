//! Keys and certificates change under a running cluster.

use std::{
    fs,
    panic::{AssertUnwindSafe, catch_unwind},
    sync::Arc,
    thread,
    time::{Duration, SystemTime},
};

use anyhow::{Context, Result, ensure};
use decant_credentials::{Claims, Credentials, END_MARK, Keys, file};
use decant_harness::{
    check,
    cluster::{Cluster, Disk, NetworkKind, Plan},
    crowd::Crowd,
    eventually,
    raw::{RawClient, dial},
    stage::Stage,
};
use decant_wire::{ClientFrame, Code, DoorFrame};
use jsonwebtoken::{EncodingKey, Header};
use rustls::pki_types::{CertificateDer, pem::PemObject};
use tungstenite::Connector;

use crate::{
    command::{Exits, decant, has},
    is_refused, log_in, plan, player_token,
    provider::{Key, Provider},
    start,
};

const DAY: Duration = Duration::from_secs(86_400);

/// Replaces some files, and waits until every node has taken them into use.
fn install(cluster: &Cluster, files: &[(&str, &str)]) -> Result<()> {
    let reloads = |node: &String| cluster.log(node).matches("reloaded the credentials").count();
    let before: Vec<_> =
        cluster.running().iter().map(|node| (node.clone(), reloads(node))).collect();
    for (name, text) in files {
        let draft = cluster.credentials_dir().join("draft");
        fs::write(&draft, text)?;
        fs::rename(draft, cluster.credentials_dir().join(name))?;
    }
    eventually(|| check!(before.iter().all(|(node, count)| reloads(node) > *count), "no reload"))
}

fn key_file(keys: &[&str]) -> String {
    format!("{}\n{END_MARK}\n", keys.join("\n"))
}

/// Whether a client that trusts only this authority can open a WebSocket to `n1`.
fn is_trusted_by(cluster: &Cluster, ca: &str) -> Result<bool> {
    let mut roots = rustls::RootCertStore::empty();
    roots.add(CertificateDer::from_pem_slice(ca.as_bytes())?)?;
    let tls = rustls::ClientConfig::builder_with_provider(
        rustls::crypto::aws_lc_rs::default_provider().into(),
    );
    let tls = tls.with_safe_default_protocol_versions()?.with_root_certificates(roots);
    let (url, tls) =
        (cluster.client_url("n1"), Connector::Rustls(Arc::new(tls.with_no_client_auth())));
    Ok(tungstenite::client_tls_with_config(&url, dial(&url), None, Some(tls)).is_ok())
}

#[test]
fn token_keys_and_the_admin_token_change_and_no_connection_notices() -> Result<()> {
    let cluster = start(1, &[])?;
    let (old, new) = (cluster.credentials(), Credentials::generate(&[])?);
    let claims = Claims::new("ada", ["*"], DAY);
    let mut early = RawClient::joined(&cluster, "n1", "counter/1");
    is_refused(log_in(&cluster, "n1", &new.mint(&claims)), Code::Denied, "not signed")?;

    install(&cluster, &[(file::TOKEN_KEY, &key_file(&[&new.token_key, &old.token_key]))])?;
    log_in(&cluster, "n1", &old.mint(&claims))?;
    log_in(&cluster, "n1", decant(&cluster, "token ada *").exits_with(0)?.lines().next().unwrap())?;
    // Taking the old key out revokes it, so a connection must have renewed by then.
    early.send(&ClientFrame::Renew { token: new.mint(&Claims::new("player", ["*"], DAY)) });
    early.wait_for(|frame| matches!(frame, DoorFrame::Renewed).then_some(()))?;
    install(&cluster, &[(file::TOKEN_KEY, &key_file(&[&new.token_key]))])?;
    is_refused(log_in(&cluster, "n1", &old.mint(&claims)), Code::Denied, "not signed")?;
    log_in(&cluster, "n1", &new.mint(&claims))?;

    cluster.status("n1")?;
    install(&cluster, &[(file::ADMIN_TOKEN, &new.admin_token)])?;
    ensure!(cluster.status("n1").is_err(), "the old token still works on an open connection");
    has(&cluster.admin_get("n1", "/v1/status", &new.admin_token)?, "200 OK")?;
    check!(early.ask("add")? == 1, "the connection was lost")
}

#[test]
fn a_public_key_in_place_of_the_secret_signs_no_token() -> Result<()> {
    let cluster = start(1, &[])?;
    let jwk = r#"{"kty":"OKP","crv":"Ed25519","x":"11qYAYKxCrfVS_7TyWQHOg7hcvPapiMlrwIaaPcHURo"}"#;
    fs::write(cluster.credentials_dir().join(file::TOKEN_KEY), jwk)?;
    cluster.switch_off("n1", Disk::Kept)?;
    cluster.restart("n1")?;
    cluster.wait_settled()?;
    let (claims, key) =
        (Claims::new("anybody", ["*"], DAY), EncodingKey::from_secret(jwk.as_ref())?);
    let forged = jsonwebtoken::encode(&Header::default(), &claims.backend(), &key)?;
    is_refused(log_in(&cluster, "n1", &forged), Code::Denied, "not signed")?;
    has(&decant(&cluster, "token ada *").exits_with(2)?, "public key")
}

#[test]
fn the_command_signs_with_the_private_key_of_a_studios_own_login() -> Result<()> {
    let (cluster, pair) = (start(1, &[])?, rcgen::KeyPair::generate()?);
    let private = cluster.credentials_dir().with_file_name("login.key");
    fs::write(&private, pair.serialize_pem())?;
    fs::write(cluster.credentials_dir().join(file::TOKEN_KEY), pair.public_key_pem())?;
    cluster.switch_off("n1", Disk::Kept)?;
    cluster.restart("n1")?;
    cluster.wait_settled()?;
    has(&decant(&cluster, "actor call counter/1 add").exits_with(2)?, "--signing-key")?;
    let signed = |line| {
        let mut command = decant(&cluster, line);
        command.env("DECANT_SIGNING_KEY", &private);
        command
    };
    let token = signed("token ada * --json").json(0)?;
    log_in(&cluster, "n1", token["token"].as_str().context("no token")?)?;
    has(&signed("actor call counter/1 add").exits_with(0)?, "1")?;
    let findings = String::from_utf8(signed("doctor --json").output()?.stdout)?;
    check!(findings.contains("findings") && !findings.contains("login"), "{findings}")
}

#[test]
fn running_nodes_take_a_new_authority_and_link_with_a_node_that_has_only_that() -> Result<()> {
    let cluster = start(3, &[])?;
    let crowd = Crowd::start(&cluster)?;
    let new = Credentials::generate(&[])?;
    install(&cluster, &[(file::CA, &(cluster.credentials().ca.clone() + &new.ca))])?;
    install(
        &cluster,
        &[(file::PEER_CERTIFICATE, &new.peer_certificate), (file::PEER_KEY, &new.peer_key)],
    )?;
    install(&cluster, &[(file::CA, &new.ca)])?;

    // The command reads the new authority from the folder, and asks every node through the first.
    cluster.add(1)?;
    eventually(|| {
        let status = decant(&cluster, "status --json").json(0)?;
        check!(status["nodes"]["active"] == 4 && status["settled"] == true, "it says {status}")
    })?;
    crowd.finish_undisturbed()
}

#[test]
fn a_new_door_certificate_is_shown_and_a_broken_or_fading_one_is_reported() -> Result<()> {
    let cluster = start(1, &[])?;
    let mut early = RawClient::joined(&cluster, "n1", "counter/1");
    let host = cluster.door_addresses()[0].ip().to_string();
    let new = Credentials::generate(std::slice::from_ref(&host))?;
    let status = |code| decant(&cluster, "status").exits_with(code);

    fs::write(cluster.credentials_dir().join(file::DOOR_CERTIFICATE), &new.door_certificate)?;
    eventually(|| has(&status(0)?, "n1: it keeps its old credentials"))?;
    log_in(&cluster, "n1", &player_token(&cluster, "ada"))?;
    install(&cluster, &[(file::DOOR_KEY, &new.door_key)])?;
    ensure!(
        is_trusted_by(&cluster, &new.ca)? && !is_trusted_by(&cluster, &cluster.credentials().ca)?
    );

    let install_one_that_ends = |end: SystemTime| {
        let mut fading = rcgen::CertificateParams::new([host.clone()])?;
        (fading.not_before, fading.not_after) = ((end - DAY * 90).into(), end.into());
        let certificate = fading.self_signed(&rcgen::KeyPair::from_pem(&new.door_key)?)?;
        install(&cluster, &[(file::DOOR_CERTIFICATE, &certificate.pem())])
    };
    ensure!(!status(0)?.contains("certificate"));
    install_one_that_ends(SystemTime::now() + DAY * 10)?;
    eventually(|| {
        has(&status(0)?, "n1: the certificate of credentials.door_certificate expires at")
    })?;
    install_one_that_ends(SystemTime::now() - DAY)?;
    eventually(|| has(&status(6)?, "credentials.door_certificate expired at"))?;
    check!(early.ask("add")? == 1, "the connection was lost")
}

/// How `revoked.keys` names the key of these credentials.
fn key_name(credentials: &Credentials) -> Result<String> {
    Ok(Keys::parse(&credentials.token_key)?.fingerprints().collect())
}

fn is_warned_of(cluster: &Cluster, words: &str) -> Result<()> {
    eventually(|| has(&cluster.status("n1")?.warnings.join("\n"), words))
}

#[test]
fn a_key_is_revoked_whatever_else_is_wrong_with_the_credentials() -> Result<()> {
    let cluster = start(1, &[])?;
    let (folder, claims) = (cluster.credentials_dir(), Claims::new("ada", ["*"], DAY));
    let [first, second] = [Credentials::generate(&[])?, Credentials::generate(&[])?];
    let (own, others) = (&cluster.credentials().token_key, [&*first.token_key, &second.token_key]);
    install(&cluster, &[(file::TOKEN_KEY, &key_file(&[own, others[0], others[1]]))])?;
    let is_revoked = |key: &Credentials| {
        eventually(|| {
            is_refused(log_in(&cluster, "n1", &key.mint(&claims)), Code::Denied, "not signed")
        })
    };

    fs::write(folder.join(file::DOOR_KEY), &first.door_key)?;
    fs::remove_file(folder.join(file::PEER_KEY))?;
    fs::write(folder.join(file::ADMIN_TOKEN), "")?;
    is_warned_of(&cluster, "it keeps its old credentials")?;
    install(&cluster, &[(file::TOKEN_KEY, &key_file(&[own, others[1]]))])?;
    is_revoked(&first)?;

    fs::write(folder.join(file::TOKEN_KEY), "")?;
    install(&cluster, &[(file::REVOKED_KEYS, &key_name(&second)?)])?;
    is_revoked(&second)?;
    log_in(&cluster, "n1", &player_token(&cluster, "ada"))?;
    Ok(())
}

#[test]
fn a_file_that_is_missing_or_cut_short_ends_no_session_and_lets_no_revoked_key_in() -> Result<()> {
    let provider = Provider::start(vec![Key::new("one")?.jwk()])?;
    let cluster = start(
        1,
        &[&format!("oidc=[{}]", provider.table("/", "audience = 'game', actors = ['*']"))],
    )?;
    let (folder, own) = (cluster.credentials_dir(), cluster.credentials());
    let leaked = Credentials::generate(&[])?;
    let whole = key_file(&[&leaked.token_key, &own.token_key]);
    install(&cluster, &[(file::REVOKED_KEYS, &format!("some#other\n{}\n", key_name(&leaked)?))])?;
    install(&cluster, &[(file::TOKEN_KEY, &whole)])?;
    let mut early = RawClient::joined(&cluster, "n1", "counter/1");
    let forged = leaked.mint(&Claims::new("eve", ["*"], DAY));

    fs::remove_file(folder.join(file::TOKEN_KEY))?;
    is_warned_of(&cluster, "token_key: the file is gone")?;
    fs::write(folder.join(file::TOKEN_KEY), &whole[..whole.len() - 10 - END_MARK.len()])?;
    is_warned_of(&cluster, "token_key: the file is cut short")?;
    fs::write(folder.join(file::ADMIN_TOKEN), &own.admin_token[..20])?;
    is_warned_of(&cluster, "admin_token: the file is cut short")?;
    fs::write(folder.join(file::REVOKED_KEYS), "")?;
    is_warned_of(&cluster, "revoked_keys: the file is empty or gone")?;
    is_refused(log_in(&cluster, "n1", &forged), Code::Denied, "not signed")?;
    install(&cluster, &[(file::REVOKED_KEYS, "some#other\nanother#one\n")])?;
    is_refused(log_in(&cluster, "n1", &forged), Code::Denied, "not signed")?;
    check!(early.ask("add")? == 1, "the connection was lost")
}

#[test]
fn a_balancer_that_passes_tls_through_keeps_its_nodes_when_their_authority_changes() -> Result<()> {
    let (network, balancer_notice_s) = (NetworkKind::HaproxyPassthrough, Some(1));
    let cluster = Stage::start(Plan { network, balancer_notice_s, ..plan(1, &[]) })?;
    let new = Credentials::generate(&[])?;
    install(&cluster, &[(file::CA, &(cluster.credentials().ca.clone() + &new.ca))])?;
    install(
        &cluster,
        &[(file::PEER_CERTIFICATE, &new.peer_certificate), (file::PEER_KEY, &new.peer_key)],
    )?;
    // The balancer checks every second, and one failure is enough.
    thread::sleep(Duration::from_secs(3));
    let connect = || RawClient::stranger_at(&cluster, &cluster.doors()[0]);
    let mut client =
        eventually(|| catch_unwind(AssertUnwindSafe(connect)).ok().context("it has no node"))?;
    Ok(client.hello(&player_token(&cluster, "ada"), None)?)
}

#[test]
fn a_token_key_that_stays_cut_at_the_end_of_a_line_ends_no_session() -> Result<()> {
    let (cluster, first) = (start(1, &[])?, Credentials::generate(&[])?.token_key);
    let whole = key_file(&[&first, &cluster.credentials().token_key]);
    install(&cluster, &[(file::TOKEN_KEY, &whole)])?;
    let mut early = RawClient::joined(&cluster, "n1", "counter/1");
    fs::write(cluster.credentials_dir().join(file::TOKEN_KEY), &whole[..=first.len()])?;
    is_warned_of(&cluster, "token_key: the file may be cut short")?;
    log_in(&cluster, "n1", &player_token(&cluster, "ada"))?;
    check!(early.ask("add")? == 1, "the session has ended")
}

/// Or the mark could be forgotten until the day of the cut.
#[test]
fn several_token_keys_are_not_taken_without_the_mark_of_their_end() -> Result<()> {
    let (cluster, first) = (start(1, &[])?, Credentials::generate(&[])?.token_key);
    let keys = format!("{first}\n{}\n", cluster.credentials().token_key);
    fs::write(cluster.credentials_dir().join(file::TOKEN_KEY), keys)?;
    is_warned_of(&cluster, "end it in the line `# end`")
}

#[test]
fn a_token_key_that_is_appended_without_a_line_feed_ends_no_session() -> Result<()> {
    let (cluster, new) = (start(1, &[])?, Credentials::generate(&[])?);
    let mut early = RawClient::joined(&cluster, "n1", "counter/1");
    let old = fs::read_to_string(cluster.credentials_dir().join(file::TOKEN_KEY))?;
    install(&cluster, &[(file::TOKEN_KEY, &format!("{old}{}\n{END_MARK}\n", new.token_key))])?;
    log_in(&cluster, "n1", &new.mint(&Claims::new("ada", ["*"], DAY)))?;
    log_in(&cluster, "n1", &player_token(&cluster, "ada"))?;
    check!(early.ask("add")? == 1, "the session has ended")
}

#[test]
fn a_key_that_is_appended_to_a_secret_of_ones_own_is_refused() -> Result<()> {
    let cluster = start(1, &["credentials.token_key_is_secret=true"])?;
    let mut early = RawClient::joined(&cluster, "n1", "counter/1");
    let both =
        format!("{}\nanother secret of one's own, which is long", cluster.credentials().token_key);
    fs::write(cluster.credentials_dir().join(file::TOKEN_KEY), both)?;
    is_warned_of(&cluster, "the whole file is one secret")?;
    check!(early.ask("add")? == 1, "the session has ended")
}

#[test]
fn a_bad_line_holds_up_no_revocation_and_no_node_starts_with_it() -> Result<()> {
    let cluster = start(1, &[])?;
    let key = key_name(cluster.credentials())?.to_uppercase();
    install(&cluster, &[(file::REVOKED_KEYS, &format!("leaked on Friday\r\"{key}\" # ours\r"))])?;
    let token = player_token(&cluster, "ada");
    eventually(|| is_refused(log_in(&cluster, "n1", &token), Code::Denied, "not signed"))?;
    is_warned_of(&cluster, "revoked_keys: line 1 revokes nothing")?;

    cluster.kill("n1")?;
    cluster.restart("n1")?;
    eventually(|| has(&cluster.log("n1"), "error: bad configuration: credentials.revoked_keys"))
}

#[test]
fn a_node_starts_with_marked_files_and_with_a_certificate_and_its_key_in_one() -> Result<()> {
    let cluster = start(1, &["credentials.token_key_is_secret=true"])?;
    let (folder, own) = (cluster.credentials_dir(), cluster.credentials());
    cluster.kill("n1")?;
    let door = format!("{}{}", own.door_certificate, own.door_key);
    for (name, text) in [
        (file::CA, &own.ca),
        (file::PEER_KEY, &own.peer_key),
        (file::DOOR_CERTIFICATE, &door),
        (file::DOOR_KEY, &door),
        (file::TOKEN_KEY, &own.token_key),
        (file::ADMIN_TOKEN, &own.admin_token),
    ] {
        fs::write(folder.join(name), format!("\u{feff}{}", text.replace('\n', "\r\n")))?;
    }
    cluster.restart("n1")?;
    cluster.wait_settled()?;
    log_in(&cluster, "n1", &player_token(&cluster, "ada"))?;
    Ok(())
}

#[test]
fn a_restart_trusts_no_key_again_whose_revocation_was_lost_by_a_slip() -> Result<()> {
    let cluster = start(1, &[])?;
    let (token, path) =
        (player_token(&cluster, "ada"), cluster.credentials_dir().join(file::REVOKED_KEYS));
    let is_revoked = || is_refused(log_in(&cluster, "n1", &token), Code::Denied, "not signed");
    install(&cluster, &[(file::REVOKED_KEYS, &key_name(cluster.credentials())?)])?;
    eventually(is_revoked)?;
    fs::remove_file(path)?;
    is_warned_of(&cluster, "revoked_keys: the file is empty or gone")?;

    cluster.kill("n1")?;
    cluster.restart("n1")?;
    cluster.wait_settled()?;
    is_revoked()?;
    is_warned_of(&cluster, "revoked_keys: the file is empty or gone")
}

#[test]
fn a_node_with_a_new_disk_trusts_no_key_that_the_cluster_has_revoked() -> Result<()> {
    let cluster = start(3, &[])?;
    let token = player_token(&cluster, "ada");
    install(&cluster, &[(file::REVOKED_KEYS, &key_name(cluster.credentials())?)])?;
    fs::remove_file(cluster.credentials_dir().join(file::REVOKED_KEYS))?;
    is_warned_of(&cluster, "revoked_keys: the file is empty or gone")?;

    // In the end no node is left that has read the file.
    for node in cluster.running() {
        cluster.switch_off(&node, Disk::Empty)?;
        cluster.restart(&node)?;
        cluster.wait_settled()?;
        is_refused(log_in(&cluster, &node, &token), Code::Denied, "not signed")?;
    }
    Ok(())
}

#[test]
fn a_key_that_one_node_has_revoked_stays_so_when_that_node_dies() -> Result<()> {
    let cluster = start(4, &[])?;
    let (token, own) = (player_token(&cluster, "ada"), cluster.credentials_dir().join("own.keys"));
    let is_revoked = || is_refused(log_in(&cluster, "n1", &token), Code::Denied, "not signed");
    install(&cluster, &[(file::REVOKED_KEYS, "none")])?;
    fs::write(&own, key_name(cluster.credentials())?)?;
    cluster.kill("n4")?;
    cluster.set_own_settings("n4", &[&format!("credentials.revoked_keys={own:?}")])?;
    cluster.restart("n4")?;
    eventually(is_revoked)?;

    // The others' files have then lacked the key for as long as it takes to trust one again.
    thread::sleep(Duration::from_secs(61));
    cluster.kill("n4")?;
    thread::sleep(Duration::from_secs(5));
    is_revoked()
}

#[test]
fn a_public_key_that_is_added_below_a_secret_ends_no_session() -> Result<()> {
    let cluster = start(1, &[])?;
    let mut early = RawClient::joined(&cluster, "n1", "counter/1");
    let public = rcgen::KeyPair::generate()?.public_key_pem();
    let both = key_file(&[&cluster.credentials().token_key, &public]);
    install(&cluster, &[(file::TOKEN_KEY, &both)])?;
    log_in(&cluster, "n1", &player_token(&cluster, "ada"))?;
    check!(early.ask("add")? == 1, "the session has ended")
}
