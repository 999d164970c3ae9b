//! Clients' views of their actors.

use std::time::Duration;

use super::ms;

/// A door writes no more views to a client that has so much of them unconfirmed. The client protocol says so.
pub(crate) const VIEW_WINDOW_BYTES: usize = 64 << 10;
/// It asks for a confirmation each time that it has written so much, and the actor then forgets the earlier versions.
/// Behind a proxy, only those show that a client reads on.
pub(crate) const CONFIRM_VIEWS_BYTES: usize = 8 << 10;
/// A chain of patches ends once they have more bytes than its whole view, and than this.
pub(crate) const LEAST_CHAIN_BYTES: usize = 4 << 10;
/// It also ends after so many patches, since dropping it takes stack for each.
pub(crate) const LONGEST_CHAIN: u32 = 256;
/// A client's trail has at most so many chains. One whose group changes at each patch gains one each time.
pub(crate) const LONGEST_TRAIL: usize = 64;
/// What one actor keeps of versions that its clients may have. Beyond it, one that is behind gets a whole view.
pub(crate) const HISTORY_BYTES: usize = 64 << 20;
/// What all actors of a node keep of them is this part of its memory.
pub(crate) const HISTORY_PARTS: usize = 16;
/// How much of that goes along with a moving actor, in one message.
pub(crate) const CARRIED_BYTES: usize = super::limits::MAX_BODY_BYTES;
/// And with all actors of a shard. Nothing paces it, and later mail to the same node waits behind it.
pub(crate) const CARRIED_BY_A_SHARD: usize = 16 << 20;
/// A history goes as mail, which the rest of the move may overtake. A client with a version from before the
/// actor's arrival waits so long for it, and so does one after a crash.
pub(crate) const TIME_FOR_HISTORY: Duration = ms(250);
/// A view that has failed is tried again no sooner, since each try may log a panic for each group.
pub(crate) const RETRY_STALE_EVERY: Duration = ms(1000);
/// Once a showing has written so much, as when a large part changes in many groups' views, the other clients catch up.
pub(crate) const SHOWING_BYTES: usize = 16 << 20;
/// How many bytes of views an actor writes or reads back in a second, for clients that have joined or
/// fallen behind. That takes about a tenth of a core.
pub(crate) const CATCH_UP_RATE: u64 = 16 << 20;
/// It may use the bytes of so much time at once.
pub(crate) const CATCH_UP_BURST: Duration = ms(500);
