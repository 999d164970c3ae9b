//! The types that a patch only ever replaces whole.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, SocketAddrV4, SocketAddrV6};
use std::num::NonZero;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use crate::shape::{Builder, Format};
use crate::{Data, Empty, Key};

/// Implements `Data` for types whose `==` tells whether their bytes are the same.
#[doc(hidden)]
#[macro_export]
macro_rules! scalars {
    ($($type:ty => $format:expr,)*) => {$(
        impl $crate::Data for $type {
            fn format(shape: &mut $crate::shape::Builder) -> $crate::shape::Format {
                let format: fn(&mut $crate::shape::Builder) -> _ = $format;
                format(shape)
            }

            #[inline]
            fn same(&self, other: &Self) -> bool {
                self == other
            }
        }
    )*};
}

macro_rules! keys {
    ($($type:ty => $format:expr,)*) => {$(
        scalars!($type => $format,);
        impl Key for $type {}
    )*};
}

macro_rules! empty_by_default {
    ($($type:ty),*) => {$(
        impl Empty for $type {
            #[inline]
            fn empty() -> Self {
                Self::default()
            }
        }
    )*};
}

macro_rules! integers {
    ($sign:ident: $($type:ty = $bits:literal),*) => {$(
        keys! {
            $type => |_| Format::$sign($bits),
            NonZero<$type> => |_| Format::$sign($bits).restricted("NonZero"),
        }
        empty_by_default!($type);
    )*};
}

macro_rules! floats {
    ($($type:ty = $bits:literal),*) => {$(
        impl Data for $type {
            fn format(_: &mut Builder) -> Format {
                Format::Float($bits)
            }

            #[inline]
            fn same(&self, other: &Self) -> bool {
                self.to_bits() == other.to_bits()
            }
        }
    )*};
}

integers!(Unsigned: u8 = 8, u16 = 16, u32 = 32, u64 = 64, usize = 64, u128 = 128);
integers!(Signed: i8 = 8, i16 = 16, i32 = 32, i64 = 64, isize = 64, i128 = 128);
floats!(f32 = 32, f64 = 64);
empty_by_default!(bool, f32, f64, String, Box<str>, Arc<str>, Duration);

keys! {
    () => |_| Format::Unit,
    bool => |_| Format::Bool,
    char => |_| Format::Char,
    String => |_| Format::String,
    Box<str> => |_| Format::String,
    Arc<str> => |_| Format::String,
    IpAddr => |_| Format::String.restricted("IpAddr"),
    Ipv4Addr => |shape| shape.of::<IpAddr>().restricted("Ipv4Addr"),
    Ipv6Addr => |shape| shape.of::<IpAddr>().restricted("Ipv6Addr"),
    SocketAddrV4 => |shape| shape.of::<SocketAddr>().restricted("SocketAddrV4"),
    Duration => |shape| time::<Duration>(shape, "Duration", ["secs", "nanos"]),
    SystemTime => |shape| time::<SystemTime>(shape, "SystemTime", ["secs_since_epoch", "nanos_since_epoch"]),
}

// Their text lacks an IPv6 flow label. Two that differ only in it would be one key, so they are no keys.
scalars! {
    SocketAddr => |_| Format::String.restricted("SocketAddr"),
    SocketAddrV6 => |shape| shape.of::<SocketAddr>().restricted("SocketAddrV6"),
}

fn time<T: Data>(shape: &mut Builder, name: &str, [seconds, nanos]: [&str; 2]) -> Format {
    shape.define::<T>(name, &[], |shape| {
        Format::Struct(vec![shape.field::<u64>(seconds), shape.field::<u32>(nanos)])
    })
}
