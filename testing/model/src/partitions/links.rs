//! The messages that rely on the order of a link, between two nodes with partitions.
//!
//! Each partition of the *sender* runs a turn that writes a letter, and attaches for a client. One
//! partition of the *receiver* runs the letters, and asks whether all have attached. It also takes over a
//! shard of the sender's. A backup may cut either node at any time.

use std::collections::VecDeque;

use stateright::{Model, Property};

use super::PARTITIONS;
use crate::Recovers;

/// The parts of the story that are played. They share only the queues.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Story {
    /// The letters, and a backup.
    Letters,
    /// The attaches, and the question about them.
    Attaches,
    /// The move, and a backup.
    Move,
}

/// The model.
#[derive(Debug, Clone, Copy)]
pub struct Links {
    /// What is played.
    pub story: Story,
    /// The rule that is broken, if any.
    pub flaw: Option<Flaw>,
}

/// A rule of the design, broken.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Flaw {
    /// A letter carries the number of the cut that its partition knew when the turn ran.
    StampAtTheTurn,
    /// The receiver doesn't cut before it passes a letter on, but once its partition says that it has run.
    CutAtThePartition,
    /// The control loop hears of a shard that has opened apart from the partition's other reports.
    TableApart,
    /// Only one of the partitions that release a batch's outputs tells the receiver of that commit.
    OneTellsOfTheCommit,
    /// The receiver remembers the last commit that it was told of, and not the highest.
    KeepTheLastCommit,
    /// The first partition that has attached answers for the whole node.
    FirstAnswers,
    /// The answer overtakes the mail in the queue to the receiver's partition.
    AnswerOvertakes,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
enum Message {
    /// A turn for the sender's log, and the batch that has committed it.
    Turn,
    Committed(u8),
    /// A letter from a turn of this batch, and whether its partition knew of the cut when that ran.
    Letter(u8, bool),
    /// The receiver's turn for such a letter.
    Ran(u8, bool),
    Attach,
    Question,
    Heard,
    Opened,
    Settle,
}

type Queue = VecDeque<Message>;

/// A node's cut for the backup.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
struct Cut {
    /// The last of the sender's batches that it has, or has a letter from.
    batch: u8,
    has_shard: bool,
}

/// Both nodes. The receiver's one busy partition is all that matters of it.
#[derive(Debug, Clone, Default, PartialEq, Eq, Hash)]
pub struct State {
    to_partitions: [Queue; 2],
    from_partitions: [Queue; 2],
    /// For each partition that has begun its part, whether its node had been cut by then.
    began: [Option<bool>; 2],
    committed: u8,
    answers: u8,
    has_let_go: bool,
    senders_cut: Option<Cut>,
    /// Each message says whether its sender was cut.
    link: VecDeque<(Message, bool)>,

    to_receiver: VecDeque<(Message, bool)>,
    from_receiver: Queue,
    has_asked: bool,
    has_opened: bool,
    lists_shard: bool,
    witnessed: u8,
    /// The last batches from which a letter has come, and from which one has run and is committed.
    received: u8,
    ran: u8,
    attached: u8,
    has_heard: bool,
    receivers_cut: Option<Cut>,
}

/// One step. A number names a partition of the sender.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Step {
    /// It runs its turn.
    Run(usize),
    /// It takes its next order.
    Obey(usize),
    /// The sender's control loop takes its next report.
    Hear(usize),
    /// The sender's control loop takes the turns of both into one batch.
    HearBoth,
    /// The receiver's control loop takes a message from the link.
    Receive,
    /// The receiver's partition takes its next order.
    ReceiverObeys,
    /// The receiver's control loop takes that partition's next report.
    ReceiverHears,
    /// The receiver's question reaches the sender.
    Ask,
    /// The receiver's partition opens the shard, and has its record settled.
    Open,
    /// The receiver's control loop brings its table of shards up to date.
    ReadTable,
    /// The backup's order reaches the sender.
    CutSender,
    /// It reaches the receiver.
    CutReceiver,
}

impl State {
    fn cut_receiver(&mut self) {
        self.receivers_cut.get_or_insert(Cut { batch: self.ran, has_shard: self.lists_shard });
    }

    fn commit(&mut self, partitions: &[usize]) -> Option<()> {
        self.committed += 1;
        for &at in partitions {
            self.from_partitions[at].pop_front().filter(|it| *it == Message::Turn)?;
            self.to_partitions[at].push_back(Message::Committed(self.committed));
        }
        Some(())
    }
}

impl Links {
    fn has(&self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }

    fn apply(&self, state: &mut State, step: Step) -> Option<()> {
        match step {
            Step::Run(at) => {
                state.began[at].replace(state.senders_cut.is_some()).is_none().then_some(())?;
                state.from_partitions[at].push_back(Message::Turn);
            }
            Step::Obey(at) => match state.to_partitions[at].pop_front()? {
                Message::Committed(batch) => {
                    let shares_a_batch =
                        state.to_partitions[0].contains(&Message::Committed(batch));
                    let tells = !(shares_a_batch && self.has(Flaw::OneTellsOfTheCommit));
                    state.from_partitions[at].extend(tells.then_some(Message::Committed(batch)));
                    state.from_partitions[at].push_back(Message::Letter(batch, state.began[at]?));
                }
                _ => state.from_partitions[at].extend([Message::Attach, Message::Heard]),
            },
            Step::Hear(at) => self.hear(state, at)?,
            Step::HearBoth => state.commit(&PARTITIONS)?,
            Step::Receive => self.receive(state)?,
            Step::ReceiverObeys => match state.to_receiver.pop_front()? {
                (Message::Letter(batch, _), is_cut) => {
                    state.from_receiver.push_back(Message::Ran(batch, is_cut))
                }
                (Message::Attach, _) => state.attached += 1,
                _ => state.has_heard = true,
            },
            Step::ReceiverHears => match state.from_receiver.pop_front()? {
                Message::Ran(batch, is_cut) => {
                    state.ran = state.ran.max(batch);
                    is_cut.then(|| state.cut_receiver());
                }
                Message::Opened => state.lists_shard = true,
                // The source's view shows the record, and it lets go.
                _ => state.has_let_go = true,
            },
            Step::Ask => {
                (!std::mem::replace(&mut state.has_asked, true)).then_some(())?;
                state.to_partitions.iter_mut().for_each(|it| it.push_back(Message::Question));
            }
            Step::Open => {
                (!std::mem::replace(&mut state.has_opened, true)).then_some(())?;
                state
                    .from_receiver
                    .extend((!self.has(Flaw::TableApart)).then_some(Message::Opened));
                state.from_receiver.push_back(Message::Settle);
            }
            Step::ReadTable => state.lists_shard |= state.has_opened && self.has(Flaw::TableApart),
            Step::CutSender => {
                let has_shard = !state.has_let_go;
                state.senders_cut.get_or_insert(Cut { batch: state.committed, has_shard });
            }
            // A cut from before the move may lack the shard, and the backup then tries again.
            Step::CutReceiver if self.story == Story::Move && !state.has_let_go => return None,
            Step::CutReceiver => state.cut_receiver(),
        }
        Some(())
    }

    fn hear(&self, state: &mut State, at: usize) -> Option<()> {
        if state.from_partitions[at].front() == Some(&Message::Turn) {
            return state.commit(&[at]);
        }
        let message = state.from_partitions[at].pop_front()?;
        state.answers += u8::from(message == Message::Heard);
        let needed = if self.has(Flaw::FirstAnswers) { 1 } else { PARTITIONS.len() as u8 };
        let is_cut = match message {
            Message::Heard if state.answers != needed => return Some(()),
            Message::Letter(_, knew) if self.has(Flaw::StampAtTheTurn) => knew,
            Message::Committed(_) if self.has(Flaw::StampAtTheTurn) => false,
            _ => state.senders_cut.is_some(),
        };
        state.link.push_back((message, is_cut));
        Some(())
    }

    fn receive(&self, state: &mut State) -> Option<()> {
        let (message, is_cut) = state.link.pop_front()?;
        (is_cut && !self.has(Flaw::CutAtThePartition)).then(|| state.cut_receiver());
        match message {
            Message::Committed(batch) if self.has(Flaw::KeepTheLastCommit) => {
                state.witnessed = batch
            }
            Message::Committed(batch) => state.witnessed = state.witnessed.max(batch),
            Message::Heard if self.has(Flaw::AnswerOvertakes) => {
                state.to_receiver.push_front((message, is_cut))
            }
            _ => state.to_receiver.push_back((message, is_cut)),
        }
        if let Message::Letter(batch, _) = message {
            state.received = state.received.max(batch);
        }
        Some(())
    }
}

impl Model for Links {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, _: &State, steps: &mut Vec<Step>) {
        use Step::*;
        steps.extend([Receive, ReceiverObeys, ReceiverHears]);
        steps.extend(PARTITIONS.into_iter().flat_map(|at| [Obey(at), Hear(at)]));
        match self.story {
            Story::Letters => steps.extend([Run(0), Run(1), HearBoth, CutSender, CutReceiver]),
            Story::Attaches => steps.push(Ask),
            Story::Move => steps.extend([Open, ReadTable, CutSender, CutReceiver]),
        }
    }

    fn next_state(&self, state: &State, step: Step) -> Option<State> {
        let mut next = state.clone();
        self.apply(&mut next, step).map(|()| next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        fn cuts(state: &State) -> Option<(Cut, Cut)> {
            state.senders_cut.zip(state.receivers_cut)
        }
        vec![
            Property::always("a backup has no effect without its cause", |_, state: &State| {
                cuts(state).is_none_or(|(sender, receiver)| receiver.batch <= sender.batch)
            }),
            Property::always("a backup has every shard", |_, state: &State| {
                cuts(state).is_none_or(|(sender, receiver)| sender.has_shard || receiver.has_shard)
            }),
            Property::always("a receiver knows the commit of each letter", |_, state: &State| {
                state.witnessed >= state.received
            }),
            Property::always("an answer overtakes no attach", |_, state: &State| {
                !state.has_heard || usize::from(state.attached) == PARTITIONS.len()
            }),
        ]
    }
}

impl Recovers for Links {
    fn is_repair(step: &Step) -> bool {
        use Step::*;
        matches!(step, Obey(_) | Hear(_) | Receive | ReceiverObeys | ReceiverHears)
    }

    fn is_healthy(&self, state: &State) -> bool {
        state.ran == state.committed
            && state.has_heard == state.has_asked
            && state.has_let_go == state.has_opened
    }
}
