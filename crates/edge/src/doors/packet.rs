//! The little of IPv4, TCP and ICMP that steering needs.

use std::net::SocketAddrV4;

const IP_HEADER_BYTES: usize = 20;
const TCP_HEADER_BYTES: usize = 20;
const ICMP_HEADER_BYTES: usize = 8;
const TCP: u8 = libc::IPPROTO_TCP as u8;
const ICMP: u8 = libc::IPPROTO_ICMP as u8;
const SYN: u8 = 0x02;
const ACK: u8 = 0x10;
const NO_OPTION: u8 = 1;
const TIMESTAMP_OPTION: u8 = 8;
/// The type of ICMP message by which a router says, among other things, that a packet was too big.
const UNREACHABLE: u8 = 3;

pub(super) struct Packet<'a> {
    pub(super) bytes: &'a [u8],
    /// The far end of the connection that it concerns.
    pub(super) client: SocketAddrV4,
    /// Whether it asks for a new connection.
    pub(super) is_syn: bool,
}

impl<'a> Packet<'a> {
    /// Reads a packet as a tap saw it, and makes it fit to be handed to any kernel. Returns `None`
    /// unless it concerns a TCP connection at this port.
    pub(super) fn parse(bytes: &'a mut [u8], door_port: u16) -> Option<Self> {
        let header = *bytes.first_chunk::<IP_HEADER_BYTES>()?;
        let is_fragment = word(&header, 6) & 0x3fff != 0;
        // Ethernet pads short frames.
        let bytes = bytes.get_mut(..word(&header, 2).into()).filter(|_| !is_fragment)?;
        let payload = bytes.get_mut(header_length(&header)..)?;
        let (client, port, is_syn) = match header[9] {
            TCP => {
                let tcp = *payload.first_chunk::<TCP_HEADER_BYTES>()?;
                complete_checksum(&header, payload);
                (endpoint(&header[12..], &tcp), word(&tcp, 2), tcp[13] & (SYN | ACK) == SYN)
            }
            // It quotes the start of a packet that the door has sent.
            ICMP if payload.first() == Some(&UNREACHABLE) => {
                let quoted = payload.get(ICMP_HEADER_BYTES..)?;
                let ip = quoted.first_chunk::<IP_HEADER_BYTES>().filter(|ip| ip[9] == TCP)?;
                let ports = quoted.get(header_length(ip)..)?.first_chunk::<4>()?;
                (endpoint(&ip[16..], &ports[2..]), word(ports, 0), false)
            }
            _ => return None,
        };
        (port == door_port).then_some(Self { bytes, client, is_syn })
    }
}

/// A copy of a TCP packet that lacks its timestamp, if it has one and carries data.
pub(super) fn without_timestamp(packet: &[u8]) -> Option<Vec<u8>> {
    let header = packet.first_chunk::<IP_HEADER_BYTES>().filter(|it| it[9] == TCP)?;
    let mut copy = packet.to_vec();
    let segment = copy.get_mut(header_length(header)..)?;
    let data = usize::from(segment.get(12)? >> 4) * 4;
    segment.get(data)?;
    let mut options = segment.get_mut(TCP_HEADER_BYTES..data)?;
    while *options.first()? != TIMESTAMP_OPTION {
        let length = if options[0] == NO_OPTION { 1 } else { (*options.get(1)?).max(2) };
        options = options.get_mut(length.into()..)?;
    }
    options.get_mut(..10)?.fill(NO_OPTION);
    write_checksum(header, segment);
    Some(copy)
}

fn header_length(header: &[u8; IP_HEADER_BYTES]) -> usize {
    usize::from(header[0] & 0xf) * 4
}

fn word(bytes: &[u8], at: usize) -> u16 {
    u16::from_be_bytes([bytes[at], bytes[at + 1]])
}

fn endpoint(address: &[u8], port: &[u8]) -> SocketAddrV4 {
    SocketAddrV4::new([address[0], address[1], address[2], address[3]].into(), word(port, 0))
}

/// A segment that never crossed a wire, or that the kernel merged from several, has only the
/// pseudo-header's sum in its checksum field.
fn complete_checksum(header: &[u8; IP_HEADER_BYTES], segment: &mut [u8]) {
    if word(segment, 16) == fold(pseudo_header(header, segment)) {
        write_checksum(header, segment);
    }
}

fn pseudo_header(header: &[u8; IP_HEADER_BYTES], segment: &[u8]) -> u64 {
    sum(&header[12..]) + u64::from(TCP) + segment.len() as u64
}

fn write_checksum(header: &[u8; IP_HEADER_BYTES], segment: &mut [u8]) {
    segment[16..18].fill(0);
    let checksum = !fold(pseudo_header(header, segment) + sum(segment));
    segment[16..18].copy_from_slice(&checksum.to_be_bytes());
}

/// The Internet checksum of bytes whose own checksum field is zero.
pub(crate) fn checksum(bytes: &[u8]) -> [u8; 2] {
    (!fold(sum(bytes))).to_be_bytes()
}

fn sum(bytes: &[u8]) -> u64 {
    let (words, odd) = bytes.as_chunks::<2>();
    let odd = odd.first().map_or(0, |&byte| u64::from(byte) << 8);
    words.iter().map(|&word| u64::from(u16::from_be_bytes(word))).sum::<u64>() + odd
}

fn fold(mut sum: u64) -> u16 {
    while sum > 0xffff {
        sum = (sum & 0xffff) + (sum >> 16);
    }
    sum as u16
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn random_packets_never_panic() {
        let mut rng = fastrand::Rng::with_seed(1);
        let mut parsed = [0, 0];
        for _ in 0..200_000 {
            let mut byte = || [0, 0, 0, UNREACHABLE, TCP, 0x45, rng.u8(..)][rng.usize(..7)];
            let mut bytes: Vec<u8> = (0..90).map(|_| byte()).collect();
            let protocol = rng.usize(..2);
            (bytes[2], bytes[3], bytes[6], bytes[7]) = (0, rng.u8(..90), 0x40, 0);
            bytes[9] = [TCP, ICMP][protocol];
            let length = rng.usize(8..=90);
            without_timestamp(&bytes[..length]);
            parsed[protocol] += usize::from(Packet::parse(&mut bytes[..length], 0).is_some());
        }
        assert!(parsed.iter().all(|&count| count > 0), "{parsed:?}");
    }
}
