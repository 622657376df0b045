//! What a call waits for. The instance keeps no list of calls: it only raises watermarks.

/// A call that the instance has taken. Ask [`super::Instance::outcome`] how it ended.
///
/// Tickets compare, and succeed, in the order of their calls. Only a check of the owner may succeed sooner.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Ticket {
    /// The last write that the call made or saw.
    pub(crate) counter: u64,
    /// The first request that was made after the call began.
    pub(crate) serial: u64,
    /// The tick at which the caller stops waiting.
    pub(super) deadline: u64,
    pub(super) number: u64,
    /// Tells apart the reads that have joined one call. It is 0 for that call.
    pub(crate) seat: u32,
    pub(super) kind: CallKind,
}

/// What a read needs to know of the instance, to begin and to end without it. None of the three ever falls.
#[derive(Clone, Copy)]
pub(crate) struct ReadMarks {
    pub next_serial: u64,
    /// The mesh has named this instance as the owner in answer to the request before this one.
    pub confirmed_end: u64,
    /// The last write whose ack a caller may hear of.
    pub released: u64,
}

impl ReadMarks {
    /// Whether all that the call made or saw is acked, and the owner has been confirmed since it began.
    pub fn cover(&self, ticket: &Ticket) -> bool {
        ticket.counter <= self.released && ticket.serial < self.confirmed_end
    }
}

impl Ticket {
    pub(crate) fn is_read(&self) -> bool {
        self.kind == CallKind::Read
    }

    pub(crate) fn may_overtake(&self) -> bool {
        self.kind == CallKind::OwnerCheck
    }

    pub(crate) fn changes_volume(&self) -> bool {
        matches!(self.kind, CallKind::Write | CallKind::Destroy)
    }
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum CallKind {
    Read,
    /// It waits for no write.
    OwnerCheck,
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
