//! Changes to a workload that are given on the command line.

use anyhow::{Context, Result};
use toml::{Table, Value};

use super::Workload;

impl Workload {
    /// The same with some keys changed, each written as `cluster.nodes=3` or `events.0.share=0.2`,
    /// and with further events, each written as `at_s=20,do="kill"`.
    pub fn changed(self, keys: &[String], events: &[String]) -> Result<Self> {
        if keys.is_empty() && events.is_empty() {
            return Ok(self);
        }
        let mut file = Value::Table(self.text.parse::<Table>()?);
        for key in keys {
            change(&mut file, key).with_context(|| format!("in --change {key}"))?;
        }
        for event in events {
            let block = format!("{{ {event} }}").parse::<Value>();
            let block = block.with_context(|| format!("in --event {event}"))?;
            let all = file.as_table_mut().context("a workload is a table")?;
            let all = all.entry("events").or_insert(Value::Array(Vec::new()));
            all.as_array_mut().context("events is a list")?.push(block);
        }
        Self::parse(&toml::to_string(&file)?)
    }
}

fn change(file: &mut Value, assignment: &str) -> Result<()> {
    let (path, value) = assignment.split_once('=').context("a change is written KEY=VALUE")?;
    let mut place = file;
    for step in path.split('.') {
        place = match place {
            Value::Array(blocks) => step.parse().ok().and_then(|nth: usize| blocks.get_mut(nth)),
            Value::Table(keys) => Some(keys.entry(step).or_insert(Table::new().into())),
            _ => None,
        }
        .with_context(|| format!("the workload has no {step:?} there; blocks count from 0"))?;
    }
    *place = value.parse().unwrap_or_else(|_| value.into());
    Ok(())
}
