//! The little of IPv4 and TCP that steering needs.

use std::net::SocketAddrV4;

const TCP_HEADER_BYTES: usize = 20;
const SYN: u8 = 0x02;
const ACK: u8 = 0x10;

pub(super) struct Packet<'a> {
    pub(super) bytes: &'a [u8],
    pub(super) client: SocketAddrV4,
    /// Whether it asks for a new connection.
    pub(super) opens: bool,
}

impl<'a> Packet<'a> {
    /// Reads a packet as a tap saw it, and makes it fit to be handed to any kernel.
    pub(super) fn parse(bytes: &'a mut [u8]) -> Option<Self> {
        let header = *bytes.first_chunk::<20>()?;
        let word = |at: usize| u16::from_be_bytes([header[at], header[at + 1]]);
        let is_fragment = word(6) & 0x3fff != 0;
        // Ethernet pads short frames.
        let bytes = bytes.get_mut(..word(2).into()).filter(|_| !is_fragment)?;
        let segment = bytes.get_mut(usize::from(header[0] & 0xf) * 4..)?;
        let tcp = *segment.first_chunk::<TCP_HEADER_BYTES>()?;

        // A packet that never crossed a wire, or that the kernel merged from several, has only the
        // pseudo-header's sum in its checksum field.
        let pseudo_header = sum(&header[12..]) + libc::IPPROTO_TCP as u64 + segment.len() as u64;
        if tcp[16..18] == fold(pseudo_header).to_be_bytes() {
            segment[16..18].fill(0);
            let checksum = !fold(pseudo_header + sum(segment));
            segment[16..18].copy_from_slice(&checksum.to_be_bytes());
        }
        let address = [header[12], header[13], header[14], header[15]];
        let client = SocketAddrV4::new(address.into(), u16::from_be_bytes([tcp[0], tcp[1]]));
        Some(Self { bytes, client, opens: tcp[13] & (SYN | ACK) == SYN })
    }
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
        let parsed = (0..100_000).filter(|_| {
            let mut bytes: Vec<u8> = (0..rng.usize(8..90)).map(|_| rng.u8(..)).collect();
            (bytes[2], bytes[3], bytes[6], bytes[7]) = (0, rng.u8(..90), 0x40, 0);
            Packet::parse(&mut bytes).is_some()
        });
        assert!(parsed.count() > 0);
    }
}
