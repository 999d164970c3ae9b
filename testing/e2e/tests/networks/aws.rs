//! The hook for AWS, against a script that stands in for the `aws` command.

use std::{fs, os::unix::fs::symlink, process::Command};

use anyhow::Result;

const HOOK: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../deploy/front/aws-hook");
/// An address shows at the interface only with the second look after it was assigned.
const AWS: &str = r#"aws() {
    echo "$2" >>calls
    case $* in
    *eni-unknown*) return 254 ;;
    "ec2 assign-private-ip-addresses "*" 10.0.0.5 --allow-reassignment") echo 10.0.0.5 >assigned ;;
    "ec2 describe-network-interfaces "*) printf '10.0.0.50\t%s\n' "$(cat shown)"; cat assigned >shown ;;
    esac
}"#;

#[test]
fn the_hook_assigns_the_address_once_and_waits_until_it_shows() -> Result<()> {
    let folder = tempfile::tempdir()?;
    ["assigned", "shown"].iter().try_for_each(|file| fs::write(folder.path().join(file), ""))?;
    // These are all that is on its path, so it can't find the real command.
    ["cat", "grep", "sleep"]
        .iter()
        .try_for_each(|it| symlink(format!("/bin/{it}"), folder.path().join(it)))?;
    let call = |interface, verb| -> Result<(bool, String)> {
        fs::write(folder.path().join("calls"), "")?;
        let status = Command::new("/bin/sh")
            .args([
                "-c",
                &format!("{AWS}\n. \"$0\""),
                HOOK,
                "eu-west-1",
                interface,
                verb,
                "10.0.0.5",
                "3",
            ])
            .env("PATH", folder.path())
            .current_dir(&folder)
            .status()?;
        let calls = fs::read_to_string(folder.path().join("calls"))?;
        Ok((
            status.success(),
            Vec::from_iter(calls.lines().filter_map(|it| it.split('-').next())).join(" "),
        ))
    };
    assert_eq!(call("eni-unknown", "announce")?, (false, "describe".into()));
    assert_eq!(call("eni-1", "announce")?, (true, "describe assign describe describe".into()));
    assert_eq!(call("eni-1", "announce")?, (true, "describe".into()));
    assert_eq!(call("eni-1", "withdraw")?, (true, String::new()));
    Ok(())
}
