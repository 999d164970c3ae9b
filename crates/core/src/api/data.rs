//! The types of this crate that a game may keep in its states and messages.

use decant_data::shape::Format;

use crate::api::game::Client;
use crate::ids::{AskId, EffectId, SessionId, TimerId};
use crate::time::WallTime;

decant_data::keys! {
    AskId => |_| Format::String.restricted("AskId"),
    EffectId => |_| Format::String.restricted("EffectId"),
    SessionId => |_| Format::String.restricted("SessionId"),
    TimerId => |_| Format::String.restricted("TimerId"),
    WallTime => |_| Format::Unsigned(64),
}

decant_data::scalars! {
    Client => |shape| {
        let fields = [
            shape.field::<String>("subject", None),
            shape.field::<bool>("backend", None),
            shape.field::<bool>("subscribed", None),
            shape.field::<String>("claims", None),
        ];
        Format::Struct(fields.into()).restricted("Client")
    },
}
