//! The files for systemd.

use std::{fs, os::unix::fs::PermissionsExt, process::Command};

/// A node can't tell a wrong address or key from one that is only refused just after a boot.
#[test]
fn a_unit_starts_its_program_again_after_any_failure() {
    for unit in [
        include_str!("../../../deploy/systemd/decant.service"),
        include_str!("../../../deploy/systemd/decant-forward.service"),
    ] {
        let value = |key: &str| unit.lines().find_map(|it| it.strip_prefix(key)?.strip_prefix('='));
        assert_eq!(value("Restart"), Some("on-failure"));
        assert_eq!(value("StartLimitIntervalSec"), Some("0"));
        assert_eq!(value("RestartPreventExitStatus"), None);
    }
}

/// A folder stands for the machine, whose `sudo` only notes what it is asked, and keeps what it should install.
#[test]
fn a_machine_restarts_its_unit_only_once_it_has_the_whole_program() {
    let replace = |ssh: &str| {
        let machine = tempfile::tempdir().unwrap();
        let sudo = r#"echo "$*" >>asked; [ $1 != install ] || cat $2 >>asked"#;
        for (name, text) in [("ssh", ssh), ("sudo", sudo), ("arcade", "new")] {
            fs::write(machine.path().join(name), format!("{text}\n")).unwrap();
            fs::set_permissions(machine.path().join(name), PermissionsExt::from_mode(0o755))
                .unwrap();
        }
        let mut script =
            Command::new(concat!(env!("CARGO_MANIFEST_DIR"), "/../../deploy/systemd/replace"));
        script.args(["decant", "./arcade"]).current_dir(&machine);
        let status = script.env("NODE_HOST", "n1").env("PATH", ".:/usr/bin:/bin").status().unwrap();
        (status.success(), fs::read_to_string(machine.path().join("asked")).unwrap_or_default())
    };
    let asked = "install arcade.new /usr/local/bin/arcade\nnew\nsystemctl restart decant\n";
    assert_eq!(
        replace(r#"[ $1 != -n ] || shift; [ $1 = n1 ] && sh -c "$2""#),
        (true, asked.into())
    );
    assert_eq!(
        replace(r#"[ $1 != -n ] || shift; head -c 1 | sh -c "$2"; exit 255"#),
        (false, String::new())
    );
}
