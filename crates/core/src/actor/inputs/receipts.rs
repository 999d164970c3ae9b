//! What an actor remembers of having done, so that it doesn't do it again.

use std::collections::BTreeMap;

use bytes::Bytes;
use decant_wire::Address;
use serde::{Deserialize, Serialize};

use super::parking::Unrun;
use crate::actor::Setup;
use crate::actor::clients::views::Author;
use crate::actor::image::runtime_state::RuntimeState;
use crate::actor::turns::turn::Input;
use crate::api::once;
use crate::api::orders::Order;
use crate::api::tuning::calls::{RECEIPTS_KEPT, SALVAGE_NOTED_EVERY};
use crate::encoding::{encode_into, take, take_stored};
use crate::mail::{Content, Letter};
use crate::time::WallTime;

#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct Receipts {
    /// The operators' orders that it has obeyed, and [those that are void](Order::as_void).
    pub(in crate::actor) orders: Vec<Order>,
    /// The steady time by which each of the [asks that run once](once) had run. A log has only the turn's own time,
    /// which is later by the clock's steps, so the next sweep corrects that.
    asks: BTreeMap<u64, WallTime>,
}

impl Receipts {
    pub(in crate::actor) fn is_empty(&self) -> bool {
        self.orders.is_empty() && self.asks.is_empty()
    }

    pub(in crate::actor) fn len(&self) -> usize {
        self.orders.len() + self.asks.len()
    }

    pub(in crate::actor) fn note_letter(
        &mut self,
        from: &Address,
        content: &Content,
        now: WallTime,
    ) {
        self.asks.extend(ids_of(from, content).map(|[id, _]| (id, now)));
    }

    /// An ask is forgotten as a closed stream is, unless a salvage has come in that time.
    pub(in crate::actor) fn sweep(&mut self, setup: &Setup, now: WallTime, steady: WallTime) {
        self.orders.retain(|it| !it.is_to_be_forgotten(now));
        self.asks.retain(|_, ran| {
            *ran = steady.min(*ran);
            let may_come_again = setup.keeps_closed_streams
                || steady < *ran + setup.session_timeout
                || *ran < setup.last_salvage + SALVAGE_NOTED_EVERY * 2;
            may_come_again && steady < *ran + RECEIPTS_KEPT
        });
        if self.is_empty() {
            *self = Self::default();
        }
    }
}

impl Setup {
    /// It must claim no more than [`Receipts::sweep`] keeps.
    pub(in crate::actor) fn remembered(&self) -> once::Remembered {
        once::Remembered { session_timeout: self.session_timeout, last_salvage: self.last_salvage }
    }
}

fn ids_of(from: &Address, content: &Content) -> Option<[u64; 2]> {
    let Content::Ask { then, .. } = content else { return None };
    once::ids_in(from, then)
}

impl RuntimeState {
    /// Whether the input is an ask that has run before.
    pub(in crate::actor) fn is_repeat(&self, input: &Input, steady: WallTime) -> bool {
        let ids = match input {
            _ if self.receipts.asks.is_empty() => None,
            Input::Letter(Letter { from, content, .. }) => ids_of(from, content),
            Input::Retry(id) => match self.parking.get(*id).map(|it| &it.input) {
                Some(Unrun::Letter { from, content }) => ids_of(from, content),
                _ => None,
            },
            _ => None,
        };
        let mut runs = ids.iter().flatten().filter_map(|id| self.receipts.asks.get(id));
        runs.any(|&ran| steady < ran + RECEIPTS_KEPT)
    }

    /// The receipts follow the other fields, unless there are none, as in all formats before 12.
    /// From format 13 on, an author who is known follows them.
    pub(in crate::actor) fn encode(&self) -> Bytes {
        let (mut out, has_author) =
            (Vec::new(), matches!(self.author, Author::Player(_)) && self.started);
        encode_into(&mut out, self);
        if has_author || !self.receipts.is_empty() {
            encode_into(&mut out, &self.receipts);
        }
        if has_author {
            encode_into(&mut out, &self.author);
        }
        out.into_boxed_slice().into()
    }

    pub(in crate::actor) fn decode(mut bytes: &[u8]) -> postcard::Result<Self> {
        let mut runtime: Self = take_stored(&mut bytes)?;
        if !bytes.is_empty() {
            runtime.receipts = take(&mut bytes)?;
        }
        if !bytes.is_empty() {
            runtime.author = take(&mut bytes)?;
        }
        Ok(runtime)
    }
}
