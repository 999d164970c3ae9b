//! What lets a variable number be written once, with its type, its default and its range.

use std::time::Duration;

/// So many seconds.
pub const fn secs(seconds: u64) -> Duration {
    Duration::from_secs(seconds)
}

/// So many milliseconds.
pub const fn ms(milliseconds: u64) -> Duration {
    Duration::from_millis(milliseconds)
}

/// So many microseconds.
pub const fn us(microseconds: u64) -> Duration {
    Duration::from_micros(microseconds)
}

/// Whether `times` of `short` fit into `long`.
pub const fn fits(times: u32, short: Duration, long: Duration) -> bool {
    short.as_micros() * times as u128 <= long.as_micros()
}

/// A type whose values can be drawn as whole numbers.
pub(super) trait Whole {
    fn to_whole(self) -> u64;
    fn from_whole(whole: u64) -> Self;
}

impl Whole for Duration {
    fn to_whole(self) -> u64 {
        self.as_micros() as u64
    }

    fn from_whole(whole: u64) -> Self {
        us(whole)
    }
}

macro_rules! whole {
    ($($type:ty),+) => {$(
        impl Whole for $type {
            fn to_whole(self) -> u64 {
                self as u64
            }

            fn from_whole(whole: u64) -> Self {
                whole as Self
            }
        }
    )+};
}
whole!(u32, u64, usize);

/// Declares an area's variable numbers. One that has no range is left alone by `vary`, since it
/// makes sense only together with others. The simulator sets those by hand.
macro_rules! variable {
    ($area:ident: $(
        $(#[$doc:meta])+
        $name:ident: $type:ty = $default:expr $(, drawn from $least:expr => $most:expr)?;
    )+) => {
        /// This area's variable numbers.
        #[derive(Debug, Clone, Copy, PartialEq)]
        pub struct $area {
            $($(#[$doc])+ pub $name: $type,)+
        }

        impl $area {
            pub(super) const DEFAULT: Self = Self { $($name: $default,)+ };

            #[allow(unused, reason = "an area may have no range")]
            pub(super) fn vary(&mut self, draw: &mut impl FnMut(u64, u64) -> Option<u64>) {
                use super::table::Whole;
                $($(
                    let (least, most): ($type, $type) = ($least, $most);
                    let drawn = draw(least.to_whole(), most.to_whole());
                    self.$name = drawn.map_or(self.$name, Whole::from_whole);
                )?)+
            }
        }
    };
}

/// Declares `Tuning` as the sum of its areas.
macro_rules! areas {
    ($($area:ident: $type:ident,)+) => {
        /// The variable numbers of all areas.
        #[derive(Debug, Clone, PartialEq)]
        #[allow(missing_docs, reason = "each area is described by its module")]
        pub struct Tuning {
            $(pub $area: $area::$type,)+
        }

        impl Tuning {
            /// What a node runs with.
            pub const DEFAULT: Self = Self { $($area: $area::$type::DEFAULT,)+ };

            /// Gives `draw` the least and the most of each range, and takes the value that it
            /// returns, if any. Times are in microseconds.
            pub fn vary(&mut self, mut draw: impl FnMut(u64, u64) -> Option<u64>) {
                $(self.$area.vary(&mut draw);)+
            }
        }
    };
}

pub(super) use {areas, variable};
