//! The director's notice board. Each part keeps posting how it is doing, and reads how far the run
//! has come. The board also tells the time, and takes the parts' records in at the end.

use std::{
    collections::{BTreeMap, BTreeSet},
    fs,
    io::Read,
    net::{SocketAddr, TcpListener, TcpStream},
    path::{Path, PathBuf},
    sync::Arc,
    thread,
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::{Part, Setup, layout::DIRECTOR_PORT, record::Record};
use crate::{
    clock::{self, Time},
    load::instructions,
};

/// The steps of a run, in order. One begins when every load has finished the one before.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) enum Step {
    #[default]
    /// The directory and the store start.
    Starting,
    /// The nodes start.
    Joining,
    Seeding,
    PointingReports,
    LoggingIn,
    Playing,
    Stopping,
    LoggingOut,
    StoppingTimers,
    Checking,
    /// The run is over, or was cut short.
    Ended,
}

/// How far the run has come.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub(super) struct Gossip {
    pub(super) step: Step,
    /// When the warm-up starts, once that is known.
    pub(super) start: Option<Time>,
    /// The numbers of the nodes that take new clients.
    pub(super) open_nodes: Vec<usize>,
    /// For each node, how far its machine's wall clock is behind the director's clock.
    pub(super) clock_lags_us: Vec<i64>,
    /// The event that each node was last drained for.
    pub(super) drained_for: BTreeMap<usize, usize>,
}

/// How one part is doing.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub(super) struct Post {
    pub(super) finished: Step,
    pub(super) failure: Option<String>,
    pub(super) clock_lag_us: i64,
    pub(super) is_running: bool,
    pub(super) is_paused: bool,
    pub(super) kills: u64,
    pub(super) switch_offs: u64,
}

/// What a part sends, after the run's fingerprint has opened its connection.
#[derive(Serialize, Deserialize)]
pub(super) enum Request {
    /// Answered with the [`Time`].
    Time,
    /// Answered with the [`Gossip`].
    Post(Part, Post),
    /// Answered with nothing, once the record is on disk.
    HandIn(Part, serde_bytes::ByteBuf),
}

#[derive(Default)]
pub(super) struct Board {
    pub(super) gossip: Mutex<Gossip>,
    /// Each part's last post, and when it came.
    posts: Mutex<BTreeMap<Part, (Post, Time)>>,
    pub(super) handed_in: Mutex<BTreeSet<Part>>,
}

impl Board {
    /// Serves the parts until this process ends. Their records go into the folder `records`.
    pub(super) fn open(setup: &Setup, records: &Path) -> Result<Arc<Self>> {
        let address = SocketAddr::new(setup.layout.director, DIRECTOR_PORT);
        let listener = TcpListener::bind(address)
            .with_context(|| format!("listening on {address}; is that this machine?"))?;
        let board = Arc::new(Self::default());
        let (served, fingerprint, records) =
            (board.clone(), setup.fingerprint, PathBuf::from(records));
        thread::spawn(move || {
            for stream in listener.incoming().flatten() {
                let (board, records) = (served.clone(), records.clone());
                // A part whose connection fails opens another.
                thread::spawn(move || board.serve(stream, fingerprint, &records));
            }
        });
        Ok(board)
    }

    /// A part's last post, and how long ago it came.
    pub(super) fn post_of(&self, part: Part) -> Option<(Post, Duration)> {
        self.posts.lock().get(&part).map(|(post, at)| (post.clone(), clock::now().since(*at)))
    }

    fn serve(&self, mut stream: TcpStream, fingerprint: u64, records: &Path) -> Result<()> {
        stream.set_nodelay(true)?;
        stream.set_read_timeout(Some(Duration::from_secs(60)))?;
        let mut shown = [0; 8];
        stream.read_exact(&mut shown)?;
        let is_ours = u64::from_le_bytes(shown) == fingerprint;
        instructions::write(&mut stream, &is_ours)?;
        ensure!(is_ours, "a part of another run");
        loop {
            match instructions::read(&mut stream)? {
                Request::Time => instructions::write(&mut stream, &clock::now()),
                Request::Post(part, post) => {
                    self.posts.lock().insert(part, (post, clock::now()));
                    let gossip = self.gossip.lock().clone();
                    instructions::write(&mut stream, &gossip)
                }
                Request::HandIn(part, record) => {
                    fs::write(Record::path(records, part), record)?;
                    instructions::write(&mut stream, &())?;
                    self.handed_in.lock().insert(part);
                    Ok(())
                }
            }?;
        }
    }
}
