//! Records are checked against another implementation of TLS, with each cipher.

use std::io::{Read, Write};
use std::sync::Arc;

use rustls::crypto::{CryptoProvider, aws_lc_rs};
use rustls::{ClientConfig, ClientConnection, RootCertStore, SupportedCipherSuite};

use super::*;

struct Pair {
    acceptor: Acceptor,
    server: Tls,
    client: ClientConnection,
}

impl Pair {
    fn connect(suite: SupportedCipherSuite) -> Self {
        let made = rcgen::generate_simple_self_signed(["door".into()]).unwrap();
        let (certificate_pem, key_pem) = (made.cert.pem(), made.signing_key.serialize_pem());
        let identity =
            TlsIdentity { certificate_pem: certificate_pem.into(), key_pem: key_pem.into() };
        let mut roots = RootCertStore::empty();
        roots.add(made.cert.der().clone()).unwrap();
        let provider =
            CryptoProvider { cipher_suites: vec![suite], ..aws_lc_rs::default_provider() };
        let config = ClientConfig::builder_with_provider(Arc::new(provider))
            .with_protocol_versions(&[suite.version()])
            .unwrap()
            .with_root_certificates(roots)
            .with_no_client_auth();
        let client = ClientConnection::new(Arc::new(config), "door".try_into().unwrap()).unwrap();
        let acceptor = Acceptor::new(&identity).unwrap();
        let mut pair = Self { server: acceptor.accept().unwrap(), acceptor, client };
        for _ in 0..2 {
            let records = pair.client_says(b"");
            pair.server_hears(&records).unwrap();
        }
        pair
    }

    fn client_says(&mut self, data: &[u8]) -> Vec<u8> {
        self.client.writer().write_all(data).unwrap();
        let mut records = Vec::new();
        while self.client.write_tls(&mut records).unwrap() > 0 {}
        records
    }

    fn server_hears(&mut self, records: &[u8]) -> Result<BytesMut, TlsError> {
        let (mut input, mut plaintext, mut output) =
            (records.into(), BytesMut::new(), BytesMut::new());
        while self.server.open_record(&self.acceptor, &mut input, &mut plaintext, &mut output)? {}
        self.client_hears(&output);
        Ok(plaintext)
    }

    fn client_hears(&mut self, mut records: &[u8]) -> Vec<u8> {
        let mut data = Vec::new();
        while !records.is_empty() {
            self.client.read_tls(&mut records).unwrap();
            self.client.process_new_packets().unwrap();
            let _ = self.client.reader().read_to_end(&mut data);
        }
        data
    }

    fn assert_echoes(&mut self) {
        for data in [vec![0], vec![0; 40_000], Vec::from_iter(0..=255)] {
            let records = self.client_says(&data);
            assert_eq!(self.server_hears(&records).unwrap(), data);
            let mut output = BytesMut::new();
            self.server.seal(&data, &mut output).unwrap();
            assert_eq!(self.client_hears(&output), data);
        }
    }

    fn moved(self) -> Self {
        Self { server: self.acceptor.restore(&self.server.save().unwrap()).unwrap(), ..self }
    }

    fn records(&mut self) -> Option<&mut Records> {
        match &mut self.server.0 {
            Layer::Records(records) => Some(records),
            Layer::S2n(_) => None,
        }
    }
}

fn each_cipher() -> [Pair; 3] {
    use aws_lc_rs::cipher_suite::*;
    [TLS13_AES_128_GCM_SHA256, TLS13_AES_256_GCM_SHA384, TLS13_CHACHA20_POLY1305_SHA256]
        .map(Pair::connect)
}

#[test]
fn data_goes_on_through_moves_and_new_keys_of_either_side() {
    for mut pair in each_cipher() {
        for _ in 0..2 {
            pair.assert_echoes();
            let mut output = BytesMut::new();
            pair.records().expect("s2n-tls is let go").update_key(&mut output);
            pair.client_hears(&output);
            pair.assert_echoes();
            pair.client.refresh_traffic_keys().unwrap();
            pair.assert_echoes();
            assert!(pair.records().is_none(), "only s2n-tls takes a client's new keys");
            pair = pair.moved();
        }
        let mut output = BytesMut::new();
        pair.server.end(&mut output);
        pair.client_hears(&output);
        assert!(pair.client.process_new_packets().unwrap().peer_has_closed());
    }
}

#[test]
fn a_key_update_may_be_under_way_in_a_move() {
    for mut pair in each_cipher() {
        // The client's update is sent before the move, and read after it.
        pair.client.refresh_traffic_keys().unwrap();
        let records = pair.client_says(b"new key");
        pair = pair.moved();
        assert_eq!(pair.server_hears(&records).unwrap(), b"new key"[..]);
        // It has asked for one in return, which hasn't been sent.
        pair = pair.moved();
        pair.assert_echoes();

        // The server's own is in the output that moves along.
        let mut output = BytesMut::new();
        pair.records().unwrap().update_key(&mut output);
        pair = pair.moved();
        pair.server.seal(b"new key", &mut output).unwrap();
        assert_eq!(pair.client_hears(&output), b"new key");
        pair.assert_echoes();
    }
}

#[test]
fn a_record_in_the_clear_ends_an_established_connection() {
    let (cancelled, cipher_change) = ([21, 3, 3, 0, 2, 1, 90], [20, 3, 3, 0, 1, 1]);
    let (key_update, empty) = ([22, 3, 3, 0, 5, 24, 0, 0, 1, 0], [23, 3, 3, 0, 0]);
    for record in [&cancelled[..], &cipher_change, &key_update, &empty] {
        for mut pair in each_cipher() {
            assert!(pair.server_hears(record).is_err(), "{record:?}");
        }
    }
}

#[test]
fn an_older_version_stays_with_s2n() {
    let mut pair = Pair::connect(aws_lc_rs::cipher_suite::TLS_ECDHE_ECDSA_WITH_AES_128_GCM_SHA256);
    pair.assert_echoes();
    pair = pair.moved();
    pair.assert_echoes();
    assert!(pair.records().is_none());
}

#[test]
fn a_record_that_is_changed_or_repeated_ends_the_connection() {
    for mut pair in each_cipher() {
        let record = pair.client_says(b"once");
        let saved = pair.records().unwrap().save().to_vec();
        for at in HEADER_BYTES..record.len() {
            let mut changed = record.clone();
            changed[at] ^= 1;
            assert!(pair.server_hears(&changed).is_err());
            pair.server = pair.acceptor.restore(&saved).unwrap();
        }
        assert_eq!(pair.server_hears(&record).unwrap(), b"once"[..]);
        assert!(pair.server_hears(&record).is_err());
    }
}

#[test]
fn a_closing_alert_is_understood() {
    for mut pair in each_cipher() {
        pair.client.send_close_notify();
        let alert = pair.client_says(b"");
        assert!(matches!(pair.server_hears(&alert), Err(TlsError::Ended)));
    }
}
