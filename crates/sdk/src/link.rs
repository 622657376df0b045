//! The host's network and timer, as a volume sees them. Neither is trusted.

use crate::Inbox;
use std::time::Duration;
use tallyguard_protocol::parcel::Parcel;

/// A volume reads no clock. It counts ticks, and only to resend and to give up waiting.
pub const TICK: Duration = Duration::from_millis(100);

/// Carries a volume's parcels to the mesh and back. No method may block.
pub trait Link: Send + Sync + 'static {
    /// Called once, before anything else.
    fn attach(&mut self, inbox: Inbox);

    /// Sends a parcel, or loses it. The volume ignores the tags of what comes back,
    /// so a link that many volumes share may put its own tag on it.
    fn send(&self, parcel: Parcel<'_>);

    /// Asks for one call of [`Inbox::tick`], a [`TICK`] from now.
    /// A volume has at most one such request open, and an idle volume has none.
    fn request_tick(&self);
}
