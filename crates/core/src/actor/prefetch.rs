//! Fetches what a visit will need into the processor's cache.

use decant_data::cache::prefetch;

use super::Actor;
use crate::mail::Envelope;

impl Actor {
    pub(super) fn prefetch(&self, mail: &[Envelope]) {
        mail.first().into_iter().for_each(prefetch);
        self.state.prefetch();
    }
}
