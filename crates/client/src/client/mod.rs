//! The tokio client: typed calls, over a driver that joins a session to WebSockets.

mod actor;
mod config;
mod driver;
mod error;
mod mirror;
pub mod polled;
mod socket;
mod tls;
mod waiters;

use std::{sync::Arc, time::Duration};

use decant_wire::{Address, Failure};
use tokio::sync::watch;

use self::driver::Driver;
pub use self::{
    actor::{Actor, Answer, Asked, Push},
    config::{Config, TokenSource},
    error::Error,
    mirror::{Change, Mirror, Row},
};

/// The state of a client's connection, for display.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Status {
    /// The node that holds the connection, while there is one.
    pub node: Option<String>,
    /// Planned changes of connection so far.
    pub handovers: u64,
    /// Connections made because the last one was lost.
    pub resumes: u64,
    /// New tokens that a door has accepted on an open connection.
    pub renewals: u64,
    /// Why the last new token was refused, if it was.
    pub renewal_failure: Option<Failure>,
    /// Why the session is over, once it is.
    pub ended: Option<Error>,
}

/// A session with a cluster. Clones share it.
///
/// When the last clone and the last [`Actor`] are dropped, it finishes sending in the background.
/// Call [`Client::close`] to wait for that.
#[derive(Clone)]
pub struct Client(Arc<Owner>);

struct Owner(Arc<Driver>);

impl Drop for Owner {
    fn drop(&mut self) {
        self.0.close();
    }
}

impl Client {
    /// Connects, and waits until a door has accepted the token.
    ///
    /// # Panics
    /// Outside a tokio runtime that has IO and time enabled.
    pub async fn connect(config: Config) -> Result<Self, Error> {
        let timeout = config.connect_timeout;
        let client = Self::start(config)?;
        client.wait_until_connected(timeout).await?;
        Ok(client)
    }

    fn start(config: Config) -> Result<Self, Error> {
        let driver = Driver::start(config.session_options()?, config.tls, config.token_source);
        Ok(Self(Arc::new(Owner(driver))))
    }

    async fn wait_until_connected(&self, timeout: Duration) -> Result<(), Error> {
        let mut status = self.status();
        let settled = status.wait_for(|status| status.node.is_some() || status.ended.is_some());
        if tokio::time::timeout(timeout, settled).await.is_err() {
            return Err(Error::Unreachable(self.driver().last_failure()));
        }
        status.borrow().ended.clone().map_or(Ok(()), Err)
    }

    /// Opens a channel to an actor, and waits until it is admitted.
    pub async fn join(&self, actor: Address) -> Result<Actor, Error> {
        Actor::join(self.clone(), actor, false).await
    }

    /// Like [`Self::join`], and also gets the actor's broadcasts.
    pub async fn subscribe(&self, actor: Address) -> Result<Actor, Error> {
        Actor::join(self.clone(), actor, true).await
    }

    /// Replaces the token, on the open connection and for later ones. An expired token keeps its
    /// channels, but opens no new one. [`Config::renew_with`] does this at the right time. Flush a channel
    /// before you set a token that doesn't cover it, or messages that still wait here fail with that channel.
    pub fn set_token(&self, token: impl Into<String>) {
        self.driver().drive(|state| state.session.set_token(token.into()));
    }

    /// The state of the connection, and its changes.
    pub fn status(&self) -> watch::Receiver<Status> {
        self.driver().status.subscribe()
    }

    /// Leaves every channel, waits until all that was sent has run, and disconnects. It gives up
    /// after two minutes in which nothing was acknowledged, and what is open ends as `Expired`.
    /// It fails as [`Actor::leave`] does, and also for a channel that has ended earlier with a tell that
    /// failed or never ran, unless a call has said so.
    pub async fn close(&self) -> Result<(), Error> {
        let channels: Vec<_> = self.driver().drive(|state| {
            state.untold.retain(|progress| progress.borrow().owes_report());
            let open = state.waiters.values().map(|it| it.progress.subscribe());
            open.chain(state.untold.iter().cloned()).collect()
        });
        self.driver().close();
        drop(self.status().wait_for(|status| status.ended.is_some()).await);
        channels.iter().map(watch::Receiver::borrow).try_for_each(|it| it.report(it.sent))
    }

    fn driver(&self) -> &Arc<Driver> {
        &self.0.0
    }
}
