//! The Kubernetes manifest, as far as it can be tried without Kubernetes.

use std::{fs, os::unix::fs::symlink, process::Command};

const MANIFEST: &str = include_str!("../../../../deploy/kubernetes/decant.yaml");

/// The first number after `key`, in the part of the manifest that begins with `part`.
fn number(part: &str, key: &str) -> u64 {
    let rest = MANIFEST.split_once(part).unwrap().1.split_once(key).unwrap().1;
    rest.split(|it: char| !it.is_ascii_digit()).find_map(|it| it.parse().ok()).unwrap()
}

#[test]
fn the_start_script_writes_a_configuration_that_a_node_takes_in_ipv4_and_ipv6_pods() {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().to_str().unwrap();
    let lines = MANIFEST.lines().skip_while(|line| *line != "  start.sh: |").skip(1);
    let script = Vec::from_iter(lines.map_while(|line| line.strip_prefix("    "))).join("\n");
    for file in ["ca.crt", "tls.crt", "tls.key"] {
        fs::write(folder.path().join(file), "").unwrap();
    }
    symlink("/bin/true", folder.path().join("game")).unwrap();
    for (address, zone) in [("10.1.2.3", "eu-1a"), ("fd00::3", "")] {
        let status = Command::new("sh")
            .args(["-c", &script.replace("/etc/decant/etcd", path)])
            .env("PATH", format!("{path}:/usr/bin:/bin"))
            .envs([("RUN", path), ("DATA", path), ("DECANT_CREDENTIALS", path)])
            .envs([("POD_NAME", "decant-0"), ("POD_IP", address), ("ZONE", zone), ("CORES", "2")])
            .envs([("PUBLIC_URL", "wss://play.example.com/"), ("SNAPSHOTS", "s3://bucket/decant")])
            .env("ETCD", r#""https://etcd-0.etcd:2379""#)
            .status();
        assert!(status.unwrap().success());
        let file = folder.path().join("node.toml");
        decant_node::Config::load(&file).unwrap();
        let table: toml::Table = fs::read_to_string(file).unwrap().parse().unwrap();
        assert_eq!(
            table.get("zone").and_then(|it| it.as_str()),
            Some(zone).filter(|it| !it.is_empty())
        );
    }
}

#[test]
fn a_draining_pod_is_unready_and_the_balancer_knows_before_it_refuses_clients() {
    let probe =
        number("readinessProbe:", "periodSeconds") * number("readinessProbe:", "failureThreshold");
    let balancer = number("annotations:", "healthcheck-interval")
        * number("annotations:", "unhealthy-threshold");
    assert!((probe + balancer) * 1000 < number("start.sh", "balancer.notice_ms ="));
    assert!(balancer < probe, "an evicted pod gets packets only while its probe passes");
}
