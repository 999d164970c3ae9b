//! One TCP connection to a peer, with or without TLS. It makes as few system calls as possible.

use std::{
    io::{self, BufRead, ErrorKind, IoSlice, Read, Write},
    net::SocketAddr,
    time::{Duration, Instant},
};

use decant_core::{api::link_credit::Grant, ids::NodeId};
use mio::{event::Event, net::TcpStream};

use super::{
    Cargo, Lane, Patience,
    frames::{Frame, Frames, invalid},
    slow_lane::SlowLane,
};
use crate::tuning::peers::{SHORT_QUEUE_BYTES, STALLED_LINK, WRITE_BYTES_PER_PASS};

#[cfg(linux)]
fn tune(socket: &TcpStream, patience: Patience) -> io::Result<()> {
    let socket = socket2::SockRef::from(socket);
    socket.set_tcp_user_timeout(Some(patience.unacknowledged))?;
    socket.set_tcp_notsent_lowat(SHORT_QUEUE_BYTES as u32)?;
    let every = crate::tuning::peers::HANDSHAKE_KEEPALIVE;
    socket.set_tcp_keepalive(&socket2::TcpKeepalive::new().with_time(every).with_interval(every))
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Stage {
    /// We dialled, and TCP or TLS is still shaking hands.
    Dialling(NodeId),
    /// We dialled, sent our hello, and wait for the answer.
    Greeting(NodeId),
    /// Someone dialled us, and has not said hello.
    Accepted,
    /// It carries the link to this node.
    Up(NodeId),
}

pub(super) struct Connection {
    pub(super) socket: TcpStream,
    pub(super) remote: SocketAddr,
    pub(super) stage: Stage,
    pub(super) since: Instant,
    pub(super) was_accepted: bool,
    /// When it last brought bytes.
    pub(super) read_at: Instant,
    pub(super) input: Frames,
    pub(super) output: Frames,
    /// Mail that joins `output` when that is short again, and the other side has granted credit.
    pub(super) slow_lane: SlowLane,
    lacks_credit_since: Option<Instant>,
    grant: Grant,
    /// What is left of the mail that was there at the last look, and when that was.
    old_mail: (usize, Instant),
    between_looks: Duration,
    wrote_at: Option<Instant>,
    /// The first write after the last read.
    unanswered_since: Option<Instant>,
    /// The kernel breaks it if it can deliver nothing for this long.
    timeout: Duration,
    tls: Option<Box<rustls::Connection>>,
    connected: bool,
    readable: bool,
    writable: bool,
    /// The end of the stream raises no event of its own if it came along with data.
    closing: bool,
}

impl Connection {
    pub(super) fn new(
        (socket, remote): (TcpStream, SocketAddr),
        tls: Option<rustls::Connection>,
        stage: Stage,
        patience: Patience,
        now: Instant,
    ) -> io::Result<Self> {
        socket.set_nodelay(true)?;
        #[cfg(linux)]
        tune(&socket, patience)?;
        // To wait for its first event would cost a whole pass.
        let is_ready = stage == Stage::Accepted;
        Ok(Self {
            socket,
            remote,
            stage,
            since: now,
            was_accepted: stage == Stage::Accepted,
            read_at: now,
            input: Frames::default(),
            output: Frames::default(),
            slow_lane: SlowLane::default(),
            lacks_credit_since: None,
            grant: Grant::default(),
            old_mail: (0, now),
            between_looks: patience.between_looks,
            wrote_at: None,
            unanswered_since: None,
            timeout: patience.unacknowledged,
            tls: tls.map(Box::new),
            connected: is_ready,
            readable: is_ready,
            writable: is_ready,
            closing: false,
        })
    }

    /// Ends its handshake. An idle link costs no packets.
    pub(super) fn come_up(&mut self, node: NodeId) {
        self.stage = Stage::Up(node);
        #[cfg(linux)]
        let _ = socket2::SockRef::from(&self.socket).set_keepalive(false);
    }

    /// Linux has one timeout for a cut and for a window that stays shut. So a link has the short one only
    /// while its packets are being lost. The kernel counts from the first loss either way, so it is asked only
    /// about a link that has been silent for half of the short timeout.
    pub(super) fn set_timeout(&mut self, patience: Patience, now: Instant) {
        let may_be_cut = !matches!(self.stage, Stage::Up(_))
            || (self.is_silent(patience, now) && !self.is_acknowledged());
        let timeout = if may_be_cut { patience.unacknowledged } else { patience.unread };
        if std::mem::replace(&mut self.timeout, timeout) != timeout {
            #[cfg(linux)]
            let _ = socket2::SockRef::from(&self.socket).set_tcp_user_timeout(Some(timeout));
        }
    }

    /// Whether it is in use, and has long brought nothing back.
    pub(super) fn is_silent(&self, patience: Patience, now: Instant) -> bool {
        self.unanswered_since.is_some_and(|at| now >= at + patience.unacknowledged / 2)
            && self.wrote_at.is_some_and(|at| now < at + patience.unread)
    }

    /// Chooses the congestion control, as far as the system allows.
    ///
    /// BBR paces by what a link has lately carried, and so delays the first burst of a drain. But
    /// Reno takes every loss for congestion: with 2% lost in round trips of 100 ms, it carries 125 KB
    /// a second, and a sick node could neither commit nor get its actors away.
    #[cfg_attr(not(linux), allow(unused_variables))]
    pub(super) fn expect_loss(&self, is_lossy: bool) {
        #[cfg(linux)]
        let _ = socket2::SockRef::from(&self.socket).set_tcp_congestion(if is_lossy {
            b"bbr"
        } else {
            b"reno"
        });
    }

    pub(super) fn note(&mut self, event: &Event) {
        self.closing |= event.is_read_closed() || event.is_error();
        self.readable |= event.is_readable() || self.closing;
        self.writable |= event.is_writable();
        self.connected |= event.is_writable() && !self.closing;
    }

    pub(super) fn queue(&mut self, lane: Lane, message: &impl Cargo) -> io::Result<()> {
        if matches!(lane, Lane::Fast) {
            return self.output.push(&Frame::Free(message)).map(drop);
        }
        let extra = message.bytes_beyond_frame();
        let frame = Frame::Mail(extra as u32, message);
        let is_short = !self.has_backlog() && self.output.bytes().len() < SHORT_QUEUE_BYTES;
        if !is_short || !self.slow_lane.credit.is_left() {
            return self.slow_lane.push(lane, &frame, extra);
        }
        self.slow_lane.credit.spent += (self.output.push(&frame)? + extra) as u64;
        Ok(())
    }

    /// Grants a `window` beyond the mail that was handled, which has grown by this `cost`. Returns whether
    /// that has queued a frame.
    pub(super) fn grant(&mut self, cost: usize, window: usize) -> bool {
        let Some(limit) = self.grant.slide(cost, window) else { return false };
        self.output.push(&Frame::<()>::Limit(limit)).expect("it is small");
        true
    }

    pub(super) fn queued_bytes(&self) -> usize {
        self.output.bytes().len() + self.slow_lane.bytes.all
    }

    pub(super) fn has_backlog(&self) -> bool {
        self.slow_lane.bytes.all > 0
    }

    /// How long it has carried nothing either way, with nothing waiting.
    pub(super) fn idle_for(&self, now: Instant) -> Duration {
        let used_at = self.wrote_at.map_or(self.read_at, |at| at.max(self.read_at));
        if self.queued_bytes() > 0 { Duration::ZERO } else { now - used_at }
    }

    pub(super) fn is_stalled(&self, now: Instant) -> bool {
        now > self.lacks_credit_since.or(self.wrote_at).unwrap_or(self.since) + STALLED_LINK
    }

    /// Someone dialled us, and has sent nothing that we could answer.
    pub(super) fn is_mute(&self) -> bool {
        self.stage == Stage::Accepted && self.wrote_at.is_none()
    }

    pub(super) fn is_connected(&self) -> bool {
        self.connected
    }

    /// Only Linux tells.
    pub(super) fn is_acknowledged(&self) -> bool {
        #[cfg(linux)]
        return self.connected && decant_edge::is_acknowledging(&self.socket);
        #[cfg(not(linux))]
        false
    }

    pub(super) fn is_secured(&self) -> bool {
        self.connected && self.tls.as_ref().is_none_or(|tls| !tls.is_handshaking())
    }

    pub(super) fn is_readable(&self) -> bool {
        self.readable
    }

    pub(super) fn has_work(&self) -> bool {
        self.readable || self.can_write()
    }

    fn can_write(&self) -> bool {
        let records = self.tls.as_ref().is_some_and(|tls| tls.wants_write());
        let has_mail = self.has_backlog() && self.slow_lane.credit.is_left();
        self.writable && (records || has_mail || !self.output.bytes().is_empty())
    }

    /// Reads once, at most as much as `scratch` holds, into `input`.
    pub(super) fn read(&mut self, scratch: &mut [u8]) -> io::Result<()> {
        if !self.readable {
            return Ok(());
        }
        let count = match self.socket.read(scratch) {
            Ok(0) => return Err(ErrorKind::UnexpectedEof.into()),
            Ok(count) => count,
            Err(why) if why.kind() == ErrorKind::WouldBlock => 0,
            Err(why) => return Err(why),
        };
        // A short read emptied the socket, so there is no need for another that only says so.
        self.readable = count == scratch.len() || (self.closing && count > 0);
        // A peer that speaks is not gone, however long it takes to reach this link's mail.
        if count > 0 {
            (self.lacks_credit_since, self.unanswered_since) = (None, None);
        }

        let mut bytes = &scratch[..count];
        let Some(tls) = &mut self.tls else {
            self.input.extend(bytes);
            return Ok(());
        };
        while !bytes.is_empty() {
            if tls.read_tls(&mut bytes)? == 0 {
                return Err(ErrorKind::UnexpectedEof.into());
            }
            let mut left = tls.process_new_packets().map_err(invalid)?.plaintext_bytes_to_read();
            let mut reader = tls.reader();
            while left > 0 {
                let plain = reader.fill_buf()?;
                let count = plain.len();
                self.input.extend(plain);
                reader.consume(count);
                left -= count;
            }
        }
        Ok(())
    }

    /// Returns how many bytes the socket has taken.
    pub(super) fn write(&mut self, now: Instant) -> io::Result<usize> {
        match self.old_mail {
            (_, looked) if now < looked + self.between_looks => {}
            (0, _) => self.old_mail = (self.slow_lane.bytes.all, now),
            _ => return Err(invalid("its mail has waited for too long")),
        }
        self.lacks_credit_since =
            self.slow_lane.lacks_credit().then(|| self.lacks_credit_since.unwrap_or(now));
        let mut written = 0;
        while self.can_write() && written < WRITE_BYTES_PER_PASS {
            match self.write_once() {
                Ok(count) => {
                    (written, self.wrote_at) = (written + count.max(1), Some(now));
                    self.unanswered_since.get_or_insert(now);
                }
                Err(why) if why.kind() == ErrorKind::WouldBlock => self.writable = false,
                Err(why) => return Err(why),
            }
        }
        Ok(written)
    }

    fn write_once(&mut self) -> io::Result<usize> {
        let passed = self.slow_lane.fill(&mut self.output, SHORT_QUEUE_BYTES);
        self.old_mail.0 = self.old_mail.0.saturating_sub(passed);
        let bytes = self.output.bytes();
        let bytes = &bytes[..bytes.len().min(WRITE_BYTES_PER_PASS)];
        match &mut self.tls {
            None => self.socket.write(bytes).inspect(|&count| self.output.consume(count)),
            Some(tls) => {
                let taken = tls.writer().write(bytes)?;
                self.output.consume(taken);
                tls.write_tls(&mut Sender(&self.socket))
            }
        }
    }
}

/// Writes a single record with `send`, which unlike `writev` doesn't go through the kernel's layer for files.
struct Sender<'a>(&'a TcpStream);

impl Write for Sender<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.0.write(bytes)
    }

    fn write_vectored(&mut self, records: &[IoSlice]) -> io::Result<usize> {
        match records {
            [record] => self.0.write(record),
            _ => self.0.write_vectored(records),
        }
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
