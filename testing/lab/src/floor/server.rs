//! A bare server: a node's edge and store, and nothing between them.

use std::{
    collections::VecDeque,
    fs,
    path::Path,
    sync::{Arc, mpsc},
    time::Instant,
};

use anyhow::{Context, Result, bail};
use bytes::Bytes;
use decant_core::{
    api::disk::{DiskEvent, DiskRequest},
    ids::{Index, NodeId, SegmentId},
};
use decant_credentials::file;
use decant_edge::{Edge, EdgeConfig, EdgeEvent, Limits, TlsIdentity};
use decant_store::Store;
use mio::{Events, Poll, Registry, Token, Waker};

/// A message that begins with this is echoed at once.
pub(super) const ECHO: u8 = 0;
/// A message that begins with this is synced, and then answered with this byte alone.
pub(super) const KEEP: u8 = 1;

pub(super) const DISK: Token = Token(0);

/// One replica of one log, in a real store.
pub(super) struct LogReplica {
    store: Store,
    events: mpsc::Receiver<DiskEvent>,
    appended: Index,
    synced: Index,
}

impl LogReplica {
    /// A sync wakes the poll with [`DISK`].
    pub(super) fn open(folder: &Path, registry: &Registry) -> Result<Self> {
        let (waker, (sender, events)) = (Arc::new(Waker::new(registry, DISK)?), mpsc::channel());
        let (store, ..) = Store::open(folder, std::time::Duration::MAX, move |event| {
            let _ = (sender.send(event), waker.wake());
        })?;
        Ok(Self { store, events, appended: Index(0), synced: Index(0) })
    }

    pub(super) fn append(&mut self, batch: Bytes) -> Index {
        self.appended = self.appended.next();
        let segment = SegmentId { writer: NodeId(1), number: 1 };
        self.store.submit(vec![DiskRequest::Append { segment, index: self.appended, batch }]);
        self.appended
    }

    pub(super) fn synced(&mut self) -> Result<Index> {
        for event in self.events.try_iter() {
            match event {
                DiskEvent::Synced(ends) => self.synced = ends[0].1,
                other => bail!("the store said {other:?}"),
            }
        }
        Ok(self.synced)
    }
}

/// Serves where the node of this configuration file would have, until it is killed.
pub(crate) fn serve(path: &Path) -> Result<()> {
    let config: toml::Table = fs::read_to_string(path)?.parse()?;
    let text = |value: &toml::Value| value.as_str().unwrap_or_default().to_owned();
    let folder = path.parent().context("the file is in no folder")?;
    let keys = folder.join(text(&config["credentials"]["dir"]));
    let tls = TlsIdentity {
        certificate_pem: fs::read(keys.join(file::DOOR_CERTIFICATE))?,
        key_pem: fs::read(keys.join(file::DOOR_KEY))?,
    };
    let edge = EdgeConfig {
        listen: text(&config["clients"]["listen"]).parse()?,
        tls: (config["tls"].as_bool() == Some(true)).then_some(tls),
        proxies: decant_edge::Proxies::default(),
        limits: Limits::default(),
    };
    let (mut poll, mut events) = (Poll::new()?, Events::with_capacity(1024));
    let mut copy = LogReplica::open(&folder.join(text(&config["data_dir"])), poll.registry())?;
    let mut edge = Edge::new(edge, poll.registry(), 1..1 << 32)?;
    let mut waiting = VecDeque::new();
    loop {
        poll.poll(&mut events, Some(edge.timeout(Instant::now())))?;
        events.iter().filter(|event| event.token() != DISK).for_each(|event| edge.note(event));
        let now = Instant::now();
        while let Some(event) = edge.poll() {
            let EdgeEvent::Message { connection, tag, kind, payload } = event else { continue };
            if tag == 0 {
                edge.set_tag(connection, 1);
            }
            match payload.first() {
                Some(&KEEP) => waiting.push_back((copy.append(payload), connection, kind)),
                _ => edge.send(connection, kind, &payload),
            }
        }
        let synced = copy.synced()?;
        for (_, connection, kind) in waiting.drain(..waiting.partition_point(|it| it.0 <= synced)) {
            edge.send(connection, kind, &[KEEP]);
        }
        edge.flush(now);
    }
}
