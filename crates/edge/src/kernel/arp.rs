//! Answering and announcing door addresses on an Ethernet segment.

use std::{
    collections::BTreeMap,
    fs,
    io::{self, Read},
    net::Ipv4Addr,
    sync::{Arc, Mutex, MutexGuard, PoisonError, mpsc},
    thread,
    time::{Duration, Instant},
};

use socket2::Socket;

use super::{
    syscalls::{self, Mac},
    tap::{filter, packet_socket},
};

const ETHERNET_AND_IPV4: [u8; 6] = [0, 1, 8, 0, 6, 4];
const REQUEST: [u8; 2] = [0, 1];
const REPLY: [u8; 2] = [0, 2];
const TARGET_OFFSET: i32 = 24;
const BROADCAST: Mac = [0xff; 6];
/// How soon the thread notices that it is no longer wanted.
const EXIT_CHECK: Duration = Duration::from_secs(5);
/// A router gets this many requests to answer, this far apart.
const ROUTER_TRIES: usize = 5;
const ROUTER_TIMEOUT: Duration = Duration::from_millis(200);

pub(crate) struct Arp {
    socket: Socket,
    interface_name: String,
    interface: u32,
    mac: Mac,
    /// Until when each address is ours.
    leases: Mutex<BTreeMap<Ipv4Addr, Instant>>,
    /// Who waits for a reply, by the door that asked and the router that should answer.
    askers: Mutex<BTreeMap<(Ipv4Addr, Ipv4Addr), mpsc::Sender<()>>>,
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

impl Arp {
    /// Answers on a thread of its own, so that a busy event loop delays no lookup.
    pub(crate) fn start(interface: &str) -> io::Result<Arc<Self>> {
        let socket = packet_socket(interface, libc::ETH_P_ARP, &[filter::IGNORE])?;
        socket.set_read_timeout(Some(EXIT_CHECK))?;
        let mac = syscalls::mac_of(socket.local_addr()?);
        let arp = Arc::new(Self {
            socket,
            interface_name: interface.into(),
            interface: syscalls::interface_index(interface)?,
            mac,
            leases: Mutex::default(),
            askers: Mutex::default(),
        });
        let weak = Arc::downgrade(&arp);
        thread::Builder::new().name("decant-arp".into()).spawn(move || {
            while let Some(arp) = weak.upgrade() {
                let mut packet = [0; 28];
                if (&arp.socket).read(&mut packet).is_ok_and(|length| length == packet.len()) {
                    arp.receive(packet);
                }
            }
        })?;
        Ok(arp)
    }

    pub(crate) fn hold(&self, door: Ipv4Addr, until: Instant) {
        lock(&self.leases).insert(door, until);
    }

    pub(crate) fn release(&self, door: Ipv4Addr) {
        lock(&self.leases).remove(&door);
    }

    fn holds(&self, door: Ipv4Addr) -> bool {
        lock(&self.leases).get(&door).is_some_and(|until| Instant::now() < *until)
    }

    /// Listens for lookups of the addresses that are held. All other broadcasts stay in the kernel.
    pub(crate) fn refresh_filter(&self) -> io::Result<()> {
        let mut program = vec![filter::load_word(TARGET_OFFSET)];
        for door in lock(&self.leases).keys() {
            program.extend([filter::skip_unless(door.to_bits(), 1), filter::KEEP]);
        }
        program.push(filter::IGNORE);
        self.socket.attach_filter(&program)
    }

    /// Tells all neighbours that the address is here, if it still is.
    pub(crate) fn announce(&self, door: Ipv4Addr) -> io::Result<()> {
        if self.holds(door) { self.send(REQUEST, door, BROADCAST, door) } else { Ok(()) }
    }

    /// Waits until the router has shown that it knows the address to be here.
    ///
    /// An announcement can be lost or ignored, and nobody answers it. But a router must note the
    /// sender of a request for its own address before it replies (RFC 826), so its reply confirms.
    pub(crate) fn confirm(&self, door: Ipv4Addr) -> io::Result<()> {
        let Some(router) = self.default_router()? else { return Ok(()) };
        let (asker, replies) = mpsc::channel();
        lock(&self.askers).insert((door, router), asker);
        for _ in 0..ROUTER_TRIES {
            if self.holds(door) {
                self.send(REQUEST, door, BROADCAST, router)?;
            }
            if replies.recv_timeout(ROUTER_TIMEOUT).is_ok() {
                return Ok(());
            }
        }
        Err(io::Error::other(format!(
            "the router {router} doesn't answer ARP from {door}; see that the address belongs to \
             this network, and that no switch filters ARP"
        )))
    }

    /// Where the interface's default route leads, if it has one.
    fn default_router(&self) -> io::Result<Option<Ipv4Addr>> {
        let routes = fs::read_to_string("/proc/thread-self/net/route")?;
        Ok(routes.lines().find_map(|line| {
            let fields: Vec<_> = line.split_whitespace().collect();
            let [interface, _, router, _, _, _, _, "00000000", ..] = fields[..] else {
                return None;
            };
            let router = u32::from_str_radix(router, 16).ok().filter(|&router| router != 0)?;
            (interface == self.interface_name).then(|| router.to_ne_bytes().into())
        }))
    }

    fn receive(&self, packet: [u8; 28]) {
        let [.., a, b, c, d] = packet;
        let door = Ipv4Addr::new(a, b, c, d);
        let mac = *packet[8..].first_chunk().expect("inside the packet");
        let sender = Ipv4Addr::from(*packet[14..].first_chunk::<4>().expect("inside the packet"));
        let is = |operation: [u8; 2]| packet[..6] == ETHERNET_AND_IPV4 && packet[6..8] == operation;
        if is(REPLY)
            && let Some(asker) = lock(&self.askers).remove(&(door, sender))
        {
            let _ = asker.send(());
        }
        // A request from the address itself is another node's announcement.
        if is(REQUEST)
            && sender != door
            && self.holds(door)
            && let Err(error) = self.send(REPLY, door, mac, sender)
        {
            tracing::warn!(%door, "can't answer ARP: {error}");
        }
    }

    fn send(&self, operation: [u8; 2], door: Ipv4Addr, mac: Mac, to: Ipv4Addr) -> io::Result<()> {
        let fields: [&[u8]; 6] =
            [&ETHERNET_AND_IPV4, &operation, &self.mac, &door.octets(), &mac, &to.octets()];
        let destination = syscalls::link_address(self.interface, libc::ETH_P_ARP, mac);
        self.socket.send_to(&fields.concat(), &destination).map(drop)
    }
}
