//! The Helm chart, as far as it can be tried without Kubernetes. `make kubernetes` tries the rest.

use std::{fs, os::unix::fs::symlink, path::Path, process::Command};

use decant_node::{Config, ForwarderConfig};

const ROOT: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../..");

/// The manifests for these values of `testing/kubernetes` and these changes, or else Helm's complaint.
fn render(values: &str, changes: &str) -> Result<String, String> {
    let path = format!("{ROOT}/target/tools/bin:{}", std::env::var("PATH").unwrap());
    let output = Command::new("helm")
        .args(["template", "decant", "deploy/kubernetes", "--set", changes])
        .arg(format!("--values=testing/kubernetes/{values}.yaml"))
        .env("PATH", path)
        .current_dir(ROOT)
        .output()
        .expect("`scripts/install-tools test` has installed Helm");
    let text = |bytes| String::from_utf8(bytes).unwrap();
    if output.status.success() { Ok(text(output.stdout)) } else { Err(text(output.stderr)) }
}

/// Runs a pod's start script with `folder` for all of its volumes, and returns what it configures.
/// The `role` of a pool's node is `node-POOL`.
fn start(manifests: &str, folder: &Path, role: &str, address: &str, zone: &str) -> toml::Table {
    let path = folder.to_str().unwrap();
    let file = |name: &str| {
        let lines = manifests.lines().skip_while(|line| *line != format!("  {name}: |")).skip(1);
        let text = Vec::from_iter(lines.map_while(|line| line.strip_prefix("    "))).join("\n");
        let volumes = ["/etc/decant/start", "/etc/decant/etcd", "/run/decant"];
        volumes.iter().fold(text, |text, volume| text.replace(volume, path))
    };
    let settings = format!("{role}.toml");
    fs::write(folder.join(&settings), file(&settings)).unwrap();
    for file in ["ca.crt", "tls.crt", "tls.key"] {
        fs::write(folder.join(file), "").unwrap();
    }
    for program in ["game", "decant", "setpriv"] {
        symlink("/bin/true", folder.join(program)).unwrap();
    }
    let (role, pool) = role.split_once('-').unwrap_or((role, ""));
    let status = Command::new("sh")
        .args(["-c", &file("start.sh"), "start.sh", role])
        .env("PATH", format!("{path}:/usr/bin:/bin"))
        .envs([("POD_NAME", "decant-0"), ("POD_IP", address), ("ZONE", zone), ("NODE_POOL", pool)])
        .status();
    assert!(status.unwrap().success());
    fs::read_to_string(folder.join("config.toml")).unwrap().parse().unwrap()
}

/// The first number after `key`, in the part of the manifests that begins with `part`.
fn number(manifests: &str, part: &str, key: &str) -> u64 {
    let rest = manifests.split_once(part).unwrap().1.split_once(key).unwrap().1;
    rest.split(|it: char| !it.is_ascii_digit()).find_map(|it| it.parse().ok()).unwrap()
}

#[test]
fn the_start_script_writes_a_configuration_that_a_node_takes_in_ipv4_and_ipv6_pods() {
    for (values, address, zone) in [
        ("front", "10.1.2.3", "eu-1a"),
        ("balancer", "10.1.2.3", "eu-1a"),
        ("balancer", "fd00::3", ""),
    ] {
        let (folder, manifests) = (tempfile::tempdir().unwrap(), render(values, "").unwrap());
        let table = start(&manifests, folder.path(), "node", address, zone);
        Config::load(&folder.path().join("config.toml")).unwrap();
        assert_eq!(
            table.get("zone").and_then(|it| it.as_str()),
            Some(zone).filter(|it| !it.is_empty())
        );
    }
}

#[test]
fn a_pool_has_its_own_pods_and_takes_from_the_nodes_what_it_does_not_name() {
    let changes = "pools.big.replicas=3,pools.big.cores=16,nodes.settings=max_actors = 7";
    let (folder, manifests) = (tempfile::tempdir().unwrap(), render("balancer", changes).unwrap());
    let table = start(&manifests, folder.path(), "node-big", "10.1.2.3", "");
    Config::load(&folder.path().join("config.toml")).unwrap();
    let found = ["pool", "cores", "max_actors"].map(|key| table[key].clone());
    assert_eq!(found, ["big".into(), 16.into(), toml::Value::from(7)]);
    let of_pool = ["replicas:", "cpu:"].map(|key| number(&manifests, "name: decant-pool-big", key));
    assert_eq!(of_pool, [3, 16]);
}

#[test]
fn what_a_pool_names_replaces_the_nodes_value_whole_even_if_it_is_empty() {
    let nodes = "nodes.nodeSelector.group=small,nodes.storageClass=cheap";
    let pool = "pools.big.replicas=3,pools.big.nodeSelector.size=big,pools.big.storageClass=";
    let manifests = render("balancer", &format!("{nodes},{pool}")).unwrap();
    let sets =
        Vec::from_iter(manifests.split("\n---\n").filter(|it| it.contains("kind: StatefulSet")));
    let words = |name: &str| {
        let set = sets.iter().find(|it| it.contains(&format!("{{ name: {name} }}"))).unwrap();
        ["small", "cheap", "\"size\""].map(|word| set.contains(word))
    };
    assert_eq!(
        ["decant", "decant-pool-big"].map(words),
        [[true, true, false], [false, false, true]]
    );
}

#[test]
fn a_forwarder_gets_its_hook_as_it_was_typed() {
    let manifests = render("front", r#"front.hook[0]=move "$IP" `it` <now>"#).unwrap();
    let folder = tempfile::tempdir().unwrap();
    let table = start(&manifests, folder.path(), "forwarder", "10.1.2.3", "");
    ForwarderConfig::load(&folder.path().join("config.toml")).unwrap();
    assert_eq!(table["front"]["hook"][0].as_str(), Some(r#"move "$IP" `it` <now>"#));
}

#[test]
fn values_that_cannot_work_are_refused_with_their_names() {
    for (change, words) in [
        ("nodes.batch=4", "three more than nodes.batch"),
        ("autoscaling.maxReplicas=5", "at least nodes.replicas"),
        ("etcd.image=", "give either etcd.image"),
        ("nodes.replica=9", "replica"),
        ("publicName=", "publicName"),
        ("pools.big.cores=8", "replicas"),
        ("pools.big.replicas=2,autoscaling.maxReplicas=9", "must be 0 with pools"),
    ] {
        let complaint = render("front", change).expect_err(change);
        assert!(complaint.contains(words), "{complaint}");
    }
}

#[test]
fn a_draining_pod_is_unready_and_the_balancer_knows_before_it_refuses_clients() {
    let manifests = render("balancer", "").unwrap();
    let number = |part, key| number(&manifests, part, key);
    let probe =
        number("readinessProbe:", "periodSeconds") * number("readinessProbe:", "failureThreshold");
    let balancer = number("annotations:", "healthcheck-interval")
        * number("annotations:", "unhealthy-threshold");
    assert!((probe + balancer) * 1000 < number("node.toml", "balancer.notice_ms ="));
    assert!(balancer < probe, "an evicted pod gets packets only while its probe passes");
}
