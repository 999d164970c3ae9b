//! A bare server, which answers a message once it is on two disks of three, and does nothing else.
//!
//! It has a node's edge and store, and one thread between them. On each beat it reads its clients, and
//! makes one batch of all that they sent. The next two servers are its replicas.

use std::{
    collections::VecDeque,
    fs,
    net::{SocketAddr, TcpStream},
    path::Path,
    time::{Duration, Instant},
};

use anyhow::{Context, Result};
use bytes::Bytes;
use decant_core::ids::ConnectionId;
use decant_credentials::file;
use decant_edge::{Edge, EdgeConfig, EdgeEvent, Kind, Limits, TlsIdentity};
use mio::{Events, Poll, Registry, Token};

use super::{callers::PATIENCE, disk::Disk};
use crate::{
    clock::{self, Time},
    cluster::{self, retry},
    load::{Alarm, Arrival, Socket, tls_config},
};

/// The key in a server's configuration that says how many servers there are.
pub(super) const SERVERS: &str = "bare_servers";

/// The links to the replicas have the two tokens below these.
const DISK: Token = Token(2);
const ALARM: Token = Token(3);
const FIRST_EDGE_TOKEN: usize = 4;

/// What a node's configuration file says of the server in its place.
struct Config<'a> {
    folder: &'a Path,
    table: toml::Table,
}

impl<'a> Config<'a> {
    fn read(folder: &'a Path, file: impl AsRef<Path>) -> Result<Self> {
        Ok(Self { folder, table: fs::read_to_string(folder.join(file))?.parse()? })
    }

    fn text(&self, table: &str, key: &str) -> &str {
        self.table[table][key].as_str().unwrap_or_default()
    }

    fn key(&self, name: &str) -> Result<Option<String>> {
        let path = self.folder.join(self.text("credentials", "dir")).join(name);
        let has_tls = self.table["tls"].as_bool() == Some(true);
        Ok(has_tls.then(|| fs::read_to_string(path)).transpose()?)
    }

    /// Listens where a node would for its `clients` or its `peers`.
    fn edge(&self, whom: &str, registry: &Registry) -> Result<Edge> {
        let pair = self.key(file::DOOR_CERTIFICATE)?.zip(self.key(file::DOOR_KEY)?);
        let config = EdgeConfig {
            listen: self.text(whom, "listen").parse()?,
            tls: pair.map(|(certificate, key)| TlsIdentity {
                certificate_pem: certificate.into(),
                key_pem: key.into(),
            }),
            proxies: decant_edge::Proxies::default(),
            limits: Limits::default(),
        };
        Ok(Edge::new(config, registry, FIRST_EDGE_TOKEN..1 << 32)?)
    }

    /// Dials the first or the second replica, once that listens.
    fn replica(&self, nth: usize, registry: &Registry) -> Result<Replica> {
        let own = cluster::number(self.table["name"].as_str().unwrap_or_default())?;
        let servers = self.table[SERVERS].as_integer().context("it is a number")? as usize;
        let file = format!("{}.toml", cluster::name((own + nth) % servers + 1));
        let address = retry(PATIENCE, || {
            let other = Self::read(self.folder, &file)?;
            let peers = other.table.get("peers").context("its file isn't written yet")?;
            let address: SocketAddr = peers["listen"].as_str().unwrap_or_default().parse()?;
            Ok(TcpStream::connect(address).map(|_| address)?)
        })?;
        let tls = self.key(file::CA)?.as_deref().map(tls_config).transpose()?;
        let url = format!("ws://{address}/");
        Ok(Replica {
            link: Socket::dial(&url, None, tls.as_ref(), registry, Token(nth))?,
            kept: None,
        })
    }
}

struct Replica {
    link: Socket,
    /// How many batches it has synced. None until the link is open.
    kept: Option<u64>,
}

struct Server {
    /// It has a poll of its own, so that no client wakes the thread between beats.
    clients: (Poll, Events, Edge),
    writers: Edge,
    replicas: [Replica; 2],
    disk: Disk<Option<ConnectionId>>,
    batches: u64,
    /// How many of those its own disk has synced.
    kept: u64,
    /// The messages that wait for a commit, each with its batch.
    held: VecDeque<(u64, ConnectionId, Bytes)>,
}

/// Serves where the node of this configuration file would have, until it is killed.
pub(crate) fn serve(path: &Path) -> Result<()> {
    let config = Config::read(path.parent().context("the file is in no folder")?, path)?;
    let beat_us = config.table["protocol"]["commit_interval_us"].as_integer();
    let beat_us = beat_us.context("the commit interval is a number")? as u64;
    let (mut poll, mut events) = (Poll::new()?, Events::with_capacity(64));
    let mut alarm = Alarm::new(poll.registry(), ALARM)?;
    let mut server = Server::new(&config, Duration::from_micros(beat_us), poll.registry())?;
    let (mut next_beat, mut buffer) = (Time(0), vec![0; 64 << 10]);
    loop {
        alarm.set(next_beat.min(server.disk.write_by))?;
        poll.poll(&mut events, Some(server.writers.timeout(Instant::now())))?;
        for event in &events {
            match event.token() {
                DISK | ALARM => {}
                Token(nth @ ..2) => server.replicas[nth].receive(&mut buffer)?,
                _ => server.writers.note(event),
            }
        }
        if next_beat <= clock::now() {
            // All servers beat together, so that one sync serves the three logs on a disk.
            next_beat = Time((clock::now().0 / beat_us + 1) * beat_us);
            server.beat()?;
        }
        server.keep_batches()?;
        server.answer();
    }
}

impl Server {
    fn new(config: &Config, beat: Duration, registry: &Registry) -> Result<Self> {
        let (poll, writers) = (Poll::new()?, config.edge("peers", registry)?);
        let edge = config.edge("clients", poll.registry())?;
        let folder = config.folder.join(config.table["data_dir"].as_str().unwrap_or_default());
        Ok(Self {
            clients: (poll, Events::with_capacity(4096), edge),
            writers,
            replicas: [config.replica(0, registry)?, config.replica(1, registry)?],
            disk: Disk::open(&folder, beat, registry, DISK)?,
            batches: 0,
            kept: 0,
            held: VecDeque::new(),
        })
    }

    fn beat(&mut self) -> Result<()> {
        if self.replicas.iter().any(|replica| replica.kept.is_none()) {
            return Ok(());
        }
        let ((poll, events, edge), mut batch) = (&mut self.clients, Vec::new());
        poll.poll(events, Some(Duration::ZERO))?;
        events.iter().for_each(|event| edge.note(event));
        while let Some((client, message)) = next_message(edge) {
            batch.extend((message.len() as u32).to_le_bytes());
            batch.extend_from_slice(&message);
            self.held.push_back((self.batches + 1, client, message));
        }
        edge.flush(Instant::now());
        // The first goes even if it is empty, since an edge closes a link that never says anything.
        if !batch.is_empty() || self.batches == 0 {
            self.batches += 1;
            for replica in &mut self.replicas {
                replica.link.send(&batch);
                replica.link.flush()?;
            }
            self.disk.add(&batch, None);
        }
        Ok(())
    }

    /// Writes the batches of all three logs, and tells each writer of those that are synced.
    fn keep_batches(&mut self) -> Result<()> {
        while let Some((writer, batch)) = next_message(&mut self.writers) {
            self.disk.add(&batch, Some(writer));
        }
        self.disk.write_if_due();
        for writer in self.disk.take_synced()? {
            match writer {
                Some(writer) => self.writers.send(writer, Kind::Binary, &[]),
                None => self.kept += 1,
            }
        }
        self.writers.flush(Instant::now());
        Ok(())
    }

    fn answer(&mut self) {
        let [first, second] = self.replicas.each_ref().map(|replica| replica.kept.unwrap_or(0));
        let mut kept = [self.kept, first, second];
        kept.sort_unstable();
        let (edge, count) = (&mut self.clients.2, self.held.partition_point(|it| it.0 <= kept[1]));
        for (_, client, message) in self.held.drain(..count) {
            edge.send(client, Kind::Binary, &message);
        }
        if count > 0 {
            edge.flush(Instant::now());
        }
    }
}

impl Replica {
    fn receive(&mut self, buffer: &mut [u8]) -> Result<()> {
        let mut arrivals = Vec::new();
        self.link.receive(buffer, false, &mut arrivals)?;
        for arrival in arrivals {
            *self.kept.get_or_insert(0) += u64::from(matches!(arrival, Arrival::Message(_)));
        }
        Ok(self.link.flush()?)
    }
}

fn next_message(edge: &mut Edge) -> Option<(ConnectionId, Bytes)> {
    loop {
        if let EdgeEvent::Message { connection, tag, payload, .. } = edge.poll()? {
            if tag == 0 {
                edge.set_tag(connection, 1);
            }
            return Some((connection, payload));
        }
    }
}
