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

#[cfg(test)]
mod tests {
    use decant_data::{codec, patch};
    use serde::{Deserialize, Deserializer, Serialize};

    use super::*;

    #[derive(Clone, PartialEq, Serialize)]
    struct NeverRead(u8);

    impl<'de> Deserialize<'de> for NeverRead {
        fn deserialize<D: Deserializer<'de>>(_: D) -> Result<Self, D::Error> {
            panic!("the state was read back");
        }
    }

    decant_data::scalars!(NeverRead => u8::format,);

    #[test]
    fn a_state_with_an_id_is_saved_without_being_read_back() {
        let [old, new] = [1, 2].map(|it| (SessionId(it.into()), NeverRead(it)));
        codec::save(&mut Vec::new(), &new, usize::MAX).unwrap();
        patch::diff(&mut Vec::new(), &new, &old, usize::MAX).unwrap();
    }

    #[test]
    fn an_id_is_saved_as_it_is_displayed() {
        let (ids, mut bytes) =
            ((SessionId(0xfe << 64 | 1), TimerId(0x0123_4567_89ab_cdef)), vec![]);
        codec::save(&mut bytes, &ids, usize::MAX).unwrap();
        assert_eq!(codec::load(&bytes), Ok((ids.0.to_string(), ids.1.to_string())));
        assert_eq!(codec::load(&bytes), Ok(ids));
    }
}
