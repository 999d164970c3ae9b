//! A client's WebSocket, with or without TLS, that never blocks.

use std::{
    io::{self, Cursor, ErrorKind, IoSlice, Read, Write},
    net::{Ipv4Addr, SocketAddr, SocketAddrV4},
    os::fd::AsRawFd,
    sync::Arc,
};

use bytes::{Buf, Bytes};
use mio::{Interest, Registry, Token, net::TcpStream};
use nix::{
    errno::Errno,
    sys::socket::{
        self, AddressFamily, SockFlag, SockType, SockaddrStorage, setsockopt,
        sockopt::{IpBindAddressNoPort, Linger},
    },
};
use rustls::{ClientConfig, ClientConnection};
use socket2::{SockFilter, SockRef};
use tungstenite::{
    handshake::client::generate_key,
    protocol::frame::{
        FrameHeader,
        coding::{Control, Data, OpCode},
    },
};

use crate::cluster::SILENCE_MARK;

pub(crate) struct Socket {
    tcp: TcpStream,
    tls: Option<Box<ClientConnection>>,
    is_upgraded: bool,
    /// Whether the other end has ever said anything.
    pub(super) was_answered: bool,
    /// Plain text that is not yet a whole frame.
    unparsed: Vec<u8>,
    /// The fragments of a message so far.
    fragments: Vec<u8>,
    /// Without TLS, which has a buffer of its own.
    unsent: Vec<u8>,
}

pub(crate) enum Arrival {
    Upgraded,
    Message(Bytes),
}

impl Socket {
    pub(crate) fn dial(
        url: &str,
        source: Option<Ipv4Addr>,
        tls: Option<&Arc<ClientConfig>>,
        registry: &Registry,
        token: Token,
    ) -> io::Result<Self> {
        let host = url.split('/').nth(2).unwrap_or_default();
        let address: SocketAddr = host.parse().map_err(io::Error::other)?;
        let mut tcp =
            source.map_or_else(|| TcpStream::connect(address), |it| connect_from(it, address))?;
        tcp.set_nodelay(true)?;
        registry.register(&mut tcp, token, Interest::READABLE | Interest::WRITABLE)?;
        let tls = tls.map(|config| ClientConnection::new(config.clone(), address.ip().into()));
        let mut tls = tls.transpose().map_err(io::Error::other)?.map(Box::new);
        if let Some(tls) = &mut tls {
            tls.set_buffer_limit(None);
        }
        let (unparsed, fragments, unsent) = Default::default();
        let mut socket =
            Self { tcp, tls, is_upgraded: false, was_answered: false, unparsed, fragments, unsent };
        let request = format!(
            "GET / HTTP/1.1\r\nHost: {host}\r\nUpgrade: websocket\r\nConnection: Upgrade\r\n\
             Sec-WebSocket-Key: {}\r\nSec-WebSocket-Version: 13\r\n\r\n",
            generate_key()
        );
        socket.queue(request.as_bytes());
        Ok(socket)
    }

    /// Queues one binary message.
    pub(crate) fn send(&mut self, message: &[u8]) {
        self.send_frame(OpCode::Data(Data::Binary), message);
    }

    /// Writes as much as the kernel takes.
    pub(crate) fn flush(&mut self) -> io::Result<()> {
        loop {
            let written = match &mut self.tls {
                Some(tls) if tls.wants_write() => tls.write_tls(&mut Sender(&self.tcp)).map(drop),
                None if !self.unsent.is_empty() => {
                    self.tcp.write(&self.unsent).map(|count| drop(self.unsent.drain(..count)))
                }
                _ => return Ok(()),
            };
            if let Err(error) = written {
                return if error.kind() == ErrorKind::WouldBlock { Ok(()) } else { Err(error) };
            }
        }
    }

    /// Reads all that the kernel has. Unless `to_the_end`, a short read is taken to show that,
    /// which saves a system call but would miss a close.
    pub(crate) fn receive(
        &mut self,
        buffer: &mut [u8],
        to_the_end: bool,
        arrivals: &mut Vec<Arrival>,
    ) -> io::Result<()> {
        loop {
            let count = match self.tcp.read(buffer) {
                Ok(0) => return Err(io::Error::other("the other end closed the connection")),
                Err(error) if error.kind() == ErrorKind::WouldBlock => return Ok(()),
                outcome => outcome?,
            };
            self.was_answered = true;
            let decrypted = self.decrypt(&buffer[..count]);
            self.parse(arrivals).and(decrypted)?;
            if count < buffer.len() && !to_the_end {
                return Ok(());
            }
        }
    }

    /// Ends the connection with a reset, as if its client had vanished.
    pub(super) fn abort(self) {
        let _ = setsockopt(&self.tcp, Linger, &nix::libc::linger { l_onoff: 1, l_linger: 0 });
    }

    /// Stops its packets in both directions, for as long as the result is kept.
    pub(super) fn silence(self) -> TcpStream {
        /// The instruction that ends a packet filter, with how many bytes it keeps.
        const RETURN: u16 = 0x06;
        let socket = SockRef::from(&self.tcp);
        let _ = socket.attach_filter(&[SockFilter::new(RETURN, 0, 0, 0)]);
        // Without privileges, what was in flight is still resent.
        let _ = socket.set_mark(SILENCE_MARK);
        self.tcp
    }

    fn send_frame(&mut self, opcode: OpCode, payload: &[u8]) {
        let mask = fastrand::u32(..).to_le_bytes();
        let header = FrameHeader { opcode, mask: Some(mask), ..FrameHeader::default() };
        let mut frame = Vec::with_capacity(14 + payload.len());
        header.format(payload.len() as u64, &mut frame).expect("a vector takes any write");
        let start = frame.len();
        frame.extend_from_slice(payload);
        for word in frame[start..].chunks_mut(mask.len()) {
            word.iter_mut().zip(mask).for_each(|(byte, mask)| *byte ^= mask);
        }
        self.queue(&frame);
    }

    fn queue(&mut self, bytes: &[u8]) {
        match &mut self.tls {
            Some(tls) => tls.writer().write_all(bytes).expect("its buffer has no limit"),
            None => self.unsent.extend_from_slice(bytes),
        }
    }

    fn decrypt(&mut self, mut bytes: &[u8]) -> io::Result<()> {
        let Some(tls) = &mut self.tls else { return self.unparsed.write_all(bytes) };
        while !bytes.is_empty() && tls.read_tls(&mut bytes)? > 0 {
            let state = tls.process_new_packets().map_err(io::Error::other)?;
            let start = self.unparsed.len();
            self.unparsed.resize(start + state.plaintext_bytes_to_read(), 0);
            tls.reader().read_exact(&mut self.unparsed[start..])?;
        }
        Ok(())
    }

    fn parse(&mut self, arrivals: &mut Vec<Arrival>) -> io::Result<()> {
        if !self.is_upgraded {
            let Some(end) = self.unparsed.windows(4).position(|w| w == b"\r\n\r\n") else {
                return Ok(());
            };
            let response: Vec<_> = self.unparsed.drain(..end + 4).collect();
            if !response.starts_with(b"HTTP/1.1 101") {
                return Err(io::Error::other(String::from_utf8_lossy(&response)));
            }
            self.is_upgraded = true;
            arrivals.push(Arrival::Upgraded);
        }
        let mut rest = Bytes::from(std::mem::take(&mut self.unparsed));
        loop {
            let mut cursor = Cursor::new(&rest[..]);
            let header = FrameHeader::parse(&mut cursor).map_err(io::Error::other)?;
            let is_whole = |(_, length): &(_, u64)| *length <= cursor.remaining() as u64;
            let Some((header, length)) = header.filter(is_whole) else { break };
            rest.advance(cursor.position() as usize);
            let payload = rest.split_to(length as usize);
            match header.opcode {
                OpCode::Data(Data::Binary) if header.is_final => {
                    arrivals.push(Arrival::Message(payload))
                }
                OpCode::Data(Data::Binary | Data::Continue) => {
                    self.fragments.extend_from_slice(&payload);
                    if header.is_final {
                        arrivals.push(Arrival::Message(std::mem::take(&mut self.fragments).into()));
                    }
                }
                OpCode::Control(Control::Ping) => {
                    self.send_frame(OpCode::Control(Control::Pong), &payload)
                }
                OpCode::Control(Control::Pong) => {}
                other => {
                    return Err(io::Error::other(format!("the other end sent a {other} frame")));
                }
            }
        }
        if !rest.is_empty() {
            self.unparsed = rest.into();
        }
        Ok(())
    }
}

/// Writes a single record with `send`, which is cheaper than `writev`.
struct Sender<'a>(&'a TcpStream);

impl Write for Sender<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.0.write(bytes)
    }

    fn write_vectored(&mut self, records: &[IoSlice<'_>]) -> io::Result<usize> {
        match records {
            [only] => self.0.write(only),
            _ => self.0.write_vectored(records),
        }
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

fn connect_from(source: Ipv4Addr, address: SocketAddr) -> io::Result<TcpStream> {
    let flags = SockFlag::SOCK_NONBLOCK | SockFlag::SOCK_CLOEXEC;
    let tcp = socket::socket(AddressFamily::Inet, SockType::Stream, flags, None)?;
    setsockopt(&tcp, IpBindAddressNoPort, &true)?;
    socket::bind(tcp.as_raw_fd(), &SockaddrStorage::from(SocketAddrV4::new(source, 0)))?;
    match socket::connect(tcp.as_raw_fd(), &SockaddrStorage::from(address)) {
        Ok(()) | Err(Errno::EINPROGRESS) => Ok(tcp.into()),
        Err(error) => Err(error.into()),
    }
}
