//! A test client's mirror of its view.

use bytes::Bytes;
use decant::{Data, Failure};
use decant_data::patch::view;

/// What a client has been sent of its view so far.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct ViewTraffic {
    /// How often it got the whole view.
    pub wholes: u64,
    /// How many patches it got.
    pub patches: u64,
    /// The bytes of the bodies of both.
    pub bytes: usize,
}

/// It keeps the bodies since the last whole view, as only the test knows their type.
#[derive(Default)]
pub(crate) struct Mirror {
    pub(crate) version: u64,
    bodies: Vec<Bytes>,
    pub(crate) stale: Option<Failure>,
    pub(crate) traffic: ViewTraffic,
}

impl Mirror {
    pub(crate) fn follow(&mut self, version: u64, whole: bool, body: Bytes) {
        if whole {
            self.bodies.clear();
        }
        *if whole { &mut self.traffic.wholes } else { &mut self.traffic.patches } += 1;
        self.traffic.bytes += body.len();
        (self.version, self.stale) = (version, None);
        self.bodies.push(body);
    }

    /// It is `None` until the actor has answered.
    pub(crate) fn read<V: Data>(&self) -> Option<Result<V, Failure>> {
        self.stale.clone().map(Err).or_else(|| {
            let bodies = Vec::from_iter(self.bodies.iter().map(|it| &it[..]));
            let (whole, patches) = bodies.split_first()?;
            Some(Ok(view::load(whole, patches).expect("the view has the type of this build's")))
        })
    }
}

#[cfg(test)]
mod tests {
    use decant::{Actor, Client, Game, HasView, Inbox, SessionId, data};
    use decant_core::api::client::{ClientEvent, Grant};

    use crate::World;

    /// It shows each client its own claims.
    #[data]
    #[derive(Default)]
    struct Hall;

    impl Actor for Hall {
        const KIND: &str = "hall";

        fn register(inbox: &mut Inbox<Self>) {
            inbox.view();
        }
    }

    impl HasView for Hall {
        type Group = String;
        type View = String;

        fn group(&self, _: SessionId, client: &Client) -> String {
            client.claims.clone()
        }

        fn view(&self, claims: &String) -> String {
            claims.clone()
        }
    }

    #[test]
    fn a_renewal_with_other_claims_changes_the_view_though_no_turn_runs() {
        let mut world = World::new(Game::new(1).actor::<Hall>());
        let ann = world.join(&Hall::at("h"), "ann").unwrap();
        world.view(&ann).unwrap();
        for claims in [r#"{"role":"referee"}"#, r#"{"role":"guest"}"#] {
            let grant = Grant { claims: claims.into(), ..Grant::unrestricted("ann".into()) };
            let driver = world.driver.get_mut();
            driver.say(driver.connection_of(ann.player).unwrap(), ClientEvent::Renewal(Ok(grant)));
            world.advance(2 * Hall::PERIOD);
            assert_eq!(world.view(&ann).unwrap(), claims);
        }
    }
}
