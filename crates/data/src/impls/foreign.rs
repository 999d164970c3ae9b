//! The types of other crates, each behind the feature of its crate's name.

#[cfg(feature = "uuid")]
crate::keys! {
    uuid::Uuid => |shape| shape.of::<String>().restricted("Uuid"),
}

// A `DateTime` in another zone is left out: it would come back in the zone of another machine, or without
// the seconds of its offset.
#[cfg(feature = "chrono")]
crate::keys! {
    chrono::DateTime<chrono::Utc> => |shape| shape.of::<String>().restricted("DateTime"),
    chrono::NaiveDate => |shape| shape.of::<String>().restricted("NaiveDate"),
    chrono::NaiveTime => |shape| shape.of::<String>().restricted("NaiveTime"),
    chrono::NaiveDateTime => |shape| shape.of::<String>().restricted("NaiveDateTime"),
    chrono::TimeDelta => |shape| shape.of::<(i64, i32)>().restricted("TimeDelta"),
}

/// Fails if a `T` begins with a year, and its text has too few digits there. Chrono reads `13-12-11` as the year 13.
#[cfg(feature = "chrono")]
pub(crate) fn check_year<T>(text: &[u8]) -> crate::Result {
    use chrono::{DateTime, FixedOffset, NaiveDate, NaiveDateTime};
    use std::any::type_name;

    // A visitor's value may borrow, so it has no `TypeId`. Every `DateTime` is read with its offset first.
    let dates = [
        type_name::<NaiveDate>(),
        type_name::<NaiveDateTime>(),
        type_name::<DateTime<FixedOffset>>(),
    ];
    let year = text.split(|it| !it.is_ascii_digit()).find(|it| !it.is_empty());
    if dates.contains(&type_name::<T>()) && year.is_some_and(|it| it.len() < 4) {
        return Err(crate::Error::new("a date begins with its whole year, as in 2030-12-31"));
    }
    Ok(())
}

#[cfg(feature = "time")]
mod time {
    use time::{Date, Duration, OffsetDateTime, PrimitiveDateTime, Time};

    use crate::item::{self, Item};
    use crate::shape::{Builder, Format};
    use crate::{Data, codec};

    crate::keys! {
        Date => |shape| text_or::<(i32, u16)>(shape).restricted("time::Date"),
        Time => |shape| text_or::<(u8, u8, u8, u32)>(shape).restricted("time::Time"),
        Duration => |shape| text_or::<(i64, i32)>(shape).restricted("time::Duration"),
        PrimitiveDateTime => |shape| text_or::<(i32, u16, u8, u8, u8, u32)>(shape).restricted("PrimitiveDateTime"),
    }

    /// It is no key, since two of one instant are equal whatever their offsets.
    impl Data for OffsetDateTime {
        fn format(shape: &mut Builder) -> Format {
            text_or::<(i32, u16, u8, u8, u8, u32, i8, i8, i8)>(shape).restricted("OffsetDateTime")
        }

        fn same(&self, other: &Self) -> bool {
            self == other && self.offset() == other.offset()
        }
    }

    /// The crate writes texts if anything in the build turns on its feature `serde-human-readable`.
    fn text_or<T: Data>(shape: &mut Builder) -> Format {
        let mut bytes = Vec::new();
        codec::write(&mut bytes, &Time::MIDNIGHT).expect("midnight can be written");
        match item::take(&mut &bytes[..]) {
            Some(Item::Text(_)) => Format::String,
            _ => shape.of::<T>(),
        }
    }
}
