//! The types of this crate that a game may keep in its states and messages.

use decant_data::shape::Format;

use crate::{Address, Code, Failure};

decant_data::keys! {
    Address => |_| Format::String.restricted("Address"),
}

decant_data::scalars! {
    Code => |_| Format::String.restricted("Code"),
    Failure => |shape| {
        let fields = [shape.field::<Code>("code", None), shape.field::<String>("reason", None)];
        Format::Struct(fields.into()).restricted("Failure")
    },
}
