//! The commands that need no cluster. The others are tested in `testing/e2e/tests/operator`.

use std::process::Command;

use decant_credentials::{Credentials, Verifier};

#[test]
fn credentials_are_made_once_and_sign_tokens() {
    let folder = tempfile::tempdir().unwrap();
    let decant = |line: &str, code| {
        let mut command = Command::new(env!("CARGO_BIN_EXE_decant"));
        let output = command.args(line.split(' ')).current_dir(&folder).output().unwrap();
        assert_eq!(output.status.code(), Some(code), "{line}: {output:?}");
        output.stdout
    };
    decant("credentials keys --door play.example.com", 0);
    decant("credentials keys", 2);
    let made = decant("token ada room/* --credentials keys --json", 0);
    let made: serde_json::Value = serde_json::from_slice(&made).unwrap();
    let key = Credentials::read(&folder.path().join("keys")).unwrap().token_key;
    let claims =
        Verifier::new(key).unwrap().verify(made["token"].as_str().unwrap()).unwrap().claims;
    assert!(claims.subject == "ada" && claims.actors == ["room/*"] && !claims.backend);
}

/// Only its system calls show whether a program has synced.
#[cfg(target_os = "linux")]
#[test]
fn credentials_are_synced_with_the_folders_that_lead_to_them() {
    let folder = tempfile::tempdir().unwrap();
    let traced = |program: &[&str]| {
        let mut strace = Command::new("strace");
        strace.args(["-f", "-y", "-e", "trace=fsync"]).args(program).current_dir(&folder);
        strace.output().ok().filter(|it| it.status.success()).map(|it| it.stderr)
    };
    if traced(&["true"]).is_none() {
        return println!("SKIPPED: this test needs strace");
    }
    let calls = traced(&[env!("CARGO_BIN_EXE_decant"), "credentials", "new/keys"]).unwrap();
    let (calls, root) = (String::from_utf8(calls).unwrap(), folder.path().canonicalize().unwrap());
    let files = std::fs::read_dir(root.join("new/keys")).unwrap().map(|it| it.unwrap().path());
    for path in files.chain([root.join("new/keys"), root.join("new"), root.clone()]) {
        assert!(calls.contains(&format!("<{}>", path.display())), "{path:?} is not in {calls}");
    }
}
