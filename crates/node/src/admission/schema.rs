//! Whether this build's states and messages fit those of every build that the cluster has admitted.
//!
//! The directory keeps those shapes as a list of records that only grows. A build appends what is
//! new in it, on condition that the list is still as long as when it was checked. So of two builds
//! that start at once, the second is checked against the first.

use std::{collections::BTreeMap, fs, path::Path};

use decant_core::api::config::unreadable_kind;
use decant_core::api::directory::{Outcome, SCHEMA, Txn};
use decant_directory::Directory;
use decant_schema::{History, Record, Schema};
use serde::{Deserialize, Serialize};
use tokio::time::sleep;

use crate::config::{ConfigError, Mode};
use crate::tuning::startup::{MAX_SHAPE_BYTES, RECORD_BYTES, RETRY};

pub(super) async fn admit(
    directory: &Directory,
    schema: &Schema,
    game_version: u32,
    mode: Mode,
) -> Result<(), ConfigError> {
    require_small_shapes(schema)?;
    let mut records: Vec<_> = directory.entries(SCHEMA).into_iter().map(|it| it.1).collect();
    loop {
        let history = add_up(&records)?;
        object(&history, schema, game_version, mode)?;
        let Some(record) = next_record(&history, schema, game_version) else {
            schema.risky_states.learn(&history, schema);
            return Ok(());
        };
        let key = format!("{SCHEMA}{:08}", records.len());
        let (expect, write) = (vec![(key.clone(), None)], vec![(key, Some(record.clone()))]);
        match directory.transact(Txn { expect, write }).await {
            Outcome::Won => records.push(record),
            Outcome::Lost(found) => records.extend(found.into_iter().find_map(|it| it.1)),
            Outcome::Unknown => sleep(RETRY).await,
        }
    }
}

/// An element of the list that `decant shapes` prints.
#[derive(Serialize, Deserialize)]
struct Printed {
    #[serde(flatten)]
    record: Record,
    /// If the record's version of the game has actors now, its kinds with the versions of their states.
    #[serde(default)]
    runs: BTreeMap<String, u32>,
}

/// This build's shapes, as the list of records of a cluster that has run no other.
pub(crate) fn print(schema: &Schema, game_version: u32) -> String {
    let parts = schema.parts().map(|(part, shape)| (part.clone(), shape.clone())).collect();
    encode(&[Printed { record: Record { game_version, exact: true, parts }, runs: schema.kinds() }])
}

/// Whether a cluster would admit this build, if the file has that cluster's list of records.
pub(crate) fn check(file: &Path, schema: &Schema, game_version: u32) -> Result<(), ConfigError> {
    let unreadable = |why: &dyn std::fmt::Display| {
        let file = file.display();
        ConfigError::Release(format!(
            "can't read the shapes in {file}: {why}. It should have what `decant shapes` prints, as UTF-8"
        ))
    };
    let text = fs::read_to_string(file).map_err(|why| unreadable(&why))?;
    let records: Vec<Printed> = serde_json::from_str(text.trim_start_matches('\u{feff}'))
        .map_err(|why| unreadable(&why))?;
    let mut history = History::default();
    for Printed { record, runs } in records {
        let theirs = record.game_version;
        if let Some(kind) = unreadable_kind((game_version, &schema.kinds()), (theirs, &runs)) {
            return Err(ConfigError::Release(format!(
                "version {game_version} of the game can't take over from version {theirs}, which \
                 saves a {kind} at state version {}. It would need `allow_rollback = true`",
                runs[kind]
            )));
        }
        history.push(record);
    }
    require_small_shapes(schema)?;
    object(&history, schema, game_version, Mode::Cluster)
}

/// The directory would refuse its record each time, and the node would try for ever.
fn require_small_shapes(schema: &Schema) -> Result<(), ConfigError> {
    let mut sizes = schema.parts().map(|(part, shape)| (part, encode(shape).len()));
    let Some((part, bytes)) = sizes.find(|it| it.1 > MAX_SHAPE_BYTES) else { return Ok(()) };
    Err(ConfigError::Release(format!(
        "this build can't join the cluster: the shape of {part} takes {bytes} bytes, and \
         {MAX_SHAPE_BYTES} is the limit. Use a `Vec` in place of a long array"
    )))
}

fn add_up(records: &[String]) -> Result<History, ConfigError> {
    let mut history = History::default();
    for (number, text) in records.iter().enumerate() {
        history.push(serde_json::from_str(text).map_err(|why| {
            ConfigError::key(
                "directory",
                format!("its key {SCHEMA}{number:08} is unreadable: {why}"),
            )
        })?);
    }
    Ok(history)
}

/// Whoever develops a game changes its types all day, and has no players to lose anything.
fn object(
    history: &History,
    schema: &Schema,
    game_version: u32,
    mode: Mode,
) -> Result<(), ConfigError> {
    let conflicts: Vec<_> =
        history.conflicts(schema, game_version).iter().map(ToString::to_string).collect();
    if mode == Mode::Cluster && !conflicts.is_empty() {
        let all = conflicts.join(". Also, ");
        return Err(ConfigError::Release(format!("this build can't join the cluster: {all}")));
    }
    conflicts.iter().for_each(|it| tracing::warn!("a cluster would refuse this build: {it}"));
    Ok(())
}

fn next_record(history: &History, schema: &Schema, game_version: u32) -> Option<String> {
    let (mut record, mut bytes) = (Record { game_version, exact: true, parts: Vec::new() }, 0);
    for (part, shape) in history.news(schema) {
        bytes += encode(shape).len();
        record.parts.push((part.clone(), shape.clone()));
        if bytes > RECORD_BYTES {
            break;
        }
    }
    (!record.parts.is_empty()).then(|| encode(&record))
}

fn encode(value: &impl Serialize) -> String {
    serde_json::to_string(value).expect("shapes are plain data")
}

#[cfg(test)]
mod tests {
    use decant_schema::{Format, Part, Shape};

    use super::*;

    #[test]
    fn a_check_refuses_a_build_that_has_lowered_a_states_version() {
        let at = |version| {
            let mut schema = Schema::default();
            schema.insert(Part::State { kind: "hero".into(), version }, Shape::of::<u8>());
            schema
        };
        let file = tempfile::NamedTempFile::new().unwrap();
        fs::write(&file, print(&at(2), 2)).unwrap();
        check(file.path(), &at(2), 3).unwrap();
        let refusal = check(file.path(), &at(1), 3).unwrap_err().to_string();
        assert!(refusal.contains("saves a hero at state version 2"), "{refusal}");
    }

    #[test]
    fn a_shape_that_the_directory_could_never_take_is_refused() {
        let (mut schema, root) = (Schema::default(), Format::Tuple(vec![Format::Bool; 300_000]));
        schema.insert(Part::Effect { name: "draw".into() }, Shape { root, types: Vec::new() });
        let refusal = require_small_shapes(&schema).unwrap_err().to_string();
        assert!(refusal.contains("the shape of the effect \"draw\""), "{refusal}");
    }
}
