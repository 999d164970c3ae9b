//! The data records of an established connection of TLS 1.3 (RFC 8446, section 5), by AWS-LC's ciphers.
//!
//! A connection of s2n-tls has 10 KB that are cold at each message, and it makes and wipes a buffer for each
//! record. This has two keys. It is made from what s2n-tls saves, and saves the same.

use aws_lc_rs::{
    aead::{self, Aad, LessSafeKey, NONCE_LEN, Nonce, UnboundKey},
    hkdf::{self, KeyType, Prk},
};
use bytes::{BufMut, BytesMut};
use decant_data::cache::prefetch_parts;
use zeroize::Zeroizing;

use super::{HEADER_BYTES, MAX_PLAINTEXT_BYTES, Way};

const ALERT: u8 = 21;
const HANDSHAKE: u8 = 22;
const DATA: u8 = 23;
const CLOSE_NOTIFY: [u8; 2] = [1, 0];
/// It asks for no update in return.
const KEY_UPDATE: [u8; 5] = [24, 0, 0, 1, 0];
/// How every protected record begins.
const OUTER_TYPE: [u8; 3] = [DATA, 3, 3];
const TAG_BYTES: usize = 16;
/// AES-GCM keeps its margin of safety for 2^24.5 records of one key.
const RECORDS_PER_KEY: u64 = 1 << 24;
/// The cache lines of an expanded key, which AWS-LC keeps on the heap.
const KEY_LINES: usize = 10;

/// A saved connection begins with version 1 of that format, and then that of TLS.
const SAVED_1_3: [u8; 10] = [0, 0, 0, 0, 0, 0, 0, 1, 3, 4];
/// Where it has the rest. The client's counter and secret each come before the server's.
const SUITE_AT: usize = 10;
const COUNTERS_AT: usize = 12;
const FRAGMENT_AT: usize = 28;
const SECRETS_AT: usize = 30;

#[derive(Clone, Copy)]
struct Suite {
    cipher: &'static aead::Algorithm,
    hash: hkdf::Algorithm,
}

pub(super) struct Records {
    incoming: Direction,
    outgoing: Direction,
    /// The most data in an outgoing record.
    fragment_bytes: usize,
    /// All but its counters are up to date.
    saved: Zeroizing<Box<[u8]>>,
}

struct Direction {
    key: LessSafeKey,
    iv: [u8; NONCE_LEN],
    /// The number of the next record.
    counter: u64,
}

impl Records {
    /// `None` for another version of TLS, or a cipher that is unknown here.
    pub(super) fn restore(saved: &[u8]) -> Option<Self> {
        let suite = Suite::of(saved)?;
        let secret_bytes = suite.hash.len();
        let secrets = saved.get(SECRETS_AT..)?.get(..2 * secret_bytes)?;
        let counter = |at: usize| saved[at..].first_chunk().copied().map(u64::from_be_bytes);
        let fragment_bytes = usize::from(u16::from_be_bytes(*saved[FRAGMENT_AT..].first_chunk()?));
        Some(Self {
            incoming: Direction::new(suite, &secrets[..secret_bytes], counter(COUNTERS_AT)?),
            outgoing: Direction::new(suite, &secrets[secret_bytes..], counter(COUNTERS_AT + 8)?),
            fragment_bytes: fragment_bytes.clamp(1, MAX_PLAINTEXT_BYTES),
            saved: Zeroizing::new(saved.into()),
        })
    }

    /// Only one of this and its copies may go on, or a nonce would be used twice.
    pub(super) fn save(&mut self) -> &[u8] {
        let mut counters = &mut self.saved[COUNTERS_AT..FRAGMENT_AT];
        counters.put_u64(self.incoming.counter);
        counters.put_u64(self.outgoing.counter);
        &self.saved
    }

    pub(super) fn prefetch_key(&self, way: Way) {
        let direction = match way {
            Way::Incoming => &self.incoming,
            Way::Outgoing => &self.outgoing,
        };
        prefetch_parts(&direction.key, KEY_LINES);
    }

    /// Appends the data of a whole record. If that is no genuine record of data, it changes nothing and
    /// returns false.
    pub(super) fn open(&mut self, record: &[u8], plaintext: &mut BytesMut) -> bool {
        let (header, sealed) = record.split_at(HEADER_BYTES);
        if !header.starts_with(&OUTER_TYPE) || sealed.len() > MAX_PLAINTEXT_BYTES + 1 + TAG_BYTES {
            return false;
        }
        let (start, incoming) = (plaintext.len(), &mut self.incoming);
        plaintext.extend_from_slice(sealed);
        let opened = incoming.key.open_in_place(
            incoming.nonce(),
            Aad::from(header),
            &mut plaintext[start..],
        );
        // The true type is the last byte before any padding.
        let length = opened.ok().and_then(|inner| {
            inner.iter().rposition(|byte| *byte != 0).filter(|at| inner[*at] == DATA)
        });
        plaintext.truncate(start + length.unwrap_or(0));
        incoming.counter += u64::from(length.is_some());
        length.is_some()
    }

    pub(super) fn seal(&mut self, plaintext: &[u8], output: &mut BytesMut) {
        for fragment in plaintext.chunks(self.fragment_bytes) {
            if self.outgoing.counter >= RECORDS_PER_KEY {
                self.update_key(output);
            }
            self.outgoing.seal(DATA, fragment, output);
        }
    }

    pub(super) fn end(&mut self, output: &mut BytesMut) {
        self.outgoing.seal(ALERT, &CLOSE_NOTIFY, output);
    }

    #[cold]
    pub(super) fn update_key(&mut self, output: &mut BytesMut) {
        self.outgoing.seal(HANDSHAKE, &KEY_UPDATE, output);
        let suite = Suite::of(&self.saved).expect("it was restored from these bytes");
        let secret = &mut self.saved[SECRETS_AT + suite.hash.len()..][..suite.hash.len()];
        expand(&Prk::new_less_safe(suite.hash, secret), b"traffic upd", secret);
        self.outgoing = Direction::new(suite, secret, 0);
    }
}

impl Suite {
    fn of(saved: &[u8]) -> Option<Self> {
        let (cipher, hash) = match saved.starts_with(&SAVED_1_3).then(|| &saved[SUITE_AT..])? {
            [0x13, 1, ..] => (&aead::AES_128_GCM, hkdf::HKDF_SHA256),
            [0x13, 2, ..] => (&aead::AES_256_GCM, hkdf::HKDF_SHA384),
            [0x13, 3, ..] => (&aead::CHACHA20_POLY1305, hkdf::HKDF_SHA256),
            _ => return None,
        };
        Some(Self { cipher, hash })
    }
}

impl Direction {
    fn new(suite: Suite, secret: &[u8], counter: u64) -> Self {
        let secret = Prk::new_less_safe(suite.hash, secret);
        let (mut key, mut iv) = (Zeroizing::new(vec![0; suite.cipher.key_len()]), [0; NONCE_LEN]);
        expand(&secret, b"key", &mut key);
        expand(&secret, b"iv", &mut iv);
        let key = UnboundKey::new(suite.cipher, &key).expect("the key has the cipher's length");
        Self { key: LessSafeKey::new(key), iv, counter }
    }

    fn nonce(&self) -> Nonce {
        let mut nonce = self.iv;
        let counter = self.counter.to_be_bytes();
        nonce[NONCE_LEN - 8..].iter_mut().zip(counter).for_each(|(byte, it)| *byte ^= it);
        Nonce::assume_unique_for_key(nonce)
    }

    fn seal(&mut self, content_type: u8, content: &[u8], output: &mut BytesMut) {
        let start = output.len();
        output.put_slice(&OUTER_TYPE);
        output.put_u16((content.len() + 1 + TAG_BYTES) as u16);
        output.put_slice(content);
        output.put_u8(content_type);
        let (header, inner) = output[start..].split_at_mut(HEADER_BYTES);
        let tag = self.key.seal_in_place_separate_tag(self.nonce(), Aad::from(header), inner);
        output.put_slice(tag.expect("a record is short enough for any cipher").as_ref());
        self.counter += 1;
    }
}

/// TLS's `HKDF-Expand-Label`, with no context.
fn expand(secret: &Prk, label: &[u8], out: &mut [u8]) {
    struct Length(usize);
    impl KeyType for Length {
        fn len(&self) -> usize {
            self.0
        }
    }
    const PREFIX: &[u8] = b"tls13 ";
    let lengths = [0, out.len() as u8, (PREFIX.len() + label.len()) as u8];
    let info = [&lengths[..], PREFIX, label, &[0]];
    let expanded = secret.expand(&info, Length(out.len())).and_then(|it| it.fill(out));
    expanded.expect("a key is short enough for any hash");
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Both directions have one secret, so it can open what it seals.
    fn looped(counter: u64) -> Records {
        let counter = counter.to_be_bytes();
        let saved = [&SAVED_1_3[..], &[0x13, 1], &counter, &counter, &[0x40, 0], &[7; 96]];
        Records::restore(&saved.concat()).unwrap()
    }

    fn opened(inner: &[u8]) -> Option<BytesMut> {
        let (mut records, mut record, mut data) = (looped(0), BytesMut::new(), BytesMut::new());
        let (last, rest) = inner.split_last().unwrap();
        records.outgoing.seal(*last, rest, &mut record);
        let is_data = records.open(&record, &mut data);
        assert_eq!(records.incoming.counter, u64::from(is_data));
        assert!(is_data || data.is_empty());
        is_data.then_some(data)
    }

    #[test]
    fn padding_is_taken_off_and_counts_against_the_limit() {
        assert_eq!(opened(&[1, 0, DATA, 0, 0]).unwrap(), [1, 0][..]);
        assert_eq!(opened(&[DATA, 0]).unwrap(), [][..]);
        assert_eq!(opened(&[0, 0]), None);
        assert_eq!(opened(&[DATA, ALERT, 0]), None);
        let mut longest = vec![DATA; MAX_PLAINTEXT_BYTES + 1];
        assert_eq!(opened(&longest).unwrap().len(), MAX_PLAINTEXT_BYTES);
        longest.push(0);
        assert_eq!(opened(&longest), None);
    }

    #[test]
    fn a_worn_key_is_replaced_before_more_data_and_is_not_saved() {
        let (mut records, mut output) = (looped(RECORDS_PER_KEY - 1), BytesMut::new());
        let secret = |it: &mut Records| it.save()[SECRETS_AT + 32..][..32].to_vec();
        records.seal(b"last", &mut output);
        assert_eq!(secret(&mut records), [7; 32]);
        records.seal(b"first", &mut output);
        let mut moved = Records::restore(records.save()).unwrap();
        assert_ne!(secret(&mut moved), [7; 32]);
        assert_eq!((moved.outgoing.counter, moved.outgoing.iv), (1, records.outgoing.iv));
    }
}
