//! The table of the driver's numbers: every timeout, period, size and count that is a choice and no
//! setting. The protocol's are in [`decant_core::api::tuning`]. The relations are at the end.

use decant_core::api::tuning::{self as protocol, fits, ms, secs, us};

/// Joining a cluster, and checking a node before it does.
pub(crate) mod startup {
    use std::time::Duration;

    use super::{ms, secs};

    /// A running node has this long to claim its name. If it is later, the newcomer takes the name,
    /// and the other then asks in turn.
    pub(crate) const ANSWER_TIME: Duration = secs(1);
    /// How often a node without the directory changes its sign in the object store.
    pub(crate) const SIGN_GAP: Duration = secs(1);
    /// For how many of those gaps a newcomer watches the sign of the holder of its name.
    pub(crate) const SIGNS_AWAITED: u32 = 4;
    /// How many other members a newcomer asks about the holder of its name.
    pub(crate) const WITNESSES: usize = 3;
    /// How often a node that waits to be admitted looks at the directory's answers.
    pub(crate) const LOOK_GAP: Duration = ms(5);
    /// A schema is written in pieces well below the 1.5 MiB that etcd takes in one request.
    pub(crate) const RECORD_BYTES: usize = 256 << 10;
    /// One shape is never split, and must fit into that request along with such a piece.
    pub(crate) const MAX_SHAPE_BYTES: usize = 1 << 20;
    /// The pause before the directory or the object store is asked again.
    pub(crate) const RETRY: Duration = ms(250);
    /// How long a new node keeps trying a store that fails, which may be starting too.
    pub(crate) const NEW_NODE_TRIES_FOR: Duration = secs(5);
    /// How long a node that knows the store waits to hear whether its access key is still good.
    pub(crate) const OLD_NODE_TRIES_FOR: Duration = ms(500);
    /// A restore writes this many keys at once, since etcd takes 128.
    pub(crate) const WRITES_IN_A_TXN: usize = 100;
    /// How long a checkup waits for the object store.
    pub(crate) const STORE_TIME: Duration = secs(8);
}

/// Stopping, and telling of trouble.
pub(crate) mod stopping {
    use std::time::Duration;

    use super::{ms, secs};

    /// A cordoned node whose event loop has failed waits this long, as a supervisor would, before it
    /// restarts itself.
    pub(crate) const PAUSE_AFTER_A_CRASH: Duration = secs(1);
    /// How long the answer to an order to drain waits for the disk to have that order.
    pub(crate) const CORDON_WRITE_TIME: Duration = secs(2);
    /// How often a node that is stopping looks how far it has come.
    pub(crate) const LOOK_GAP: Duration = ms(50);
    /// A node that has had nowhere to drain to for this long, or no directory, is probably stopping
    /// with all the others.
    pub(crate) const BLOCKED_FOR: Duration = secs(2);
    /// How long it then tries to save its actors.
    pub(crate) const LONGEST_SAVE: Duration = secs(5);
    /// Other nodes that stop at the same moment need this one's disk to commit their states.
    pub(crate) const LINGER: Duration = ms(500);
    /// This many crashes within [`LOOP_TIME`] count as a crash loop.
    pub(crate) const LOOP_RUNS: usize = 3;
    /// The time in which crashes are counted.
    pub(crate) const LOOP_TIME: Duration = secs(300);
    /// How long a status tells that another node has tried to take this one's name.
    pub(crate) const NAMESAKE_SHOWN: Duration = secs(60);
    /// The event loop has stalled if it was held up for longer than this.
    pub(crate) const SHORTEST_STALL: Duration = ms(10);
    /// A status has the stalls of this last while.
    pub(crate) const STALLS_KEPT_FOR: Duration = secs(15);
    /// And no more than so many.
    pub(crate) const MOST_STALLS_KEPT: usize = 128;
    /// Stalls of one cause that end this close together are kept as one, the longest.
    pub(crate) const STALLS_MERGED_WITHIN: Duration = ms(250);
    /// Lines of the log that wait beyond these are dropped.
    pub(crate) const QUEUED_LINES: usize = 8192;
    /// How long the last lines wait for their reader.
    pub(crate) const LAST_WORDS_WITHIN: Duration = secs(2);
}

/// Bounds on settings, and the defaults of optional ones.
pub(crate) mod settings {
    use std::time::Duration;

    use super::{ms, secs};

    /// A longer notice would leave too little of a drain's 90 s for the handovers.
    pub(crate) const LONGEST_NOTICE_MS: u64 = 60_000;
    /// A smaller number was meant as megabytes or kilobytes. No node runs in so little.
    pub(crate) const LEAST_MEMORY_BYTES: u64 = 32 << 20;
    /// A log that stops at fewer bytes runs hardly any turn between two checkpoints.
    pub(crate) const LEAST_LOG_LIMIT_BYTES: u64 = 1 << 20;
    /// Some providers take two minutes to move an address.
    pub(crate) const HOOK_TIMEOUT: Duration = secs(180);
    /// With less, a commit can take longer than the lease that it renews, and no turn ever runs.
    pub(crate) const SHORTEST_LEASE: Duration = ms(100);
    /// A move whose claim is in doubt waits 800 ms and two commits, and promise 6 allows it 2 s.
    pub(crate) const LONGEST_COMMIT_INTERVAL: Duration = ms(500);
    /// A sender takes an acknowledgement that is much later for a loss.
    pub(crate) const LONGEST_ACK_DELAY: Duration = ms(200);
}

/// Keeping certificates and keys current.
pub(crate) mod credentials {
    use std::time::Duration;

    use super::{ms, secs};

    /// How often an identity provider's keys are fetched, unless a setting says.
    pub(crate) const REFRESH: Duration = secs(300);
    /// Anybody can send a token with a made-up `kid`, so fetches are at least this far apart.
    pub(crate) const LEAST_GAP: Duration = secs(2);
    /// The pause after a fetch that failed.
    pub(crate) const RETRY: Duration = secs(5);
    /// How long one request may take.
    pub(crate) const REQUEST_TIME: Duration = secs(5);
    /// How large its answer may be.
    pub(crate) const MOST_BYTES: usize = 1 << 20;
    /// How often it may be redirected.
    pub(crate) const MOST_REDIRECTS: usize = 5;
    /// How long before a certificate's end the warning begins. A short-lived one gets the last
    /// sixth of its life, since automatic renewal usually comes when a third is left.
    pub(crate) const NOTICE: Duration = secs(30 * 24 * 3600);
    /// How often the files are read again. Two looks must agree, and a revocation may take 2 s.
    pub(crate) const INTERVAL: Duration = ms(500);
    /// A file's dates may be too coarse to tell two changes apart that are closer than this.
    pub(crate) const SETTLED_AFTER: Duration = secs(3);
    /// A key that is no longer among the revoked ones stays revoked until the file has been the
    /// same for this long, since it may only be half written.
    pub(crate) const TRUSTED_AGAIN_AFTER: Duration = secs(60);
    /// The life of a token that is made for development.
    pub(crate) const TOKEN_LIFE: Duration = secs(30 * 24 * 60 * 60);
}

/// Reading from clients, and logging them in.
pub(crate) mod clients {
    use std::time::Duration;

    use super::{ms, secs, us};

    /// The message with the hello has room for a few more frames.
    pub(crate) const MAX_HELLO_BYTES: usize = super::protocol::limits::MAX_TOKEN_BYTES + (2 << 10);
    /// An actor keeps at least this much for a client, which is several times what a library may
    /// leave unacknowledged.
    pub(crate) const LEAST_RETENTION_BYTES: usize = 64 << 10;
    /// While more logins than this wait, clients are told to try again.
    pub(crate) const MOST_WAITING: usize = 256;
    /// A renewal that waits is given up if more than this has been read behind all those together.
    pub(crate) const MOST_HELD_BYTES: usize = 16 << 20;
    /// A connection with a session is read until its subject is this far over its rate. That is more than its
    /// grants come to, so only a client that ignores those is left unread.
    pub(crate) const OVERDRAFT_BYTES: usize = 8 << 20;
    /// In this time a subject may show a few tokens for each connection that it may have.
    pub(crate) const LOGIN_PERIOD: Duration = secs(5);
    /// How many: enough to replace them all four times.
    pub(crate) const LOGINS_PER_CONNECTION: u64 = 4;
    /// No socket is read while the event loop has this much yet to take, so a busy node slows its
    /// clients down instead of queueing for them.
    pub(crate) const UNTAKEN_BYTES: usize = 4 << 20;
    /// A pass reads no further socket once it has gathered this much. Small frames take many times their
    /// size as events, so its time alone would let it go far beyond that limit.
    pub(crate) const BATCH_BYTES: usize = UNTAKEN_BYTES / 4;
    /// A partition keeps the room for a burst of events for this long.
    pub(crate) const BURST_ROOM_KEPT: Duration = secs(1);
    /// A node has a partition for each core beside its event loop's, but no more than that one loop can keep busy.
    pub(crate) const MOST_PARTITIONS: usize = 8;
    /// The partitions get more threads once those that they have work for this part of their time.
    pub(crate) const BUSY_THREAD: f64 = 0.5;
    /// This much of each pass doesn't count. Short passes hold nobody up, and more threads would only make more.
    pub(crate) const SHORT_PASS: Duration = us(100);
    /// So many deliveries for one partition at once, as from a broadcast, go to its own thread in any case.
    pub(crate) const DELIVERIES_WORTH_A_THREAD: usize = 24;
    /// That thread writes such a broadcast for at least so long between two of its passes.
    pub(crate) const BROADCAST_TIME: Duration = us(500);
    /// Once the partitions keep this many threads busy, the event loop runs no turns itself, and lends its hosts out.
    pub(crate) const THREADS_OF_A_BUSY_NODE: usize = 4;
    /// From then on those threads come between the loop and the hosts.
    pub(crate) const BUSY_NICENESS: i32 = 3;
    /// A thread that attends no partition wakes this often.
    pub(crate) const LONGEST_SLEEP: Duration = secs(60);
    /// How often a node whose entrance is closing looks whether its last connection has ended.
    pub(crate) const CLOSING_LOOK_GAP: Duration = ms(5);
    /// How often the reader looks whether it may go on.
    pub(crate) const UNTAKEN_WAIT: Duration = us(500);
    /// With fewer sockets ready in an interval, waking for each is cheaper than waking for the next
    /// commit.
    pub(crate) const BUSY_SOCKETS: f64 = 4.0;
    /// A late pass of the loop makes the clients' thread wait longer for the next one. That effect halves in this time.
    pub(crate) const LATE_PASS_HALF_LIFE: Duration = secs(2);
    /// A client is told to wait for no longer than this, since it notices a death of its node that much later.
    pub(crate) const LONGEST_WAIT_SECONDS: u32 = 16;
    /// How long ready sockets are counted to decide that, and the threads' work to decide on their number.
    pub(crate) const COUNTED_FOR: Duration = ms(50);
    /// What a frame counts for beyond its bytes, since even the smallest takes some work.
    pub(crate) const FRAME_BYTES: usize = 64;
    /// A link of 2 KB a second carries such a piece before a library gives it up. It fits in one TLS record.
    pub(crate) const PIECE_BYTES: usize = 8000;
    /// How long a drained node waits for clients that are in their handshake. A stranger that says
    /// nothing can hold a drain up no longer than this.
    pub(crate) const LAST_HANDSHAKES: Duration = secs(1);
    /// A full node still has this many places for strangers, so that it can tell them that it is
    /// full.
    pub(crate) const PLACES_TO_REFUSE_IN: usize = 64;
    /// The open files that clients may never use, unless that is over half of the limit.
    pub(crate) const RESERVED_FILES: usize = 2048;
    /// What a process may usually open, if the system won't say.
    pub(crate) const USUAL_FILE_LIMIT: u64 = 1024;
}

/// The links between nodes.
pub(crate) mod peers {
    use std::time::Duration;

    use super::{ms, secs};

    /// What one link may write before a pass's turns, and again after them, so that bulk doesn't hold up the
    /// rest of the loop.
    pub(crate) const WRITE_BYTES_PER_PASS: usize = 256 << 10;
    /// Once this much waits to be written, here and again in the kernel, mail waits behind all
    /// else.
    pub(crate) const SHORT_QUEUE_BYTES: usize = 128 << 10;
    /// What one link may read in one pass, so that bulk doesn't starve small messages on the
    /// others. It is all that a link writes in one, so that queues form at the sender, where there
    /// are lanes.
    pub(crate) const READ_BYTES_PER_PASS: usize = 2 * WRITE_BYTES_PER_PASS;
    /// A pass that begins this long after the one before reads all that has come, while there is room.
    pub(crate) const LATE_PASS: Duration = ms(200);
    /// How much mail of all links may wait for a pass that has time for it, where memory is ample. The links'
    /// credit comes from this pool.
    pub(crate) const MOST_PUT_OFF_BYTES: usize = 32 << 20;
    /// The largest message between nodes.
    pub(crate) const MAX_FRAME_BYTES: usize = 64 << 20;
    /// A larger frame is not abbreviated. It comes from a move, or from a node whose loop has no time to spare.
    pub(crate) const MOST_ABBREVIATED_BYTES: usize = 16 << 10;
    /// Nor are the first bytes of a value. They have its sort and the id that it is routed by, and no names.
    pub(crate) const PLAIN_PREFIX_BYTES: usize = 24;
    /// With so many slots for each word of the dictionary, few places in a frame are compared with any.
    pub(crate) const SLOTS_PER_WORD: usize = 128;
    /// An emptied buffer that is larger than this is freed, since a node may use hundreds at once.
    pub(crate) const KEEP_BYTES: usize = 32 << 10;
    /// The largest frame that is accepted from a peer that has not identified itself.
    pub(crate) const MAX_HELLO_BYTES: usize = 1024 + HELLO_PADDING_BYTES;
    /// As much as a jumbo frame holds.
    pub(crate) const HELLO_PADDING_BYTES: usize = 9216;
    /// A peer that falls this far behind loses its link, and the protocol sends again what matters.
    pub(crate) const MAX_OUTPUT_BYTES: usize = 4 * MAX_FRAME_BYTES;
    /// Beyond this a link takes no letters. Nothing else bounds what all streams together have on
    /// their way to one node, and a new link has them send all of it at once.
    pub(crate) const ROOM_FOR_LETTERS: usize = MAX_OUTPUT_BYTES / 4;
    /// What all links share for clients' messages. A link may take as much as is still free, so one
    /// alone gets half, which is more than a gateway's open connections have on their way.
    pub(crate) const ROOM_FOR_CLIENTS: usize = 48 << 20;
    /// A message needs this many times its weight there, so that large ones leave room for small ones.
    pub(crate) const ROOM_PER_WEIGHT: usize = 8;
    /// While this much of deliveries waits for a link, the actors that deliver much over it wait too.
    pub(crate) const SLOW_LINK_BYTES: usize = 4 << 20;
    /// Unless the link has taken nothing for this long. Its peer may be gone, and must hold up nobody.
    pub(crate) const STALLED_LINK: Duration = Duration::from_secs(3);
    /// What may wait for a link that isn't up yet. Beyond it messages are dropped.
    pub(crate) const MAX_WAITING_BYTES: usize = 4 << 20;
    /// Once this many bytes wait, they are sent without waiting for more.
    pub(crate) const LAZY_BYTES: usize = 1000;
    /// A message that is due to be sent waits this much longer for a pass, before the loop is woken
    /// for it.
    pub(crate) const LAZY_SLACK: Duration = ms(3);
    /// After many small messages, Linux may offer a window of under 60 KB. On a network whose packets
    /// are larger than that, a move would then crawl at one packet in 200 ms, with the players' mail
    /// behind it. The listener's limit holds for both directions of every link.
    #[cfg(linux)]
    pub(crate) const MAX_SEGMENT_BYTES: u32 = 16 << 10;
    /// Refused peers are logged no more often than this.
    pub(crate) const COMPLAINT_GAP: Duration = secs(1);
    /// Spaces the dials that no message waits for, because a handshake holds up the loop.
    pub(crate) const IDLE_DIAL_GAP: Duration = ms(4);
    /// The node with the higher id waits this long for the other to dial, so that few dials cross.
    pub(crate) const HEAD_START: Duration = CONNECT_TIMEOUT.saturating_mul(2);
    /// TCP would repeat a lost SYN after a second, and then ever more rarely.
    pub(crate) const CONNECT_TIMEOUT: Duration = ms(500);
    /// How long a new connection has to identify itself. A node that is short of CPU time needs several
    /// passes of seconds each, and every dial that is given up leaves it one more handshake to work off.
    pub(crate) const HANDSHAKE_TIMEOUT: Duration = secs(60);
    /// Its first message takes the dialler one pass, and a node whose pass takes this long is given up.
    pub(crate) const MUTE_TIMEOUT: Duration = secs(15);
    /// Meanwhile the kernel asks this often whether the other machine is still there.
    #[cfg(linux)]
    pub(crate) const HANDSHAKE_KEEPALIVE: Duration = secs(1);
    /// Few connections are accepted in one pass, for a handshake holds up the loop. A late pass accepts
    /// as many as it may read.
    pub(crate) const ACCEPTS_PER_PASS: usize = 2;
    /// Nor are more of them read in one pass before they have identified themselves. A stranger may
    /// open many first, and then begin all their handshakes at once.
    pub(crate) const HANDSHAKE_READS_PER_PASS: usize = 4 * ACCEPTS_PER_PASS;
    /// The search for a path through a peer's certificates may try every order of them.
    pub(crate) const MOST_INTERMEDIATES: usize = 3;
    /// The pause after accepting has failed.
    pub(crate) const ACCEPT_RETRY: Duration = ms(100);
    /// The pause after a first failed dial.
    pub(crate) const FIRST_BACKOFF: Duration = ms(10);
    /// The longest that it gets.
    pub(crate) const MAX_BACKOFF: Duration = ms(250);
    /// After a cut, TCP's own retries soon lie many seconds apart. A new connection is quicker.
    pub(crate) const LONGEST_UNACKNOWLEDGED: Duration = secs(2);
    /// A starved peer reads late. What a link waits for that is taken from what its slow lane may wait.
    pub(crate) const LONGEST_UNREAD: Duration = secs(8);
    /// A link that opened with its first message closes once it has carried none for this long.
    pub(crate) const IDLE_LINK: Duration = secs(60);
    const _: () = assert!(IDLE_LINK.as_secs() / 2 > 2 * LONGEST_UNREAD.as_secs());
    /// How often the kernel is asked whether a link's packets are being lost.
    pub(crate) const CHECK_FOR_CUTS_EVERY: Duration = Duration::from_millis(500);
    /// A link is checked for progress at least this often.
    pub(crate) const LONGEST_BETWEEN_LOOKS: Duration = secs(30);
    /// With less, a link would have to break before TCP has sent a lost packet again even once.
    pub(crate) const SHORTEST_SESSION_TIMEOUT: Duration = secs(2);
}

/// How the event loop spends a pass.
pub(crate) mod event_loop {
    use std::time::Duration;

    use super::{ms, secs, us};

    /// The two clocks are read again if this much time passed between them.
    pub(crate) const STALL_IN_A_READING: Duration = us(1000);
    /// How long the protocol may do bulk work before the sockets are looked at again.
    pub(crate) const BULK_TIME: Duration = us(500);
    /// How long it may take in its peers' mail in one pass, or as long as all else has taken.
    pub(crate) const MAIL_TIME: Duration = ms(200);
    /// A pass that takes events in for longer than this writes to its links meanwhile, or its peers would find it silent.
    pub(crate) const LONGEST_SILENCE: Duration = ms(700);
    /// How long it may run cheap turns itself in one pass. The rest go to the workers, which takes two wake-ups
    /// and moves their actors to another core's cache.
    pub(crate) const OWN_JOBS_TIME: Duration = ms(1);
    /// A job is cheap if more than this many like it would fit into that time.
    pub(crate) const CHEAP_JOBS_IN_A_PASS: u32 = 10;
    /// On a long commit interval it goes in so many steps, unless a setting says.
    pub(crate) const STEPS_PER_INTERVAL: u32 = 8;
    /// It makes a pass this often even if nothing is due.
    pub(crate) const LONGEST_SLEEP: Duration = secs(1);
    /// The time slice of the threads that players wait for. Linux allows no shorter one.
    #[cfg(linux)]
    pub(crate) const SHORT_SLICE: Duration = us(100);
    /// An alarm that would ring this much too early is set anew.
    #[cfg(linux)]
    pub(crate) const ALARM_SLACK: Duration = us(50);
    /// A peer's batch waits for others to share its sync for one such part of the commit interval at most.
    pub(crate) const SYNC_WAIT_PARTS: u32 = 5;
    /// The node's own may wait longer, since its commit needs a round trip anyway.
    pub(crate) const OWN_SYNC_WAIT_PARTS: u32 = 2;
    /// How many ready sockets it takes from the kernel at once.
    pub(crate) const EVENTS_PER_LOOK: usize = 1024;
    /// While the loop runs jobs, the sentinel looks once in a commit interval, but not more often than this.
    /// A job holds the loop up for two looks at most.
    pub(crate) const SHORTEST_GAP: Duration = ms(2);
}

/// The threads of a busy node's hosts.
pub(crate) mod hosts {
    use std::time::Duration;

    use super::{ms, secs};

    /// A node with fewer cores has one host. Four gained little by two, and a drain of each has more moves.
    pub(crate) const LEAST_CORES: usize = 6;
    /// A larger one has two hosts for three cores, since its sockets need the rest, and no more than so many.
    pub(crate) const MOST_HOSTS: usize = 8;
    /// The loop lends its hosts out once the node has been busy for so long, and takes them back once it hasn't.
    pub(crate) const LENT_AFTER: Duration = ms(300);
    pub(crate) const RECALLED_AFTER: Duration = secs(2);
    /// The loop stops while a host has left its orders for this long.
    pub(crate) const STUCK_AFTER: Duration = secs(1);
}

/// Measuring the process's memory.
pub(crate) mod resident {
    use std::time::Duration;

    use super::{ms, secs};

    /// About how much of a game's program is in use.
    pub(crate) const CODE_BYTES: u64 = 32 << 20;
    /// The next look comes before the process could reach its limit, if it grew by so many bytes a second.
    pub(crate) const FASTEST_GROWTH: f64 = 2e9;
    /// The least and the most time between two looks.
    pub(crate) const LOOK_GAP: (Duration, Duration) = (ms(50), secs(1));
    /// Beyond so many eighths of the limit, freed pages go back to the system this often.
    pub(crate) const PURGE_FROM_EIGHTHS: u64 = 5;
    pub(crate) const PURGE_EVERY: Duration = ms(500);
}

/// Moving memory into huge pages.
#[cfg(linux)]
pub(crate) mod huge_pages {
    use std::time::Duration;

    use super::{ms, secs};

    /// A node looks for stretches that have filled no more often than this, and once for so much of its CPU time.
    pub(crate) const LOOK_GAP: Duration = secs(1);
    pub(crate) const CPU_PER_LOOK: Duration = ms(400);
    /// The share of a stretch that must be in use. The rest is what a huge page wastes.
    pub(crate) const LEAST_RESIDENT: f64 = 0.875;
    /// A stretch that was refused or split is collapsed again after so many looks.
    pub(crate) const LOOKS_PER_TRY: u8 = 8;
    /// Any other after so many, in case a hole has come and gone unseen.
    pub(crate) const LOOKS_WHILE_WHOLE: u8 = 64;
    /// So no message waits for two of them.
    pub(crate) const BETWEEN_COLLAPSES: Duration = ms(20);
    /// And at least this many times what the last one took. A heap grows most in a drain, when a quota of CPU time has least to spare.
    pub(crate) const REST_PER_WORK: u32 = 50;
}

/// The threads that run the game's code, and what happens when it hangs.
pub(crate) mod workers {
    use std::time::Duration;

    use super::{ms, secs, us};

    /// The game's code has the stack to read its deepest values. It takes no memory until it is used.
    pub(crate) const STACK_BYTES: usize = decant_wire::typed::STACK_BYTES;
    /// The loop fetches the memory of so many of its own jobs at once. That fits into a core's first cache.
    pub(crate) const PREFETCHED_JOBS: usize = 6;
    /// While jobs wait, the loop looks this often whether they need another thread.
    pub(crate) const LOOK_GAP: Duration = ms(1);
    /// This much waiting work is worth another thread, and a result waits no longer for company.
    pub(crate) const WORTH_A_WAKE: Duration = us(200);
    /// A thread gets a cache for its memory after this many jobs, calls or passes of the loop. One that
    /// replaces a hung thread may soon hang too, and would keep its cache for good.
    pub(crate) const ROUNDS_TO_SETTLE: u64 = 256;
    /// The largest block in that cache, which is all that jemalloc allows. Those over 4 KB come to 550 KB at most.
    pub(crate) const CACHED_BLOCK_BYTES: usize = 32 << 10;
    /// To read a thread's CPU clock takes a system call. So for this long after one, it is taken to run on.
    #[cfg(linux)]
    pub(crate) const CPU_READING_LASTS: Duration = Duration::from_micros(200);
    /// The load of a larger state gets six times as long as its save, since it may well take longer.
    pub(crate) const LARGE_STATE_BYTES: usize = 16 << 20;
    /// The watchdog looks this many times within a turn's limit.
    pub(crate) const LOOKS_PER_LIMIT: u32 = 10;
    /// And at least this often.
    pub(crate) const LONGEST_GAP: Duration = ms(200);
    /// After an overflow the handler of aborts runs on top of the standard library's, whose stack
    /// fits only one.
    #[cfg(linux)]
    pub(crate) const ABORT_STACK_BYTES: usize = 256 << 10;
    /// The turn may have stopped inside the allocator, and so stop the watchdog. Then SIGALRM ends
    /// it all.
    #[cfg(linux)]
    pub(crate) const GIVE_UP_SECONDS: u32 = 30;
    /// A fault this near to the end of a stack is its overflow.
    #[cfg(linux)]
    pub(crate) const GUARD_BYTES: usize = 64 << 10;
    /// A call that is still under way this long after a stray thread's abort is waiting for that thread.
    pub(crate) const WAITS_FOR_STRAY: Duration = ms(500);
    /// If none has been found after this long, the abort ends the process.
    #[cfg(linux)]
    pub(crate) const STRAY_WAITS_SECONDS: u32 = 3;
    /// A handler or an effect that has taken this much memory is blamed if its process is killed.
    pub(crate) const GLUTTON_BYTES: u64 = 128 << 20;
    /// The watchdog looks this often while the process grows fast.
    pub(crate) const GAP_WHILE_GROWING: Duration = ms(20);
    /// A node restarts to be rid of this many abandoned threads.
    pub(crate) const MOST_ABANDONED: usize = 2048;
    /// From here on only regulars can call a handler that has hung.
    pub(crate) const MOST_ABANDONED_BY_PLAYERS: usize = MOST_ABANDONED * 3 / 4;
    /// From here on nobody can, so players can never restart a node.
    pub(crate) const MOST_ABANDONED_BY_ANYBODY: usize = MOST_ABANDONED_BY_PLAYERS + 128;
    /// How many regulars a node remembers. Each takes some 16 bytes.
    pub(crate) const MOST_REGULARS: usize = 1 << 20;
    /// How many overdue turns one player may have.
    pub(crate) const OVERDUE_PER_PLAYER: usize = 4;
    /// A new bar has reached all visits after this long. Until then the player's turns of that handler wait.
    pub(crate) const BAR_ARRIVES_WITHIN: Duration = secs(2);
    /// A handler may have two overdue turns for each core, and this many more.
    pub(crate) const SPARE_OVERDUE_PER_HANDLER: usize = 8;
    /// Timers and the like may have this many overdue turns of a handler that has never hung.
    pub(crate) const OVERDUE_BEFORE_A_HANG: usize = 128;
    /// All callers that are no players may have this many, and then one of each further handler.
    pub(crate) const MOST_OVERDUE_OF_OTHERS: usize = 256;
    /// A handler runs no more of an actor's letters once this many have hung. The sender may be a
    /// room that speaks for many, so it gets more tries than a player.
    pub(crate) const HANGS_TO_STOP_SENDER: u32 = 16;
    /// After this many hangs that no player's message has caused, it runs only for players.
    pub(crate) const HANGS_TO_STOP_OTHERS: u32 = 256;
    /// A handler is under siege once this many players have made it hang.
    pub(crate) const PLAYERS_TO_BESIEGE: usize = 4;
    /// A siege ends this long after its last hang.
    pub(crate) const SIEGE_LASTS: Duration = secs(60);
    /// During a siege a player's call may have this many times less time than usual.
    pub(crate) const SIEGE_HASTE: u32 = 25;
}

/// Running a game's outside work.
pub(crate) mod effects {
    use std::time::Duration;

    use super::{ms, secs};

    /// How many threads wait for effects' sockets and timers. Each step of an effect has another.
    pub(crate) const THREADS: usize = 2;
    /// How many effects of one name may be in a step at once.
    pub(crate) const STEPS_AT_ONCE: usize = 4;
    /// A step that takes longer than this is remembered, as an overdue turn is.
    pub(crate) const SLOW_STEP: Duration = ms(10);
    /// Enough for those that hang, and for what effects ask for themselves.
    pub(crate) const MOST_THREADS: usize = 2 * super::workers::MOST_ABANDONED;
    /// The pause after an effect's first failure.
    pub(crate) const FIRST_RETRY: Duration = ms(100);
    /// An effect that has failed so often that it waits this long is a problem in the node's
    /// status.
    pub(crate) const WORRYING_RETRY: Duration = secs(1);
    /// The longest that the pause gets.
    pub(crate) const SLOWEST_RETRY: Duration = secs(30);
    /// How many of a node's jobs' parts list actors at once.
    pub(crate) const LISTINGS_AT_ONCE: usize = 16;
}

/// Showing a studio what its game does.
pub(crate) mod observing {
    use std::time::Duration;

    use super::{ms, secs};

    /// Each handler logs one slow turn and one late timer in this time, and each effect one slow try.
    pub(crate) const WARNING_GAP: Duration = secs(10);
    /// The most frames of a panic's backtrace.
    pub(crate) const BACKTRACE_FRAMES: usize = 32;
    /// The largest body that `decant actor tail` shows.
    pub(crate) const TAILED_BODY_BYTES: usize = 512;
    /// How many traces a node records only because players' messages ask for it.
    pub(crate) const PLAYERS_TRACES_A_SECOND: u64 = 100;
    /// How many spans may wait for the collector. Each takes about a kilobyte.
    pub(crate) const QUEUED_SPANS: usize = 16_384;
    /// The most spans in one request. Encoding them holds up the services' thread for under a millisecond.
    pub(crate) const BATCH_SPANS: usize = 1024;
    /// The pause after a request that wasn't full.
    pub(crate) const BATCH_GAP: Duration = ms(100);
    /// How long the collector may take over a request.
    pub(crate) const POST_TIME: Duration = secs(5);
    /// How long a node that ends waits for its last spans to be taken.
    pub(crate) const FLUSH_TIME: Duration = ms(500);
    /// A move that has had no last step after this long gets no span.
    pub(crate) const LONGEST_MOVE_SPAN: Duration = secs(600);
}

/// How the driver's numbers must relate to the protocol's.
const _: () = {
    use protocol::liveness::{PING_INTERVAL, TICK};
    let drains = protocol::Tuning::DEFAULT.drains;
    assert!(
        fits(3, ms(settings::LONGEST_NOTICE_MS), drains.drain_within.saturating_mul(2)),
        "a third of a drain's time is left for handovers"
    );
    assert!(fits(10, clients::LAST_HANDSHAKES, drains.drain_within), "strangers hold no drain");
    let commits = settings::LONGEST_COMMIT_INTERVAL.saturating_mul(2);
    assert!(
        fits(1, protocol::handoff::TIME_TO_CLAIM.saturating_add(commits), secs(2)),
        "promise 6 allows a pause of 2 s"
    );
    assert!(
        fits(2, settings::LONGEST_ACK_DELAY, TICK.saturating_mul(protocol::mail::TICKS_TO_RESEND)),
        "a delayed acknowledgement must not cause a resend"
    );
    assert!(fits(1, peers::MAX_BACKOFF, PING_INTERVAL), "a link is dialled again for each ping");
    assert!(fits(10, peers::LAZY_SLACK, TICK), "waiting for company must not pass for silence");
    assert!(
        2 * protocol::limits::MAX_BODY_BYTES <= peers::MAX_FRAME_BYTES,
        "a link carries any message that a game may make"
    );
    assert!(
        fits(1, event_loop::BULK_TIME, protocol::pace::WAIT_TOLERANCE),
        "bulk work must not pass for pressure"
    );
};

/// How they must relate to each other.
const _: () = {
    use workers::{MOST_ABANDONED, MOST_ABANDONED_BY_PLAYERS, MOST_OVERDUE_OF_OTHERS};
    assert!(fits(1, peers::FIRST_BACKOFF, peers::MAX_BACKOFF), "a backoff only grows");
    assert!(
        MOST_ABANDONED_BY_PLAYERS + MOST_OVERDUE_OF_OTHERS < MOST_ABANDONED,
        "players can't restart a node"
    );
    assert!(
        fits(2, effects::FIRST_RETRY, effects::WORRYING_RETRY)
            && fits(1, effects::WORRYING_RETRY, effects::SLOWEST_RETRY),
        "an effect that keeps failing becomes a problem, and one failure doesn't"
    );
    assert!(fits(1, credentials::LEAST_GAP, credentials::RETRY), "a retry is not held back");
};
