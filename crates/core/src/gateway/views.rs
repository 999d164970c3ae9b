//! The gateway's part in a client's view.
//!
//! It knows which version it has last written, and passes on only a change from that very version. So
//! the mirror is right whatever was lost, repeated or sent by an earlier owner. A change that doesn't fit
//! or finds no room is dropped. Once there is room, the channel's attach asks for one patch to the present.

use std::collections::VecDeque;

use decant_wire::{Channel, Delivery, DoorFrame, Message};
use serde::{Deserialize, Serialize};

use super::channel::{ChannelState, Lack, Stage};
use super::connection::line_up;
use super::download::Download;
use super::output::Price;
use super::{Connection, Shared, send};
use crate::api::tuning::views::{CONFIRM_VIEWS_BYTES, VIEW_WINDOW_BYTES};
use crate::context::partition::Context;
use crate::ids::ConnectionId;
use crate::mail::views::{Demand, Version, ViewNews, Watching};
use crate::mail::{Receipt, SessionMail, delivery_weight};

/// What a gateway knows of the mirror of one channel.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(super) struct Mirror {
    /// How often the actor was told of it.
    serial: u64,
    written: Version,
    confirmed: Version,
    /// The versions that the client was asked to confirm, each with the weight that was written since the one before.
    asked: VecDeque<(Version, usize)>,
    /// The weight of what was written after the last of them.
    unasked: usize,
    /// Whether the client's last frame of this view was a `stale`.
    is_stale: bool,
    /// The room for the answer to an ask.
    #[serde(skip)]
    reserved: usize,
    /// Whether the view, and not the deliveries, got the last room that its channel had to catch up.
    #[serde(skip)]
    had_last_room: bool,
    /// Whether the client is to confirm the next version however small it is, which shows that it is [heard](super::unheard).
    #[serde(skip)]
    asks_next: bool,
    /// The oldest version that it owed a confirmation of at the last look for that.
    #[serde(skip)]
    owed: Option<Version>,
    flow: Flow,
}

#[derive(Debug, Default, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
enum Flow {
    #[default]
    Live,
    /// It lacks a change, and waits for so much room. It takes none meanwhile, since the actor may have paused.
    Behind { price: usize },
    /// It has asked to catch up, and repeats that until it is answered.
    Asking,
}

impl Mirror {
    fn has_room(&self) -> bool {
        self.asked.iter().map(|(_, weight)| weight).sum::<usize>() + self.unasked
            < VIEW_WINDOW_BYTES
    }

    fn note_gap(&mut self) {
        if self.flow == Flow::Live {
            self.flow = Flow::Behind { price: 0 };
        }
    }

    /// Returns whether the client is to confirm this version.
    fn note_written(&mut self, version: Version, weight: usize) -> bool {
        (self.written, self.flow, self.is_stale) = (version, Flow::Live, false);
        self.unasked += weight;
        let asks = std::mem::take(&mut self.asks_next) || self.unasked >= CONFIRM_VIEWS_BYTES;
        if asks {
            self.asked.push_back((version, std::mem::take(&mut self.unasked)));
        }
        asks
    }

    /// Whether the client still owes a confirmation from the last such look.
    pub(super) fn is_overdue(&mut self) -> bool {
        let oldest = self.asked.front().map(|it| it.0);
        self.asks_next = oldest.is_none();
        std::mem::replace(&mut self.owed, oldest).is_some_and(|it| Some(it) == oldest)
    }

    /// Returns whether that is news.
    fn confirm(&mut self, version: Version) -> bool {
        let Some(place) = self.asked.iter().position(|it| it.0 == version) else { return false };
        self.asked.drain(..=place);
        self.confirmed = version;
        true
    }

    fn fits(&self, base: Version) -> bool {
        base == self.written && !matches!(self.flow, Flow::Behind { .. })
    }

    fn watching(&mut self) -> Watching {
        self.serial += 1;
        let demand = match self.flow {
            Flow::Live => Demand::GoOn,
            Flow::Behind { .. } => Demand::Pause,
            Flow::Asking => Demand::CatchUp,
        };
        Watching { serial: self.serial, written: self.written, confirmed: self.confirmed, demand }
    }
}

impl ChannelState {
    /// What an attach says of the view.
    pub(super) fn view_for_attach(&mut self) -> Option<Watching> {
        let is_silent = self.is_silent();
        let mirror = self.mirror.as_mut()?;
        if is_silent {
            mirror.flow = Flow::Behind { price: 0 };
        }
        Some(mirror.watching())
    }

    /// Notes what the channel has got this room for. If it is its view, the next attach asks to catch up.
    pub(super) fn note_room(&mut self, lack: Lack, room: usize) {
        let Some(mirror) = &mut self.mirror else { return };
        mirror.had_last_room = lack == Lack::View;
        if mirror.had_last_room {
            (mirror.flow, mirror.reserved) = (Flow::Asking, mirror.reserved + room);
        }
    }

    /// Gives up the room that is reserved for its view.
    pub(super) fn take_room_of_view(&mut self) -> usize {
        self.mirror.as_mut().map_or(0, |it| std::mem::take(&mut it.reserved))
    }

    /// The room that its view needs to catch up, if that lacks nothing else.
    ///
    /// A view can be behind for ever, so it takes turns with the deliveries.
    pub(super) fn price_of_view(&self) -> Option<usize> {
        let mirror = self.mirror.as_ref().filter(|it| it.has_room())?;
        let Flow::Behind { price } = mirror.flow else { return None };
        let is_open =
            self.flight.is_opened() && !self.is_closed && matches!(self.stage, Stage::Bound(_));
        let gives_way = matches!(self.download, Download::Behind { .. }) && mirror.had_last_room;
        (is_open && !gives_way).then_some(price)
    }

    pub(super) fn awaits_view(&self) -> bool {
        self.mirror.as_ref().is_some_and(|it| it.flow == Flow::Asking) && !self.is_closed
    }
}

impl Connection {
    pub(super) fn handle_watch(&mut self, channel: Channel, version: Version) {
        let Some(state) = self.channels.get_mut(&channel) else { return };
        let (written, flow) = (version, Flow::Behind { price: 0 });
        match &mut state.mirror {
            Some(mirror) if version == Version::default() => {
                // Each ask would put a whole view on the link between the nodes, with no room reserved for it.
                let has_asked = mirror.written == version && mirror.flow == Flow::Asking;
                let flow = if has_asked { mirror.flow } else { flow };
                (mirror.written, mirror.flow, mirror.is_stale) = (written, flow, false);
            }
            // Patches for a later version may be on their way to the client.
            Some(_) => {}
            none => {
                let mirror = Mirror { written, confirmed: version, flow, ..Mirror::default() };
                *none = Some(Box::new(mirror));
            }
        }
    }

    pub(super) fn handle_seen(&mut self, cx: &mut Context, channel: Channel, version: Version) {
        if self.mirror(channel).is_some_and(|it| it.confirm(version)) {
            self.report_view(cx, channel);
        }
    }

    /// A plain client confirms nothing, so it counts as having a view once the driver has written that.
    pub(super) fn confirm_written_views(&mut self, cx: &mut Context) {
        for (channel, version) in std::mem::take(&mut self.output.views_to_confirm) {
            self.handle_seen(cx, channel, version);
            if let Some(state) = self.channels.get_mut(&channel) {
                line_up(cx, state, &mut self.output);
            }
        }
    }

    pub(super) fn handle_view(
        &mut self,
        cx: &mut Context,
        id: ConnectionId,
        shared: &mut Shared,
        receipt: Receipt,
        (news, price): (&ViewNews, &Price),
    ) {
        let channel = receipt.session.channel();
        let Some(state) = self.channels.get_mut(&channel) else { return };
        let is_bound = matches!(state.stage, Stage::Bound(it) if it == receipt.binding);
        let is_heard = !state.is_silent();
        let Some(mirror) = state.mirror.as_mut().filter(|_| is_bound) else { return };
        match *news {
            ViewNews::Change { base, version, is_whole, ref body } if mirror.fits(base) => {
                let delivery = Delivery::Push(Message { name: String::new(), body: body.clone() });
                let price = price.of(cx, (&state.address, &delivery), self.speaks_json);
                // A change grows while it waits. One that has outgrown its room must not do so at every turn.
                let next_price =
                    if price > mirror.reserved { price.max(2 * mirror.reserved) } else { price };
                let is_paid = is_heard && mirror.has_room() && {
                    let reserved = std::mem::take(&mut mirror.reserved);
                    self.output.free_reserved(reserved.saturating_sub(price));
                    self.pay_for_delivery(
                        cx,
                        &mut shared.credit,
                        (&delivery, price),
                        reserved.min(price),
                    )
                };
                let mirror = self.mirror(channel).expect("it was just found");
                if is_paid {
                    let asks = mirror.note_written(version, delivery_weight(&delivery));
                    self.output.note_view(price);
                    if asks && self.plain {
                        self.output.views_to_confirm.push((channel, version));
                        if self.output.is_within_allowance(cx) {
                            self.confirm_written_views(cx);
                        }
                    }
                    let (version, confirm, body) = (version.0, asks && !self.plain, body.clone());
                    send(
                        cx,
                        id,
                        DoorFrame::View { channel, version, whole: is_whole, confirm, body },
                    );
                } else {
                    mirror.flow = Flow::Behind { price: next_price };
                    self.report_view(cx, channel);
                }
            }
            ViewNews::StillAt(version) if version == mirror.written => {}
            ViewNews::Change { .. } | ViewNews::StillAt(_) => mirror.note_gap(),
            ViewNews::Stale(ref why) => {
                // The actor goes on by itself once it can.
                if mirror.flow == Flow::Asking {
                    mirror.flow = Flow::Live;
                }
                if !std::mem::replace(&mut mirror.is_stale, true) {
                    send(cx, id, DoorFrame::Stale { channel, why: why.clone() });
                }
            }
        }
        let state = self.channels.get_mut(&channel).expect("it was just found");
        line_up(cx, state, &mut self.output);
        self.spend(cx, id, shared);
    }

    fn mirror(&mut self, channel: Channel) -> Option<&mut Mirror> {
        self.channels.get_mut(&channel)?.mirror.as_deref_mut()
    }

    /// Lets the actor forget versions, or stop sending. It costs only memory and bytes if this is lost.
    fn report_view(&mut self, cx: &mut Context, channel: Channel) {
        if let Some(state) = self.channels.get_mut(&channel)
            && let Some(mirror) = state.mirror.as_mut().filter(|it| it.flow != Flow::Asking)
        {
            let watching = mirror.watching();
            state.post(cx, SessionMail::Watching(self.epoch, watching));
        }
    }
}
