//! What a call waits for. The instance keeps no list of calls: it only raises watermarks.

/// A call that the instance has taken. Ask [`super::Instance::outcome`] how it ended.
///
/// Tickets compare, and succeed, in the order of their calls.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Ticket {
    pub(super) number: u64,
    pub(super) kind: CallKind,
    /// The last write that the call made or saw.
    pub(crate) counter: u64,
    /// The first request that was made after the call began.
    pub(super) serial: u64,
    /// The tick at which the caller stops waiting.
    pub(super) deadline: u64,
}

impl Ticket {
    pub(crate) fn changes_volume(&self) -> bool {
        matches!(self.kind, CallKind::Write | CallKind::Destroy)
    }
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum CallKind {
    Read,
    Write,
    Close,
    Destroy,
}

/// How far the instance has got. This outlives its keys and state.
#[derive(Debug, Default)]
pub(super) struct Watermarks {
    pub sealed: u64,
    pub acked: u64,
    /// The last request whose answer named this instance as the owner.
    pub confirmed: Option<u64>,
    pub destroy_sent: bool,
    pub destroyed: bool,
    /// A close or a destroy has run its course.
    pub finished: bool,
}

impl Watermarks {
    pub fn cover(&self, counter: u64, serial: u64) -> bool {
        self.acked >= counter && self.confirmed >= Some(serial)
    }
}
