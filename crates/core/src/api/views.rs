//! What a game shows its clients of an actor, as the protocol sees it.

use std::any::Any;
use std::time::Duration;

use decant_data::{Data, codec, patch::view, shape::Shape};
use decant_wire::depth;
use xxhash_rust::xxh3::xxh3_64;

use super::tuning::limits::MAX_BODY_BYTES;

/// The views of one kind of actor. [`Instance::view`](super::game::Instance::view) makes them.
#[derive(Clone, Copy)]
pub struct ViewKind {
    /// The time from one patch for a client to the next, on average.
    pub(crate) period: Duration,
    /// A hash of their shape. Builds that agree on it can patch each other's views.
    pub(crate) shape: u64,
    pub(crate) load: LoadView,
}

/// Gives the view that a client has after this whole one and these patches, if they can be read.
pub(crate) type LoadView = fn(&[u8], &[&[u8]]) -> Option<Box<dyn View>>;

/// What one group of clients may see of an actor at one moment. Its bytes are bodies for clients.
pub trait View: Any + Send + Sync {
    /// Writes it whole. It fails if no client could take that.
    fn whole(&self) -> Result<Vec<u8>, String>;

    /// How it differs from an `old` view of the same kind.
    fn difference(&self, old: &dyn View) -> Difference;
}

/// How one view differs from another.
pub enum Difference {
    /// They are the same.
    None,
    /// This patch makes the new one of the old one.
    Patch(Vec<u8>),
    /// The patch would be too large or too deep for a client.
    TooGreat,
}

impl ViewKind {
    /// The views of this type.
    pub fn of<V: Data>(period: Duration) -> Self {
        let shape = serde_json::to_vec(&Shape::of_message::<V>()).expect("a shape is JSON");
        let load: LoadView = |whole, patches| Some(Box::new(view::load::<V>(whole, patches).ok()?));
        Self { period, shape: xxh3_64(&shape), load }
    }
}

impl<V: Data> View for V {
    fn whole(&self) -> Result<Vec<u8>, String> {
        let mut body = Vec::new();
        codec::write_at_most(&mut body, self, MAX_BODY_BYTES).map_err(|why| why.to_string())?;
        fit_for_a_client(body)
    }

    fn difference(&self, old: &dyn View) -> Difference {
        let old = (old as &dyn Any).downcast_ref().expect("the views of a kind have one type");
        match view::diff(self, old, MAX_BODY_BYTES).map(|patch| patch.map(fit_for_a_client)) {
            Ok(None) => Difference::None,
            Ok(Some(Ok(patch))) => Difference::Patch(patch),
            Ok(Some(Err(_))) | Err(_) => Difference::TooGreat,
        }
    }
}

fn fit_for_a_client(body: Vec<u8>) -> Result<Vec<u8>, String> {
    if body.len() > MAX_BODY_BYTES {
        return Err(format!("it has over {MAX_BODY_BYTES} bytes"));
    }
    depth::check(&body).map(|()| body).map_err(|why| why.to_string())
}
