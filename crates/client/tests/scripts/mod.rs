//! Plays the scripts in `clients/conformance` on a session.

use std::{
    fs,
    path::Path,
    time::{Duration, Instant},
};

use decant_client::session::{Event, Link, Options, Session, Timing};
use decant_wire::{Channel, ClientFrame, Delivery, Message, json};
use serde_json::{Value, json};

#[allow(dead_code, reason = "only the polled client's tests read them")]
pub(crate) enum Step {
    Join,
    Send { channel: Channel, ask: bool },
    Watch(Channel),
    Event(Event),
}

pub(crate) struct Player {
    pub(crate) session: Session,
    pub(crate) now: Instant,
    pub(crate) outputs: Vec<Value>,
    /// All that has passed between the session and its application.
    pub(crate) steps: Vec<Step>,
}

impl Player {
    pub(crate) fn new() -> Self {
        let now = Instant::now();
        let (name, token, doors) = ("s".into(), "t".into(), ["a".into()].into());
        let options = Options { name, token, doors, seed: 1, timing: Timing::default() };
        let (session, outputs, steps) = (Session::new(now, options), Vec::new(), Vec::new());
        let mut player = Self { session, now, outputs, steps };
        player.collect();
        player
    }

    /// Plays lines of a script. Outputs that no line has claimed stay in `outputs`.
    pub(crate) fn play(&mut self, script: &str, case: &str) {
        for line in script.lines() {
            if let Some(input) = line.strip_prefix("> ") {
                assert_eq!(self.outputs, [Value::Null; 0], "{case}: unexpected before `{line}`");
                parse(input).iter().for_each(|input| self.apply(input));
            }
            for expected in line.strip_prefix("< ").into_iter().flat_map(parse) {
                assert!(!self.outputs.is_empty(), "{case}: missing `{line}`");
                let output = self.outputs.remove(0);
                let same = expected.as_object().unwrap().iter().all(|(k, v)| output[k] == *v);
                assert!(same, "{case}: expected {expected}, got {output}");
            }
        }
    }

    pub(crate) fn apply(&mut self, input: &Value) {
        let number = |key| input[key].as_u64().unwrap_or(1);
        let text = |key| input[key].as_str().unwrap();
        let (link, channel) = (Link(number("link") as u32), Channel(number("channel") as u32));
        let later = self.now + Duration::from_millis(number("ms"));
        match text("type") {
            "join" => {
                self.session.join(text("actor").parse().unwrap(), input["subscribe"] == true);
                self.steps.push(Step::Join);
            }
            verb @ ("tell" | "ask") => {
                let body = vec![0; number("bytes") as usize].into();
                let message = Message { name: "m".into(), body };
                match self.session.send(channel, message, verb == "ask") {
                    Ok(_) => self.steps.push(Step::Send { channel, ask: verb == "ask" }),
                    Err(_) => self.outputs.push(json!({"type": "refused"})),
                }
            }
            "watch" | "misfit" => {
                self.session.watch(channel);
                self.steps.push(Step::Watch(channel));
            }
            "leave" => self.session.leave(channel),
            "token" => {
                let filler = || "x".repeat(number("bytes") as usize);
                self.session.set_token(input["token"].as_str().map_or_else(filler, Into::into));
            }
            "renews" => self.session.expect_renewals(),
            "opened" => self.session.handle_opened(self.now, link),
            "broken" => self.session.handle_broken(self.now, link),
            "wait" => {
                while let Some(deadline) = self.session.deadline().filter(|at| *at <= later) {
                    self.now = self.now.max(deadline);
                    self.session.handle_timeout(self.now);
                    self.collect();
                }
                self.now = later;
            }
            "sleep" => self.session.handle_sleep(),
            "stall" => {
                self.now = later;
                self.session.handle_timeout(later);
            }
            _ => {
                let frame = json::decode_door(&input.to_string()).unwrap();
                self.session.handle_frame(self.now, link, frame);
            }
        }
        self.collect();
    }

    pub(crate) fn collect(&mut self) {
        while let Some(event) = self.session.poll_event() {
            self.steps.push(Step::Event(event.clone()));
            self.outputs.push(describe(event));
        }
        while let Some((link, frame)) = self.session.poll_frame(self.now) {
            let mut output: Value = json::encode_client(&frame).parse().unwrap();
            output["link"] = link.0.into();
            if let ClientFrame::Join { repeat: None, .. } = frame {
                output["repeat"] = false.into();
            }
            self.outputs.push(output);
        }
    }
}

fn parse(line: &str) -> Vec<Value> {
    let mut words = line.split(' ');
    let mut first = json!({"type": words.next()});
    for (key, value) in words.map(|word| word.split_once('=').unwrap()) {
        first[key] = value.parse().unwrap_or_else(|_| value.into());
    }
    let times = first.as_object_mut().unwrap().remove("times");
    let repeat = |step: u64| {
        let mut line = first.clone();
        if let Some(seq) = first["seq"].as_u64() {
            line["seq"] = (seq + step).into();
        }
        line
    };
    (0..times.and_then(|times| times.as_u64()).unwrap_or(1)).map(repeat).collect()
}

fn describe(event: Event) -> Value {
    match event {
        Event::Dial { link, url } => json!({"type": "dial", "link": link.0, "url": *url}),
        Event::Hangup { link } => json!({"type": "hangup", "link": link.0}),
        Event::Connected { link, node, cause } => {
            let cause = format!("{cause:?}").to_lowercase();
            json!({"type": "connected", "link": link.0, "node": node, "cause": cause})
        }
        Event::Disconnected { link, silent } => {
            json!({"type": "disconnected", "link": link.0, "silent": silent})
        }
        Event::Moved { node } => json!({"type": "moved", "node": node}),
        Event::Joined { channel } => json!({"type": "joined", "channel": channel}),
        Event::Acked { channel, ack } => json!({"type": "acked", "channel": channel, "ack": ack}),
        Event::Delivered { channel, seq, delivery, again } => {
            let kind = match delivery {
                Delivery::Rewound { .. } => "rewound",
                Delivery::Answer { .. } => "answer",
                Delivery::Failed { .. } => "failed",
                Delivery::Push(_) => "push",
            };
            json!({"type": "delivered", "channel": channel, "seq": seq, "kind": kind, "again": again})
        }
        Event::Viewed { channel, whole, .. } => {
            json!({"type": "viewed", "channel": channel, "whole": whole})
        }
        Event::Stale { channel, why } => {
            json!({"type": "stale", "channel": channel, "code": why.code})
        }
        Event::Closed { channel, ack, why } => {
            json!({"type": "closed", "channel": channel, "ack": ack, "code": why.code})
        }
        Event::Expiring { within } => json!({"type": "expiring", "seconds": within.as_secs()}),
        Event::Renewed => json!({"type": "renewed"}),
        Event::RenewFailed(why) => json!({"type": "renew_failed", "code": why.code}),
        Event::Failed(why) => json!({"type": "failed", "code": why.code}),
    }
}

/// Plays each case to its end, and returns its name and its player.
pub(crate) fn play_all() -> Vec<(String, Player)> {
    let folder = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../clients/conformance");
    let paths = fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path());
    let mut played = Vec::new();
    for path in paths.filter(|path| path.extension().is_some_and(|end| end == "script")) {
        let script = fs::read_to_string(path).unwrap();
        let mut parts = script.split("\ncase ");
        let start = parts.next().unwrap();
        for (case, story) in parts.map(|part| part.split_once('\n').unwrap()) {
            let mut player = Player::new();
            player.play(start, case);
            player.play(story, case);
            assert_eq!(player.outputs, [Value::Null; 0], "{case}: unexpected at the end");
            played.push((case.into(), player));
        }
    }
    played
}
