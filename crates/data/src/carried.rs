//! The fields of a state's root that only a newer build has. An older one carries them along untouched, so
//! that a release can be rolled back.

use std::sync::Arc;

use bytes::Bytes;

use crate::item::{self, Item};
use crate::{Error, Result, fold, patch};

/// Nothing, or a map of those fields and then the patches to it.
///
/// They are folded only when the state is written, so that following a patch doesn't cost their size.
#[derive(Clone, Default)]
pub(crate) struct Carried(Option<Arc<Vec<Bytes>>>);

impl Carried {
    /// Each field is the bytes of its name and its value.
    pub(crate) fn of_fields(fields: &[&[u8]]) -> Self {
        match fields.len() {
            0 => Self::default(),
            count => Self(Some(Arc::new(vec![
                [map_head(count as u32), fields.concat()].concat().into(),
            ]))),
        }
    }

    /// Each field is the bytes of its name and its patch.
    pub(crate) fn change(&mut self, fields: &[&[u8]]) {
        if !fields.is_empty() {
            let all = self.0.get_or_insert_with(|| Arc::new(vec![map_head(0).into()]));
            Arc::make_mut(all).push(patch::of_members(fields).into());
        }
    }

    /// Has `save` append a struct, and puts these fields among its own.
    pub(crate) fn write_with(
        &self,
        out: &mut Vec<u8>,
        save: impl FnOnce(&mut Vec<u8>) -> Result,
    ) -> Result {
        let start = out.len();
        save(out)?;
        let Some((fields, patches)) = self.0.as_ref().and_then(|it| it.split_first()) else {
            return Ok(());
        };
        let fields = fold(fields, patches.iter().map(|it| &**it))?;
        let ((own, own_head), (carried, head)) =
            (count_fields(&out[start..])?, count_fields(&fields)?);
        out.splice(start..start + own_head, map_head(own + carried));
        out.extend_from_slice(&fields[head..]);
        Ok(())
    }
}

fn map_head(count: u32) -> Vec<u8> {
    let mut head = Vec::new();
    rmp::encode::write_map_len(&mut head, count).expect("writing to memory doesn't fail");
    head
}

/// How many fields a struct has, and how many bytes say so.
fn count_fields(bytes: &[u8]) -> Result<(u32, usize)> {
    let mut rest = bytes;
    match item::take(&mut rest) {
        Some(Item::Map(count) | Item::List(count @ 0)) => Ok((count, bytes.len() - rest.len())),
        _ => Err(Error::new("only a struct can carry fields")),
    }
}
