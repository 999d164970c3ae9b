//! Traces, as the OpenTelemetry Collector receives them.

use std::{
    fs,
    net::{SocketAddr, TcpListener, TcpStream},
    process::{Child, Stdio},
};

use anyhow::{Context, Result};
use decant::Actor;
use decant_e2e::booths::{Booth, Charged, Count, Order};
use decant_harness::{
    check,
    cluster::{Cluster, NetworkKind, Plan, tethered},
    eventually,
    raw::{CHANNEL, RawClient},
    stage::Stage,
};
use decant_wire::{ClientFrame, TraceContext};
use serde_json::{Value, json};
use tempfile::TempDir;

use crate::command::{Exits, has};
use crate::turns::{metrics, plan, sum};

/// `scripts/install-tools test` builds it from `testing/collector`.
const PROGRAM: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../target/tools/bin/otelcol");

struct Collector {
    process: Child,
    address: SocketAddr,
    folder: TempDir,
}

impl Collector {
    fn start() -> Result<Self> {
        let (address, folder) = (TcpListener::bind("127.0.0.1:0")?.local_addr()?, TempDir::new()?);
        let file = json!({ "path": folder.path().join("spans"), "flush_interval": "50ms" });
        let config = json!({
            "receivers": { "otlp": { "protocols": { "http": { "endpoint": address } } } },
            "exporters": { "file": file },
            "service": {
                "telemetry": { "metrics": { "level": "none" } },
                "pipelines": { "traces": { "receivers": ["otlp"], "exporters": ["file"] } },
            },
        });
        let path = folder.path().join("config.yaml");
        fs::write(&path, config.to_string())?;
        let mut command = tethered(PROGRAM);
        command.arg(format!("--config=file:{}", path.display())).stdout(Stdio::null());
        let process = command.spawn().context("run `scripts/install-tools test`")?;
        let collector = Self { process, address, folder };
        eventually(|| Ok(TcpStream::connect(address)?)).map(|_| collector)
    }

    fn plan(&self, sample: f64) -> Plan {
        let collector = format!("traces.collector=http://{}", self.address);
        let plan = plan().with(&[&collector, &format!("traces.sample={sample}")]);
        Plan { network: NetworkKind::Loopback, ..plan }
    }

    /// Each has the name of its node as `node`.
    fn spans(&self) -> Result<Vec<Value>> {
        let mut spans = Vec::new();
        for line in fs::read_to_string(self.folder.path().join("spans"))?.lines() {
            let batch = serde_json::from_str::<Value>(line)?["resourceSpans"][0].take();
            let node = attribute(&batch["resource"], "service.instance.id");
            for mut span in batch["scopeSpans"][0]["spans"].as_array().cloned().unwrap_or_default()
            {
                span["node"] = node.clone();
                spans.push(span);
            }
        }
        Ok(spans)
    }

    /// Waits for spans with these names, of which each is the parent of the next.
    fn chain(&self, is_first: impl Fn(&Value) -> bool, names: &[&str]) -> Result<Vec<Value>> {
        eventually(|| {
            let (all, mut chain) = (self.spans()?, Vec::<Value>::new());
            for name in names {
                let follows = |it: &Value| match chain.last() {
                    Some(last) => {
                        it["traceId"] == last["traceId"] && it["parentSpanId"] == last["spanId"]
                    }
                    None => is_first(it),
                };
                let next = all.iter().find(|it| it["name"] == *name && follows(it));
                chain.push(next.with_context(|| format!("no {name} after {chain:?}"))?.clone());
            }
            Ok(chain)
        })
    }
}

impl Drop for Collector {
    fn drop(&mut self) {
        drop((self.process.kill(), self.process.wait()));
    }
}

fn attribute(of: &Value, key: &str) -> Value {
    let found = of["attributes"].as_array().into_iter().flatten().find(|it| it["key"] == key);
    found.map(|it| it["value"]["stringValue"].clone()).unwrap_or_default()
}

fn has_event(span: &Value, name: &str) -> bool {
    span["events"].as_array().into_iter().flatten().any(|event| event["name"] == name)
}

fn trace_next(raw: &mut RawClient, trace: u128, is_sampled: bool) {
    let parent = TraceContext { trace: trace.to_be_bytes(), span: [7; 8], is_sampled };
    raw.send(&ClientFrame::Trace { channel: CHANNEL, parent });
}

fn order() -> Order {
    Order { from: "depot".into(), text: "tea".into() }
}

const ORDER: [&str; 4] = ["booth order", "booth deliver", "effect charge", "booth charged"];

/// Orders in the trace with this id, and checks every span of it.
fn trace_an_order(cluster: &Cluster, collector: &Collector, id: u128) -> Result<()> {
    let (shop, depot) = (Booth::at("shop"), Booth::at("depot"));
    let depot_node = cluster.location(&depot)?.node;
    if cluster.location(&shop)?.node == depot_node {
        let active = |node: &String| cluster.status(node).is_ok_and(|it| it.drain.is_none());
        let to = cluster.others(&[&depot_node]).into_iter().find(active).context("no node")?;
        cluster.move_actor(shop.address(), &to, Default::default())?;
    }
    let watcher = cluster.player("bob", &depot)?;
    let mut ann = RawClient::joined(cluster, &depot_node, "booth/shop");
    trace_next(&mut ann, id, true);
    ann.call(&order())?;

    let id = format!("{id:032x}");
    let is_first = |it: &Value| it["traceId"] == id && it["parentSpanId"] == "07".repeat(8);
    let spans = collector.chain(is_first, &ORDER)?;
    assert_eq!(attribute(&spans[0], "decant.from").as_str().map(|it| &it[..6]), Some("player"));
    assert_eq!(attribute(&spans[1], "decant.actor"), "booth/depot");
    assert!(spans[0]["node"] != spans[1]["node"] && spans[1]["node"] == depot_node);
    let effect = spans[2]["spanId"].as_str().context("no id")?;
    assert_eq!(watcher.push::<Charged>()?.traceparent, Some(format!("00-{id}-{effect}-01")));
    let line =
        format!("charging text=\"tea\" actor=\"booth/depot\" handler=\"charge\" trace_id={id:?}");
    eventually(|| has(&cluster.log(&depot_node), &line))
}

#[test]
fn a_clients_trace_goes_through_a_letter_and_an_effect_also_after_a_drain_and_a_kill() -> Result<()>
{
    let collector = Collector::start()?;
    let (stage, depot) = (Stage::start(collector.plan(0.0))?, Booth::at("depot"));
    let mut ann = RawClient::joined(&stage, "n1", "booth/other");
    trace_next(&mut ann, 9, false);
    ann.call(&Count(0))?;
    trace_next(&mut ann, 10, true);
    ann.call(&Count(0))?;
    ann.call(&Count(0))?;
    trace_an_order(&stage, &collector, 1)?;

    stage.crash_owner(&depot)?;
    collector.chain(|it| has_event(it, "ended"), &["move", "arrive"])?;
    stage.wait_settled()?;
    trace_an_order(&stage, &collector, 2)?;

    let drained = stage.location(&depot)?.node;
    stage.drain(&drained)?;
    let is_its = |it: &Value| it["node"] == drained && has_event(it, "handed");
    let spans = collector.chain(is_its, &["move", "arrive"])?;
    assert!(has_event(&spans[0], "fenced") && has_event(&spans[1], "opened"), "{spans:?}");
    trace_an_order(&stage, &collector, 3)?;

    let counts = collector.spans()?.into_iter().filter(|it| it["name"] == "booth count");
    assert_eq!(Vec::from_iter(counts.map(|it| it["traceId"].clone())), [format!("{:032x}", 10)]);
    Ok(())
}

#[test]
fn a_library_and_a_call_by_http_pass_their_contexts_on() -> Result<()> {
    let collector = Collector::start()?;
    let stage = Stage::start(collector.plan(0.0))?;
    let parent =
        |id: u128| TraceContext { trace: id.to_be_bytes(), span: [7; 8], is_sampled: true };
    let client = stage.connect("ann", false)?;
    stage.tasks().block_on(async {
        let shop = client.join("booth/shop".parse()?).await?;
        anyhow::Ok(shop.traced(parent(1)).ask(&order()).await?)
    })?;

    let (body, token) = (r#"{"from": "depot", "text": "tea"}"#, stage.token("shop", &["*"], true));
    let url = stage.client_url("n1").replace("wss://", "https://");
    let mut curl = tethered("curl");
    curl.args(["--silent", "--show-error", "--fail-with-body", "--noproxy", "*", "--json", body]);
    curl.arg("--cacert").arg(stage.credentials_dir().join("ca.pem"));
    curl.args(["--oauth2-bearer", &token, "--header", &format!("traceparent: {}", parent(2))]);
    curl.args(["--header", "Idempotency-Key: 1", &format!("{url}v1/call/booth/shop/order")]);
    curl.stdout(Stdio::piped()).exits_with(0)?;

    collector.chain(|it| it["traceId"] == format!("{:032x}", 1), &ORDER)?;
    collector.chain(|it| it["traceId"] == format!("{:032x}", 2), &ORDER).map(drop)
}

#[test]
fn messages_are_traced_by_chance_and_go_on_without_the_collector() -> Result<()> {
    let collector = Collector::start()?;
    let stage = Stage::start(collector.plan(1.0))?;
    let ann = stage.player("ann", &Booth::at("shop"))?;
    ann.ask(order())?;
    collector.chain(|it| it["parentSpanId"].as_str().is_none_or(str::is_empty), &ORDER)?;

    drop(collector);
    eventually(|| {
        ann.ask(Count(0))?;
        check!(sum(&metrics(&stage)?, "spans_dropped") > 0.0, "no span was dropped")?;
        has(&stage.log(&stage.location(&Booth::at("shop"))?.node), "spans are dropped until")
    })
}

#[test]
#[ignore = "it only prints times"]
fn what_it_costs_to_trace_every_turn() -> Result<()> {
    let collector = Collector::start()?;
    for (sample, tells) in [(0.0, 100_000), (1.0, 1_000), (1.0, 100_000)] {
        let stage = Stage::start(collector.plan(sample))?;
        let client = stage.connect("backend", true)?;
        let began = std::time::Instant::now();
        stage.tasks().block_on(async {
            let shop = client.join("booth/shop".parse()?).await?;
            for number in 0..tells {
                shop.tell(&Count(number)).await?;
            }
            anyhow::Ok(shop.flush().await?)
        })?;
        let ran = began.elapsed();
        let dropped = eventually(|| {
            let metrics = metrics(&stage)?;
            let (sent, dropped) = (sum(&metrics, "spans_sent"), sum(&metrics, "spans_dropped"));
            check!(sent + dropped >= sample * tells as f64, "some spans wait").map(|()| dropped)
        })?;
        let sent = began.elapsed();
        println!(
            "sample {sample}, {tells} tells: ran in {ran:?}, sent in {sent:?}, {dropped} dropped"
        );
    }
    Ok(())
}
