//! The types that a patch only ever replaces whole.

use std::marker::PhantomData;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddrV4};
use std::num::NonZero;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use super::BYTES_IN_AN_ELEMENT;
use crate::shape::{Builder, Format};
use crate::{Data, Empty, Key};

/// [`Data::write_scalars`] for a scalar.
#[doc(hidden)]
#[macro_export]
macro_rules! write_scalar {
    () => {
        #[inline]
        fn write_scalars(&self, old: &Self, to: &mut $crate::patch::Scalars) -> $crate::Result {
            to.scalar(self, old)
        }
    };
}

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

            $crate::write_scalar!();
        }
    )*};
}

/// The same for types that are keys too.
#[doc(hidden)]
#[macro_export]
macro_rules! keys {
    ($($type:ty => $format:expr,)*) => {$(
        $crate::scalars!($type => $format,);
        impl $crate::Key for $type {}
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

            write_scalar!();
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
    Box<str> => |_| Format::String,
    Arc<str> => |_| Format::String,
    IpAddr => |_| Format::String.restricted("IpAddr"),
    Ipv4Addr => |shape| shape.of::<IpAddr>().restricted("Ipv4Addr"),
    Ipv6Addr => |shape| shape.of::<IpAddr>().restricted("Ipv6Addr"),
    // The other socket addresses are no data, since their text lacks an IPv6 flow label.
    SocketAddrV4 => |_| Format::String.restricted("SocketAddr").restricted("SocketAddrV4"),
    Duration => |shape| time(shape, "secs", "nanos").restricted("Duration"),
    SystemTime => |shape| time(shape, "secs_since_epoch", "nanos_since_epoch").restricted("SystemTime"),
}

fn time(shape: &mut Builder, seconds: &str, nanos: &str) -> Format {
    Format::Struct(vec![shape.field::<u64>(seconds, None), shape.field::<u32>(nanos, None)])
}

/// It is no key, since `a/b` and `a//b` are equal. One that is no UTF-8 fails its turn.
impl Data for PathBuf {
    fn format(_: &mut Builder) -> Format {
        Format::String
    }

    fn same(&self, other: &Self) -> bool {
        self.as_os_str() == other.as_os_str()
    }
}

impl<T: ?Sized + Send + Sync + 'static> Data for PhantomData<T> {
    fn format(_: &mut Builder) -> Format {
        Format::Tuple(Vec::new())
    }

    fn same(&self, _: &Self) -> bool {
        true
    }
}

impl<T: ?Sized + Send + Sync + 'static> Key for PhantomData<T> {}

impl Data for String {
    fn format(_: &mut Builder) -> Format {
        Format::String
    }

    #[inline]
    fn same(&self, other: &Self) -> bool {
        same_bytes(self.as_bytes(), other.as_bytes())
    }

    write_scalar!();

    fn std_elements(&self) -> usize {
        self.len() / BYTES_IN_AN_ELEMENT
    }
}

impl Key for String {}

/// Most texts in a state are names, for which a call of `memcmp` costs more than the comparison.
#[inline]
fn same_bytes(one: &[u8], other: &[u8]) -> bool {
    #[inline(always)]
    fn same_ends<const N: usize>(one: &[u8], other: &[u8]) -> bool {
        one.first_chunk::<N>() == other.first_chunk() && one.last_chunk::<N>() == other.last_chunk()
    }
    one.len() == other.len()
        && match one.len() {
            0..4 => one.iter().eq(other),
            4..8 => same_ends::<4>(one, other),
            8..16 => same_ends::<8>(one, other),
            16..=32 => same_ends::<16>(one, other),
            _ => one == other,
        }
}
