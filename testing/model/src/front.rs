//! A front's address, while forwarders leave and die, in a cloud that moves it at some later moment.
//!
//! Each forwarder acts on a copy of the record that may be old, and so does the nodes' kernel. The
//! last forwarder always stays.

use stateright::{Model, Property};

use crate::Recovers;

const FORWARDERS: usize = 3;

/// The size of the model.
#[derive(Debug, Clone, Copy)]
pub struct Front {
    /// How many forwarders may die.
    pub deaths: usize,
    /// The rule that is broken, if any.
    pub flaw: Option<Flaw>,
}

/// A rule of the design, broken.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Flaw {
    /// A new holder tells the cloud before the nodes send it replies.
    AnnounceEarly,
    /// The nodes send replies only to the new holder.
    NoCopies,
    /// The old holder goes as soon as the new one's hook has returned.
    TrustTheHook,
    /// A new holder that has told the cloud still hands the address back.
    HandBackAnnounced,
    /// A holder tells the cloud only once.
    AnnounceOnce,
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Hash)]
struct Record {
    removed: [bool; FORWARDERS],
    leaving: [bool; FORWARDERS],
    holder: Option<usize>,
    source: Option<usize>,
    generation: u8,
}

impl Record {
    fn is_vacant(&self) -> bool {
        self.source.is_none() && self.holder.is_none_or(|it| self.leaving[it])
    }

    fn remove(&mut self, forwarder: usize) {
        self.removed[forwarder] = true;
        self.source.take_if(|it| *it == forwarder);
        if self.holder == Some(forwarder) {
            (self.holder, self.generation) = (self.source.take(), self.generation + 1);
        }
    }
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
enum Life {
    Staying,
    Leaving,
    Left,
    Dead,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
struct Forwarder {
    life: Life,
    copy: Record,
    /// The last generation of which it has told the cloud.
    announced: Option<u8>,
    /// The last generation in which its packets have ceased.
    quiet: Option<u8>,
}

impl Forwarder {
    fn runs(&self) -> bool {
        matches!(self.life, Life::Staying | Life::Leaving)
    }
}

/// The directory, the forwarders, the nodes and the cloud.
#[derive(Debug, Clone, PartialEq, Eq, Hash)]
pub struct State {
    record: Record,
    forwarders: [Forwarder; FORWARDERS],
    /// The record by which the nodes send replies.
    steering: Record,
    /// Where the cloud sends the address.
    at: usize,
    /// Whose calls the cloud has yet to obey.
    calls: [bool; FORWARDERS],
}

impl State {
    fn deaths(&self) -> usize {
        self.forwarders.iter().filter(|it| it.life == Life::Dead).count()
    }
}

/// What happens to one forwarder.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Deed {
    /// It is told to stop.
    Order,
    /// It dies.
    Die,
    /// Another removes it, since it is dead.
    Mourn,
    /// It reads the record.
    Learn,
    /// It writes what the record should say.
    Write,
    /// It calls the cloud.
    Announce,
    /// The cloud obeys it.
    Flip,
    /// It listens for the address's packets.
    Listen,
}

/// One step.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Step {
    /// The nodes' kernels take the newest record.
    Steer,
    /// A forwarder's.
    Of(usize, Deed),
}

impl Front {
    fn has(&self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }

    fn is_whole(&self, state: &State) -> bool {
        let copies = state.steering.source.filter(|_| !self.has(Flaw::NoCopies));
        state.forwarders[state.at].runs()
            && [state.steering.holder, copies].contains(&Some(state.at))
    }

    fn apply(&self, state: &mut State, me: usize, deed: Deed) -> Option<()> {
        let Forwarder { life, copy, .. } = state.forwarders[me];
        let may_go = me + 1 < FORWARDERS;
        match deed {
            Deed::Flip if state.calls[me] => (state.at, state.calls[me]) = (me, false),
            Deed::Mourn if life == Life::Dead && !state.record.removed[me] => {
                state.record.remove(me)
            }
            _ if !state.forwarders[me].runs() => return None,
            Deed::Order if may_go => state.forwarders[me].life = Life::Leaving,
            Deed::Die if may_go && state.deaths() < self.deaths => {
                state.forwarders[me].life = Life::Dead
            }
            Deed::Learn => state.forwarders[me].copy = state.record,
            Deed::Write if copy == state.record => self.write(state, me),
            Deed::Announce if self.may_announce(state, me) => {
                state.forwarders[me].announced = Some(copy.generation);
                state.calls[me] |= state.at != me;
            }
            Deed::Listen if copy.source == Some(me) => {
                let is_relieved = state.forwarders[copy.holder?].announced == Some(copy.generation);
                let has_ceased = state.at != me || self.has(Flaw::TrustTheHook);
                state.forwarders[me].quiet =
                    Some((is_relieved && has_ceased).then_some(copy.generation)?);
            }
            _ => return None,
        }
        Some(())
    }

    fn may_announce(&self, state: &State, me: usize) -> bool {
        let Forwarder { life, copy, announced, .. } = state.forwarders[me];
        // The nodes' reports, which give it its lease, carry their record.
        let has_lease = copy.generation >= state.steering.generation;
        let replies_come =
            state.steering.generation >= copy.generation || self.has(Flaw::AnnounceEarly);
        let is_due = announced != Some(copy.generation) || !self.has(Flaw::AnnounceOnce);
        let may_begin = copy.source.is_none()
            || announced == Some(copy.generation)
            || (life == Life::Staying && replies_come);
        copy.holder == Some(me) && has_lease && is_due && may_begin
    }

    fn write(&self, state: &mut State, me: usize) {
        let (record, forwarder) = (&mut state.record, &mut state.forwarders[me]);
        let now = Some(record.generation);
        let has_announced = forwarder.announced == now && !self.has(Flaw::HandBackAnnounced);
        let is_needed = (record.holder == Some(me) && (record.source.is_none() || has_announced))
            || (record.source == Some(me) && forwarder.quiet != now);
        match forwarder.life {
            Life::Staying if record.is_vacant() => {
                record.source = record.holder.replace(me);
                record.generation += 1;
            }
            Life::Staying => {}
            _ if is_needed => record.leaving[me] = true,
            _ => {
                record.remove(me);
                forwarder.life = Life::Left;
            }
        }
    }
}

impl Model for Front {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        let record = Record { holder: Some(0), ..Record::default() };
        let forwarder =
            Forwarder { life: Life::Staying, copy: record, announced: None, quiet: None };
        let (forwarders, calls) = ([forwarder; FORWARDERS], Default::default());
        vec![State { record, forwarders, steering: record, at: 0, calls }]
    }

    fn actions(&self, _: &State, steps: &mut Vec<Step>) {
        use Deed::*;
        steps.push(Step::Steer);
        for deed in [Order, Die, Mourn, Learn, Write, Announce, Flip, Listen] {
            steps.extend((0..FORWARDERS).map(|forwarder| Step::Of(forwarder, deed)));
        }
    }

    fn next_state(&self, state: &State, step: Step) -> Option<State> {
        let mut next = state.clone();
        match step {
            Step::Steer => next.steering = next.record,
            Step::Of(forwarder, deed) => self.apply(&mut next, forwarder, deed)?,
        }
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![Property::always("only a death drops a packet", |model: &Self, state: &State| {
            state.deaths() > 0 || model.is_whole(state)
        })]
    }
}

impl Recovers for Front {
    fn is_repair(step: &Step) -> bool {
        !matches!(step, Step::Of(_, Deed::Order | Deed::Die))
    }

    /// Packets pass, the cloud has nothing left to do, and whoever was told to stop has gone.
    fn is_healthy(&self, state: &State) -> bool {
        let is_at_rest = state.steering == state.record && !state.calls.contains(&true);
        let one_waits = state.forwarders.iter().any(|it| it.life == Life::Leaving);
        self.is_whole(state) && is_at_rest && !one_waits
    }
}
