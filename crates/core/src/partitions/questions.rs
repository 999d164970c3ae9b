//! What must wait until every partition has come to the same point of its instructions.
//!
//! A partition's mail from before its answer is sent before that answer counts. So a sequel overtakes none of it.

use std::collections::BTreeMap;

use super::Partitions;
use crate::api::access::{ConnectionFilter, ConnectionList};
use crate::api::operator::{Reply, Ticket};
use crate::context::Context;
use crate::driver::Action;
use crate::ids::NodeId;
use crate::peer::Traffic;
use crate::peer::partition::{Answer, Instruction, Question};

/// What is done once all have answered.
pub(crate) enum Sequel {
    Nothing,
    Send(NodeId, Traffic),
    /// The same, unless one says yes.
    SendIfNone(NodeId, Traffic),
    /// An operator gets their connections, of which these are known so far.
    List(Ticket, ConnectionFilter, ConnectionList),
}

#[derive(Default)]
pub(super) struct Questions {
    last: u64,
    /// Each with the number of answers that it lacks.
    open: BTreeMap<u64, (usize, Sequel)>,
}

impl Partitions {
    pub(crate) fn ask(&mut self, question: Question, sequel: Sequel) {
        let number = self.questions.add(self.all.len(), sequel);
        self.tell_all(Instruction::Question(number, Box::new(question)));
    }

    pub(super) fn ask_one(&mut self, partition: usize, question: Question, sequel: Sequel) {
        let number = self.questions.add(1, sequel);
        self.tell(partition, Instruction::Question(number, Box::new(question)));
    }

    pub(crate) fn list(&mut self, ticket: Ticket, filter: ConnectionFilter) {
        let empty = ConnectionList { connections: Vec::new(), more: 0 };
        self.ask(Question::Connections(filter.clone()), Sequel::List(ticket, filter, empty));
    }
}

impl Questions {
    fn add(&mut self, answers: usize, sequel: Sequel) -> u64 {
        self.last += 1;
        self.open.insert(self.last, (answers, sequel));
        self.last
    }

    pub(super) fn take_answer(&mut self, cx: &mut Context, number: u64, answer: Answer) {
        let (lacking, mut sequel) = self.open.remove(&number).expect("each answers once");
        match (answer, &mut sequel) {
            (Answer::Yes, Sequel::SendIfNone(..)) => sequel = Sequel::Nothing,
            (Answer::Connections(mut part), Sequel::List(_, filter, list)) => {
                list.connections.append(&mut part.connections);
                list.connections.sort_by(|one, other| one.subject.cmp(&other.subject));
                list.more += part.more + list.connections.len().saturating_sub(filter.limit());
                list.connections.truncate(filter.limit());
            }
            _ => {}
        }
        match sequel {
            _ if lacking > 1 => _ = self.open.insert(number, (lacking - 1, sequel)),
            Sequel::Nothing => {}
            Sequel::Send(to, traffic) | Sequel::SendIfNone(to, traffic) => cx.send(to, traffic),
            Sequel::List(ticket, _, list) => {
                cx.act(Action::Reply(ticket, Ok(Reply::Connections(list))))
            }
        }
    }
}
