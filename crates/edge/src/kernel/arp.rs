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
    tap::{bind, filter, packet_socket},
};

const ETHERNET_AND_IPV4: [u8; 6] = [0, 1, 8, 0, 6, 4];
const REQUEST: [u8; 2] = [0, 1];
const REPLY: [u8; 2] = [0, 2];
const TARGET_OFFSET: i32 = 24;
const BROADCAST: Mac = [0xff; 6];
/// How soon the thread notices that its interface has changed, or that it is no longer wanted.
const CHECK_EVERY: Duration = Duration::from_millis(500);
/// A router gets this many requests to answer, this far apart.
const ROUTER_TRIES: usize = 5;
const ROUTER_TIMEOUT: Duration = Duration::from_millis(200);

pub(crate) struct Arp {
    socket: Socket,
    interface_name: String,
    /// The interface's index and address.
    interface: Mutex<(u32, Mac)>,
    /// Until when each address is ours.
    leases: Mutex<BTreeMap<Ipv4Addr, Instant>>,
    /// Who waits for a reply, by the door that asked and the router that should answer.
    askers: Mutex<BTreeMap<(Ipv4Addr, Ipv4Addr), mpsc::Sender<()>>>,
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

fn bind_to(socket: &Socket, interface: &str) -> io::Result<(u32, Mac)> {
    Ok((bind(socket, interface, libc::ETH_P_ARP)?, syscalls::mac_of(socket.local_addr()?)))
}

impl Arp {
    /// Answers on a thread of its own, so that a busy event loop delays no lookup.
    pub(crate) fn start(interface: &str) -> io::Result<Arc<Self>> {
        let socket = packet_socket(interface, libc::ETH_P_ARP, &[filter::IGNORE])?;
        socket.set_read_timeout(Some(CHECK_EVERY))?;
        let mut known = bind_to(&socket, interface)?;
        let arp = Arc::new(Self {
            socket,
            interface_name: interface.into(),
            interface: Mutex::new(known),
            leases: Mutex::default(),
            askers: Mutex::default(),
        });
        let weak = Arc::downgrade(&arp);
        thread::Builder::new().name("decant-arp".into()).spawn(move || {
            let mut checked_at = Instant::now();
            while let Some(arp) = weak.upgrade() {
                if checked_at.elapsed() >= CHECK_EVERY {
                    checked_at = Instant::now();
                    // It fails while the interface is missing or down.
                    known = arp.follow_interface(known).unwrap_or(known);
                }
                let mut packet = [0; 28];
                if (&arp.socket).read(&mut packet).is_ok_and(|length| length == packet.len()) {
                    arp.receive(packet);
                }
            }
        })?;
        Ok(arp)
    }

    /// Announces all addresses if the interface is not as the neighbours have `known` it. Returns how it is.
    fn follow_interface(&self, known: (u32, Mac)) -> io::Result<(u32, Mac)> {
        let interface = bind_to(&self.socket, &self.interface_name)?;
        *lock(&self.interface) = interface;
        if interface != known {
            let doors = Vec::from_iter(lock(&self.leases).keys().copied());
            doors.into_iter().try_for_each(|door| self.announce(door))?;
        }
        Ok(interface)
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
        let (interface, own) = *lock(&self.interface);
        let fields: [&[u8]; 6] =
            [&ETHERNET_AND_IPV4, &operation, &own, &door.octets(), &mac, &to.octets()];
        let destination = syscalls::link_address(interface, libc::ETH_P_ARP, mac);
        self.socket.send_to(&fields.concat(), &destination).map(drop)
    }
}

#[cfg(test)]
mod tests {
    use std::{net::UdpSocket, process::Command};

    use nix::sched::{CloneFlags, unshare};

    use super::*;

    const DOOR: Ipv4Addr = Ipv4Addr::new(10, 0, 0, 100);

    fn shell(script: &str) -> String {
        let output = Command::new("sh").args(["-ec", script]).output().unwrap();
        assert!(output.status.success(), "{output:?}");
        String::from_utf8(output.stdout).unwrap()
    }

    fn make_interface(mac: &str) {
        shell(&format!("ip link add eth0 up address {mac} type veth peer router"));
        shell("ip link set router up; ip address add 10.0.0.1/24 dev router");
    }

    fn expect_the_door_at(mac: &str) {
        let is_found = (0..300).any(|_| {
            shell("ip neigh flush dev router");
            UdpSocket::bind("10.0.0.1:0").unwrap().send_to(&[], (DOOR, 9)).unwrap();
            thread::sleep(Duration::from_millis(100));
            shell("ip neigh show dev router").contains(mac)
        });
        assert!(is_found, "the door is not at {mac}");
    }

    #[test]
    fn an_address_is_answered_for_on_an_interface_that_was_made_anew_or_got_another_mac() {
        if let Err(error) = unshare(CloneFlags::CLONE_NEWNET) {
            return eprintln!("SKIPPED: ARP needs root, and a namespace was refused: {error}");
        }
        make_interface("02:00:00:00:00:01");
        let arp = Arp::start("eth0").unwrap();
        arp.hold(DOOR, Instant::now() + Duration::from_secs(600));
        arp.refresh_filter().unwrap();
        expect_the_door_at("02:00:00:00:00:01");

        shell("ip link delete eth0");
        make_interface("02:00:00:00:00:02");
        expect_the_door_at("02:00:00:00:00:02");

        shell("ip link set eth0 address 02:00:00:00:00:03");
        expect_the_door_at("02:00:00:00:00:03");
    }
}
