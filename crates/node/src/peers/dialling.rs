//! Making links: dialling, accepting, and choosing between two connections that crossed.

use std::{
    io::{self, ErrorKind},
    net::SocketAddr,
    time::{Duration, Instant},
};

use decant_core::ids::NodeId;
use mio::{Interest, Token, net::TcpStream};

use super::{
    Cargo, PeerEvent, Peers,
    connection::{Connection, Stage},
    frames::{Frame, invalid},
    hello::Hello,
    link::Link,
};
use crate::tuning::peers::{
    ACCEPT_RETRY, CONNECT_TIMEOUT, HANDSHAKE_TIMEOUT, HEAD_START, IDLE_DIAL_GAP, IDLE_LINK,
    MUTE_TIMEOUT,
};

impl<M: Cargo> Peers<M> {
    /// Keeps a link to this node from now on.
    pub(crate) fn link(&mut self, node: NodeId, address: SocketAddr, now: Instant) {
        self.introduce(node, address, now);
        self.links.entry(node).and_modify(|link| link.is_kept = true);
        if let Some(link) = self.links.get_mut(&node).filter(|it| it.dial_at.is_none()) {
            self.next_idle_dial = self.next_idle_dial.max(now) + IDLE_DIAL_GAP;
            let wait = if self.greeter.me > node { HEAD_START } else { Duration::ZERO };
            link.dial_at = Some(self.next_idle_dial + wait);
            self.schedule(self.next_idle_dial + wait);
        }
    }

    /// Has a link to this node while there are messages for it or from it.
    pub(crate) fn introduce(&mut self, node: NodeId, address: SocketAddr, now: Instant) {
        if node == self.greeter.me {
            return;
        }
        self.dead.remove(&node);
        let link = self.links.entry(node).or_default();
        link.address = Some(address);
        if let Some(due) = link.due() {
            self.schedule(due.max(now));
        }
    }

    pub(super) fn schedule(&mut self, due: Instant) {
        self.next_chore = Some(self.next_chore.map_or(due, |other| other.min(due)));
    }

    pub(super) fn do_chores(&mut self, now: Instant) {
        self.next_chore = None;
        self.acceptable = true;
        for token in self.shaking_hands.clone() {
            let connection = &self.connections[&token];
            let limit = match connection.is_connected() {
                false => CONNECT_TIMEOUT,
                true if connection.is_mute() => MUTE_TIMEOUT,
                true => HANDSHAKE_TIMEOUT,
            };
            match connection.since + limit {
                due if due > now => self.schedule(due),
                _ => self.close(token, &ErrorKind::TimedOut.into(), now),
            }
        }
        let down: Vec<_> = (self.links.iter())
            .filter_map(|(&node, link)| Some((node, link.due()?, link.address?)))
            .collect();
        for (node, due, address) in down {
            if due > now {
                self.schedule(due);
            } else if let Err(why) = self.dial(node, address, now) {
                tracing::debug!(%node, %address, %why, "can't dial a peer");
                self.redial(node, now);
            }
        }
    }

    /// Closes the connections that have long carried nothing. Only the acceptor does, since it knows that the
    /// other end can dial. If a message crosses the close, its sender's end isn't idle, and dials again as after any break.
    pub(super) fn close_idle(&mut self, now: Instant) {
        let is_idle = |(token, it): (&Token, &Connection)| {
            let Stage::Up(node) = it.stage else { return None };
            let may_close = |link: &Link| !link.is_kept && link.address.is_some();
            (it.was_accepted
                && it.idle_for(now) >= IDLE_LINK
                && self.links.get(&node).is_some_and(may_close))
            .then_some(*token)
        };
        for token in Vec::from_iter(self.connections.iter().filter_map(is_idle)) {
            self.close(token, &io::Error::other("it was idle"), now);
        }
    }

    /// The link's connection has ended.
    pub(super) fn redial(&mut self, node: NodeId, now: Instant) {
        let Some(link) = self.links.get_mut(&node) else { return };
        link.connection = None;
        // A first failure may only mean that the other's dial won, and is about to arrive.
        if link.failures > 0 {
            link.waiting = None;
        }
        link.back_off(now);
        match link.due() {
            Some(due) => self.schedule(due),
            None => drop(self.links.remove(&node)),
        }
    }

    fn dial(&mut self, node: NodeId, address: SocketAddr, now: Instant) -> io::Result<()> {
        let tls = self.tls.as_ref().map(|tls| tls.dial()).transpose()?;
        let socket = (TcpStream::connect(address)?, address);
        let token = self
            .watch(Connection::new(socket, tls, Stage::Dialling(node), self.patience, now)?, now)?;
        self.links.entry(node).and_modify(|link| link.connection = Some(token));
        Ok(())
    }

    pub(super) fn accept(&mut self, most: usize, now: Instant) {
        for _ in 0..most {
            let accepted = self.listener.accept().and_then(|socket| {
                let tls = self.tls.as_ref().map(|tls| tls.accept()).transpose()?;
                self.watch(Connection::new(socket, tls, Stage::Accepted, self.patience, now)?, now)
            });
            if let Err(why) = accepted {
                self.acceptable = false;
                if why.kind() != ErrorKind::WouldBlock {
                    tracing::warn!(%why, "can't accept a peer; check the limit on open files");
                    self.schedule(now + ACCEPT_RETRY);
                }
                return;
            }
        }
    }

    fn watch(&mut self, mut connection: Connection, now: Instant) -> io::Result<Token> {
        if self.shaking_hands.len() >= self.most_handshakes {
            self.close(self.shaking_hands[0], &invalid("too many handshakes at once"), now);
        }
        self.last_token.0 += 1;
        let (token, interest) = (self.last_token, Interest::READABLE | Interest::WRITABLE);
        self.registry.register(&mut connection.socket, token, interest)?;
        self.busy.extend(connection.has_work().then_some(token));
        self.connections.insert(token, connection);
        self.shaking_hands.push_back(token);
        self.schedule(now + CONNECT_TIMEOUT);
        Ok(token)
    }

    /// Makes this connection the link to the sender of `hello`, or says why not.
    pub(super) fn establish(
        &mut self,
        token: Token,
        hello: &Hello,
        now: Instant,
    ) -> io::Result<()> {
        self.greeter.check(hello)?;
        let node = hello.from;
        match self.connections[&token].stage {
            Stage::Accepted => self.make_way(hello)?,
            stage if stage == Stage::Greeting(node) => {}
            _ => return Err(invalid("another node answered")),
        }
        let is_lossy = self.is_lossy(node);
        let connection = self.connections.get_mut(&token).expect("its hello was just read");
        connection.expect_loss(is_lossy);
        if connection.stage == Stage::Accepted {
            connection.output.push(&self.greeter.greet(node))?;
        }
        if let Some(dictionary) = &self.dictionary {
            connection.output.push(&Frame::<()>::Dictionary(dictionary.fingerprint))?;
        }
        let link = self.links.entry(node).or_default();
        connection.output.extend(link.take_waiting(self.patience, now).bytes());
        connection.come_up(node);
        connection.set_timeout(self.patience, now);
        (link.connection, link.serial, link.failures) = (Some(token), hello.serial, 0);
        self.shaking_hands.retain(|&other| other != token);
        self.intake.push(PeerEvent::Up(node), 0);
        self.has_new_link = true;
        Ok(())
    }

    /// Drops our own connection in favour of the one that the peer dialled, unless ours wins. Both
    /// ends come to the same answer.
    fn make_way(&mut self, hello: &Hello) -> io::Result<()> {
        let node = hello.from;
        if self.dead.contains(&node) {
            return Err(io::Error::other("that node was given up"));
        }
        let Some(link) = self.links.get(&node) else { return Ok(()) };
        if hello.serial <= link.serial {
            return Err(io::Error::other("a later connection overtook it"));
        }
        let Some(ours) = link.connection else { return Ok(()) };
        if self.connections[&ours].stage == Stage::Greeting(node) && self.greeter.me < node {
            return Err(io::Error::other("it crossed our own dial"));
        }
        self.forget(ours);
        Ok(())
    }
}
