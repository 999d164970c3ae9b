//! How the process's limit on open files is shared out.
//!
//! Anybody can connect to the clients', the peers' and the admin port. So each has a bound, and
//! together they leave files for the links, the log, the directory and the game's effects.

use crate::tuning::clients::{PLACES_TO_REFUSE_IN, RESERVED_FILES};
use crate::{config::Config, process};

#[derive(Debug, Clone, Copy)]
pub(crate) struct FileBudget {
    /// No client is taken while the process has this many files open.
    pub(crate) clients: usize,
    /// Connections to or from peers that are not links yet.
    pub(crate) peer_handshakes: usize,
    pub(crate) admin_connections: usize,
}

impl FileBudget {
    /// Raises the limit as far as is allowed, and shares it out.
    pub(crate) fn claim() -> Self {
        let limit = usize::try_from(process::raise_file_limit()).unwrap_or(usize::MAX);
        let reserved = RESERVED_FILES.min(limit / 2);
        Self {
            clients: limit - reserved,
            peer_handshakes: reserved / 2,
            admin_connections: reserved / 8,
        }
    }

    /// How many clients may be logged in: as many as are configured, and as there are files for.
    pub(crate) fn max_connections(self, config: &Config) -> usize {
        // The rest of what is set aside here is for the files that every node has open anyway.
        let room = self.clients.saturating_sub(4 * PLACES_TO_REFUSE_IN).max(self.clients / 2);
        config.limits.connections.min(room)
    }
}
