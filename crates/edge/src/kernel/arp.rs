//! Answering and announcing door addresses on an Ethernet segment.

use std::{
    collections::BTreeMap,
    io::{self, Read},
    net::Ipv4Addr,
    sync::{Arc, Mutex, MutexGuard, PoisonError},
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

pub(crate) struct Arp {
    socket: Socket,
    interface: u32,
    mac: Mac,
    /// Until when each address is ours.
    leases: Mutex<BTreeMap<Ipv4Addr, Instant>>,
}

impl Arp {
    /// Answers on a thread of its own, so that a busy event loop delays no lookup.
    pub(crate) fn start(interface: &str) -> io::Result<Arc<Self>> {
        let socket = packet_socket(interface, libc::ETH_P_ARP, &[filter::IGNORE])?;
        socket.set_read_timeout(Some(EXIT_CHECK))?;
        let mac = syscalls::mac_of(socket.local_addr()?);
        let interface = syscalls::interface_index(interface)?;
        let arp = Arc::new(Self { socket, interface, mac, leases: Mutex::default() });
        let weak = Arc::downgrade(&arp);
        thread::Builder::new().name("decant-arp".into()).spawn(move || {
            while let Some(arp) = weak.upgrade() {
                let mut packet = [0; 28];
                if (&arp.socket).read(&mut packet).is_ok_and(|length| length == packet.len()) {
                    arp.answer(packet);
                }
            }
        })?;
        Ok(arp)
    }

    fn leases(&self) -> MutexGuard<'_, BTreeMap<Ipv4Addr, Instant>> {
        self.leases.lock().unwrap_or_else(PoisonError::into_inner)
    }

    pub(crate) fn hold(&self, door: Ipv4Addr, until: Instant) {
        self.leases().insert(door, until);
    }

    pub(crate) fn release(&self, door: Ipv4Addr) {
        self.leases().remove(&door);
    }

    fn holds(&self, door: Ipv4Addr) -> bool {
        self.leases().get(&door).is_some_and(|until| Instant::now() < *until)
    }

    /// Listens for lookups of the addresses that are held. All other broadcasts stay in the kernel.
    pub(crate) fn refresh_filter(&self) -> io::Result<()> {
        let mut program = vec![filter::load_word(TARGET_OFFSET)];
        for door in self.leases().keys() {
            program.extend([filter::skip_unless(door.to_bits(), 1), filter::KEEP]);
        }
        program.push(filter::IGNORE);
        self.socket.attach_filter(&program)
    }

    /// Tells all neighbours that the address is here, if it still is.
    pub(crate) fn announce(&self, door: Ipv4Addr) -> io::Result<()> {
        if self.holds(door) { self.send(REQUEST, door, BROADCAST, door) } else { Ok(()) }
    }

    fn answer(&self, packet: [u8; 28]) {
        let [.., a, b, c, d] = packet;
        let door = Ipv4Addr::new(a, b, c, d);
        let mac = *packet[8..].first_chunk().expect("inside the packet");
        let asker = Ipv4Addr::from(*packet[14..].first_chunk::<4>().expect("inside the packet"));
        let is_request = packet[..6] == ETHERNET_AND_IPV4 && packet[6..8] == REQUEST;
        // A request from the address itself is another node's announcement.
        if is_request
            && asker != door
            && self.holds(door)
            && let Err(error) = self.send(REPLY, door, mac, asker)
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
