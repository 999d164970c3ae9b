//! What a node tells `decant doctor`, and the trials that it runs for it.

use decant_admin::Checkup;
use decant_directory::EtcdOptions;
use decant_object_store::Objects;
use rustls::pki_types::{CertificateDer, pem::PemObject};
use tokio::{sync::watch, time::timeout};

use crate::tuning::startup::STORE_TIME;
use crate::{
    config::{Config, Secrets},
    files::FileBudget,
};

#[derive(Clone)]
pub(crate) struct Examiner {
    /// All that stays the same while the node runs.
    settings: Checkup,
    secrets: watch::Receiver<Secrets>,
    etcd: Option<EtcdOptions>,
    objects: Objects,
}

impl Examiner {
    pub(crate) fn new(
        config: &Config,
        secrets: watch::Receiver<Secrets>,
        files: FileBudget,
        objects: Objects,
    ) -> Self {
        let settings = Checkup {
            balancer: config.balancer.as_ref().map(|balancer| balancer.describe()),
            wanted_connections: config.limits.connections as u64,
            max_connections: files.max_connections(config) as u64,
            ..Checkup::default()
        };
        Self { settings, secrets, etcd: config.etcd(), objects }
    }

    pub(crate) fn store_warning(&self) -> Option<String> {
        self.objects.keeps_versions().then(|| {
            "its bucket gives objects versions, so deleted data stays there and the bucket grows; \
             turn versioning off, and delete the old versions"
                .into()
        })
    }

    pub(crate) async fn run(self) -> Checkup {
        let etcd = async {
            match &self.etcd {
                Some(options) => decant_directory::check_members(options).await,
                None => Vec::new(),
            }
        };
        let (etcd, store) =
            tokio::join!(etcd, timeout(STORE_TIME, self.objects.try_out(fastrand::u64(..))));
        let failure = match store {
            Ok(outcome) => outcome.err().map(|why| why.to_string()),
            Err(_) => Some(format!("no answer in {STORE_TIME:?}")),
        };
        let store_failure = failure.map(|why| format!("{}: {why}", self.objects.address()));
        let certificates = certificates(self.etcd.as_ref(), &self.secrets.borrow());
        Checkup { certificates, etcd, store_failure, ..self.settings }
    }
}

/// Each under the key that names its file. A file may hold a private key too, which stays here.
fn certificates(etcd: Option<&EtcdOptions>, secrets: &Secrets) -> Vec<(String, Vec<u8>)> {
    let peers = secrets.certificates.as_ref();
    let for_etcd =
        etcd.and_then(|etcd| decant_credentials::read_file(&etcd.tls.as_ref()?.certificate).ok());
    let files = [
        ("credentials.ca", peers.map(|files| &files.ca)),
        ("credentials.peer_certificate", peers.map(|files| &files.peer_certificate)),
        ("credentials.door_certificate", secrets.door.as_ref().map(|it| &it.certificate_pem)),
        ("directory.certificate", for_etcd.as_ref()),
    ];
    let first = |(key, pem): (&str, Option<&Vec<u8>>)| {
        Some((key.to_owned(), CertificateDer::from_pem_slice(pem?).ok()?.to_vec()))
    };
    files.into_iter().filter_map(first).collect()
}
