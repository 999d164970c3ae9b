//! Headless Chromium, driven over its debugging pipe.

use std::{process::Stdio, time::Duration};

use base64::{Engine, prelude::BASE64_STANDARD};
use serde_json::{Value, json};
use tempfile::TempDir;
use tokio::{
    io::{AsyncBufReadExt, AsyncWriteExt, BufReader, Split},
    process::{Child, ChildStdin, ChildStdout, Command},
    time::{Instant, sleep},
};

/// Chromium takes its commands on descriptor 3, and answers on 4.
const LAUNCH: &str = r#"exec chromium --headless --no-sandbox --remote-debugging-pipe \
    --disable-background-networking --host-resolver-rules='MAP * ~NOTFOUND, EXCLUDE 127.*' \
    --user-data-dir="$0" 3<&0 4>&1 >/dev/null 2>&1"#;

pub(crate) struct Browser {
    commands: ChildStdin,
    answers: Split<BufReader<ChildStdout>>,
    session: Option<Value>,
    /// Exceptions, and what the page's security policy blocked.
    pub(crate) errors: Vec<Value>,
    process: Child,
    _profile: TempDir,
}

impl Browser {
    pub(crate) async fn open(url: &str) -> Self {
        let (profile, mut shell) = (tempfile::tempdir().unwrap(), Command::new("sh"));
        shell.args(["-c", LAUNCH]).arg(profile.path()).kill_on_drop(true);
        let mut process = shell.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
        let commands = process.stdin.take().unwrap();
        let answers = BufReader::new(process.stdout.take().unwrap()).split(0);
        let mut it =
            Self { commands, answers, session: None, errors: vec![], process, _profile: profile };

        let page = it.call("Target.createTarget", json!({ "url": "about:blank" })).await;
        let attach = json!({ "targetId": page["targetId"], "flatten": true });
        it.session = Some(it.call("Target.attachToTarget", attach).await["sessionId"].take());
        it.call("Runtime.enable", json!({})).await;
        it.call("Log.enable", json!({})).await;
        let screen =
            json!({ "width": 1440, "height": 960, "deviceScaleFactor": 1, "mobile": false });
        it.call("Emulation.setDeviceMetricsOverride", screen).await;
        it.call("Page.navigate", json!({ "url": url })).await;
        it
    }

    pub(crate) async fn close(mut self) {
        assert_eq!(self.errors, [] as [Value; 0]);
        drop(self.commands);
        self.process.wait().await.unwrap();
    }

    pub(crate) async fn call(&mut self, method: &str, params: Value) -> Value {
        let mut command = json!({ "id": 1, "method": method, "params": params });
        if let Some(session) = &self.session {
            command["sessionId"] = session.clone();
        }
        self.commands.write_all(format!("{command}\0").as_bytes()).await.unwrap();
        loop {
            let answer = self.answers.next_segment().await.unwrap();
            let answer = answer.expect("Chromium has ended; is the package chromium installed?");
            let mut answer: Value = serde_json::from_slice(&answer).unwrap();
            if answer["id"] == 1 {
                return answer["result"].take();
            }
            let blocked = answer["params"]["entry"]["source"] == "security";
            if blocked || answer["method"] == "Runtime.exceptionThrown" {
                self.errors.push(answer);
            }
        }
    }

    pub(crate) async fn evaluate(&mut self, script: &str) -> Value {
        let params = json!({ "expression": script, "returnByValue": true });
        self.call("Runtime.evaluate", params).await["result"]["value"].take()
    }

    pub(crate) async fn until(&mut self, condition: &str) {
        let deadline = Instant::now() + Duration::from_secs(60);
        while self.evaluate(condition).await != true {
            let page = self.evaluate("document.body.innerText").await;
            assert!(Instant::now() < deadline, "never {condition}, in {page}; {:?}", self.errors);
            sleep(Duration::from_millis(50)).await;
        }
    }

    /// Waits until the element is visible, and has this text.
    pub(crate) async fn shows(&mut self, selector: &str, text: &str) {
        let found = format!("document.querySelector({selector:?})");
        self.until(&format!("{found}?.checkVisibility() && {found}.innerText.includes({text:?})"))
            .await;
    }

    /// With the mouse, so that it fails for an element that is covered.
    pub(crate) async fn click(&mut self, selector: &str) {
        let place =
            format!("document.querySelector({selector:?}).getBoundingClientRect().toJSON()");
        let place = self.evaluate(&place).await;
        let [x, y] = ["x", "y"].map(|axis| place[axis].as_f64().unwrap() + 10.0);
        for kind in ["mousePressed", "mouseReleased"] {
            let event = json!({ "type": kind, "x": x, "y": y, "button": "left", "clickCount": 1 });
            self.call("Input.dispatchMouseEvent", event).await;
        }
    }

    /// Leaves a picture in `target/tmp`, for whoever changes the looks.
    pub(crate) async fn photograph(&mut self, name: &str, scheme: &str) {
        let features = json!({ "features": [{ "name": "prefers-color-scheme", "value": scheme }] });
        self.call("Emulation.setEmulatedMedia", features).await;
        let picture = self.call("Page.captureScreenshot", json!({})).await;
        let picture = BASE64_STANDARD.decode(picture["data"].as_str().unwrap()).unwrap();
        std::fs::write(format!("{}/{name}.png", env!("CARGO_TARGET_TMPDIR")), picture).unwrap();
    }
}
