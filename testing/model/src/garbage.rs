//! One object in the store, and a collector that must not delete it while a pointer to it is in a
//! catalog, in a log, on the wire of a move, or in a backup that is being written.
//!
//! Node 0 uploads the object. The last node joins at any time. A node that was declared dead
//! may still answer the collector, and the collector's view of the members may be any age. The
//! object is uploaded at any time too, so it may be older or newer than a death.

use stateright::{Model, Property};

use crate::Recovers;

const NODES: usize = 3;

/// The size of the model.
#[derive(Debug, Clone, Copy)]
pub struct Garbage {
    /// How many moves may begin.
    pub moves: u8,
    /// How many nodes may be declared dead.
    pub deaths: u8,
    /// The rule that is broken, if any.
    pub flaw: Option<Flaw>,
}

/// A rule of the design, broken.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Flaw {
    /// The collector lists the objects after it has asked the nodes.
    ListLast,
    /// A pinned node goes on forgetting.
    NoPin,
    /// A node answers though its pin has run out.
    AnswerUnpinned,
    /// The collector trusts its view of the members, without writing to the directory.
    NoConfirmation,
    /// The collector spares nothing for a dead member.
    IgnoreDead,
    /// It spares only what was listed after a death, and not what the dead node uploads later.
    IgnoreLateUpload,
    /// It goes on though a member has died since the listing.
    IgnoreLateDeath,
    /// A node forgets a pointer that its log still has.
    ForgetBeforeTrim,
    /// The source of a move forgets a pointer that it has sent.
    ForgetDuringMove,
    /// A node forgets a pointer that its part of a backup is yet to read.
    ForgetDuringBackup,
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Hash)]
enum Life {
    #[default]
    Absent,
    Alive,
    Dead,
    /// Dead, and its shards have new owners.
    Recovered,
    Buried,
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Hash)]
struct Node {
    life: Life,
    /// Whether its catalog has the pointer, and whether a recovery of its log would find it.
    uses: bool,
    logged: bool,
    /// Whether it remembers having had the pointer.
    remembers: bool,
    pinned: bool,
    /// For a dead node, whether the object was in the first listing after its death, as the
    /// directory has that.
    was_listed: Option<bool>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
struct Move {
    source: usize,
    target: usize,
    has_arrived: bool,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
struct Round {
    listed: bool,
    members: [bool; NODES],
    /// The members that were known to be dead before the listing, each with its `was_listed`.
    dead: [Option<bool>; NODES],
    is_confirmed: bool,
    /// The members that have yet to answer in this step.
    awaited: [bool; NODES],
    in_use: bool,
}

/// The nodes, the collector and the object.
#[derive(Debug, Clone, Default, PartialEq, Eq, Hash)]
pub struct State {
    nodes: [Node; NODES],
    view: [Life; NODES],
    round: Option<Round>,
    under_way: Option<Move>,
    /// The node that is writing a backup with the pointer in it.
    backup: Option<usize>,
    uploaded: bool,
    deleted: bool,
    moves: u8,
    deaths: u8,
}

/// One step, of the node with this number.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Step {
    /// Node 0 uploads the object, and points to it.
    Upload,
    /// The node uploads its actor anew, into another object.
    Replace(usize),
    /// The node trims the part of its log that has the pointer.
    Trim(usize),
    /// The node forgets that it had the pointer.
    Forget(usize),
    /// The first node sends the pointer to the second.
    Send(usize, usize),
    /// The target logs the pointer.
    Arrive,
    /// The source lets go.
    Settle,
    /// The move is called off.
    Abort,
    /// The node joins.
    Join(usize),
    /// The node is declared dead.
    Die(usize),
    /// The second node gets what the first one's log has.
    Recover(usize, usize),
    /// The node's record is removed.
    Bury(usize),
    /// The node takes its cut for a backup.
    Cut(usize),
    /// The backup is written, or given up.
    EndBackup,
    /// The collector's view catches up.
    Watch,
    /// The collector lists the objects, and asks the members that it knows for a pin.
    Begin,
    /// The node is pinned, and says so.
    Pin(usize),
    /// The node's pin runs out.
    Unpin(usize),
    /// The collector sees its own write to the directory.
    Confirm,
    /// The node says whether it has had the pointer.
    Answer(usize),
    /// The collector deletes the object, if nobody has.
    Finish,
    /// The collector drops its round.
    GiveUp,
}

impl Life {
    fn is_dead_member(self) -> bool {
        matches!(self, Self::Dead | Self::Recovered)
    }
}

impl Node {
    fn take_pointer(&mut self) {
        (self.uses, self.logged, self.remembers) = (true, true, true);
    }
}

impl State {
    fn alive(&mut self, node: usize) -> Option<&mut Node> {
        Some(&mut self.nodes[node]).filter(|it| it.life == Life::Alive)
    }

    fn is_needed(&self) -> bool {
        let is_in_a_log = |it: &Node| it.logged && matches!(it.life, Life::Alive | Life::Dead);
        self.nodes.iter().any(is_in_a_log) || self.under_way.is_some() || self.backup.is_some()
    }
}

impl Garbage {
    fn has(&self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }

    fn may_forget(&self, state: &State, number: usize) -> bool {
        let node = state.nodes[number];
        let is_source = state.under_way.is_some_and(|it| it.source == number);
        !node.uses
            && (!node.logged || self.has(Flaw::ForgetBeforeTrim))
            && (!node.pinned || self.has(Flaw::NoPin))
            && (!is_source || self.has(Flaw::ForgetDuringMove))
            && (state.backup != Some(number) || self.has(Flaw::ForgetDuringBackup))
    }

    fn has_everyone(&self, round: &Round, view: [Life; NODES]) -> bool {
        (0..NODES).all(|node| match view[node] {
            Life::Alive => round.members[node],
            life if life.is_dead_member() && !self.has(Flaw::IgnoreLateDeath) => {
                round.dead[node].is_some()
            }
            _ => true,
        })
    }

    fn is_spared(&self, round: &Round) -> bool {
        let writer_is_dead = round.dead[0].is_some() && !self.has(Flaw::IgnoreLateUpload);
        (writer_is_dead || round.dead.contains(&Some(true))) && !self.has(Flaw::IgnoreDead)
    }

    fn step_nodes(&self, state: &mut State, step: Step) -> Option<()> {
        match step {
            Step::Upload if !state.uploaded => {
                // A node that was declared dead writes its log until that is sealed.
                let writes = |it: &&mut Node| matches!(it.life, Life::Alive | Life::Dead);
                state.nodes.first_mut().filter(writes)?.take_pointer();
                state.uploaded = true;
            }
            Step::Replace(node) => state.alive(node)?.uses = false,
            Step::Trim(node) => state.alive(node).filter(|it| !it.uses)?.logged = false,
            Step::Forget(node) if self.may_forget(state, node) => {
                state.alive(node)?.remembers = false;
            }
            Step::Send(source, target) if state.under_way.is_none() && state.moves < self.moves => {
                state.alive(source).filter(|it| it.uses)?;
                state.alive(target).filter(|it| !it.uses)?;
                state.under_way = Some(Move { source, target, has_arrived: false });
                state.moves += 1;
            }
            Step::Arrive => {
                let under_way = state.under_way.as_mut().filter(|it| !it.has_arrived)?;
                under_way.has_arrived = true;
                state.nodes[under_way.target].take_pointer();
            }
            Step::Settle => {
                let Move { source, .. } = state.under_way.take().filter(|it| it.has_arrived)?;
                state.nodes[source].uses = false;
            }
            Step::Abort => state.nodes[state.under_way.take()?.target].uses = false,
            Step::Join(node) if state.nodes[node].life == Life::Absent => {
                state.nodes[node].life = Life::Alive;
            }
            Step::Die(node) if state.deaths < self.deaths => {
                state.alive(node)?.life = Life::Dead;
                state.deaths += 1;
                // A target whose source has died may still get the pointer, and claim.
                state.under_way.take_if(|it| it.target == node);
                state.backup.take_if(|writer| *writer == node);
            }
            Step::Recover(dead, heir) if state.nodes[dead].life == Life::Dead => {
                let Node { logged, .. } = state.nodes[dead];
                let heir = state.alive(heir)?;
                if logged {
                    heir.take_pointer();
                }
                // The recovery's claim has won, so that of the dead node's own move can't.
                state.under_way.take_if(|it| it.source == dead);
                state.nodes[dead].life = Life::Recovered;
            }
            Step::Bury(node) if state.nodes[node].life == Life::Recovered => {
                state.nodes[node].life = Life::Buried;
            }
            Step::Cut(node) if state.backup.is_none() => {
                state.alive(node).filter(|it| it.logged)?;
                state.backup = Some(node);
            }
            Step::EndBackup => state.backup = None,
            _ => return self.step_collector(state, step),
        }
        Some(())
    }

    fn step_collector(&self, state: &mut State, step: Step) -> Option<()> {
        let lives = state.nodes.map(|node| node.life);
        let has_all = |round: &Round| round.awaited == [false; NODES];
        match (step, &mut state.round) {
            (Step::Watch, _) => state.view = lives,
            (Step::Begin, round @ None) => {
                let (members, listed) = (state.view.map(|it| it == Life::Alive), state.uploaded);
                let dead = std::array::from_fn(|node| {
                    let was_listed = state.nodes[node].was_listed.unwrap_or(listed);
                    state.view[node].is_dead_member().then_some(was_listed)
                });
                let (is_confirmed, awaited, in_use) = (false, members, false);
                *round = Some(Round { listed, members, dead, is_confirmed, awaited, in_use });
            }
            (Step::Pin(node), Some(round)) if !round.is_confirmed && round.awaited[node] => {
                (state.nodes[node].pinned, round.awaited[node]) = (true, false);
            }
            (Step::Unpin(node), _) => state.nodes[node].pinned = false,
            (Step::Confirm, Some(round)) if !round.is_confirmed && has_all(round) => {
                if !self.has(Flaw::NoConfirmation) {
                    state.view = lives;
                }
                self.has_everyone(round, state.view).then_some(())?;
                state.nodes.iter_mut().zip(round.dead).for_each(|(it, dead)| it.was_listed = dead);
                (round.is_confirmed, round.awaited) = (true, round.members);
            }
            (Step::Answer(number), Some(round)) if round.is_confirmed && round.awaited[number] => {
                let node = &mut state.nodes[number];
                (node.pinned || self.has(Flaw::AnswerUnpinned)).then_some(())?;
                round.in_use |= node.remembers;
                (node.pinned, round.awaited[number]) = (false, false);
            }
            (Step::Finish, Some(round)) if round.is_confirmed && has_all(round) => {
                let listed = if self.has(Flaw::ListLast) { state.uploaded } else { round.listed };
                state.deleted |= listed && !round.in_use && !self.is_spared(round);
                state.round = None;
            }
            (Step::GiveUp, round @ Some(_)) => {
                // A pin counts only for its own round.
                state.nodes.iter_mut().for_each(|node| node.pinned = false);
                *round = None;
            }
            _ => return None,
        }
        Some(())
    }
}

impl Model for Garbage {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        let view = [Life::Alive, Life::Alive, Life::Absent];
        vec![State {
            nodes: view.map(|life| Node { life, ..Node::default() }),
            view,
            ..State::default()
        }]
    }

    fn actions(&self, _: &State, steps: &mut Vec<Step>) {
        use Step::*;
        steps.extend([
            Upload, Arrive, Settle, Abort, EndBackup, Watch, Begin, Confirm, Finish, GiveUp,
        ]);
        for node in 0..NODES {
            let own = [Replace, Trim, Forget, Join, Die, Bury, Cut, Pin, Unpin, Answer];
            steps.extend(own.map(|step| step(node)));
            let others = (0..NODES).filter(|other| *other != node);
            steps.extend(others.flat_map(|other| [Send(node, other), Recover(node, other)]));
        }
    }

    fn next_state(&self, state: &State, step: Step) -> Option<State> {
        let mut next = state.clone();
        self.step_nodes(&mut next, step).map(|()| next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![Property::always("nothing that is needed is deleted", |_, state: &State| {
            !(state.deleted && state.is_needed())
        })]
    }
}

impl Recovers for Garbage {
    fn is_repair(step: &Step) -> bool {
        use Step::*;
        !matches!(step, Upload | Replace(_) | Send(..) | Die(_) | Cut(_) | Unpin(_))
    }

    /// The object is in use, or else gone.
    fn is_healthy(&self, state: &State) -> bool {
        let is_used = state.nodes.iter().any(|node| node.life == Life::Alive && node.uses);
        !state.uploaded || state.deleted || is_used
    }
}
