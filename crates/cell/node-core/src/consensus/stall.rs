//! Riding out a stall of the whole network, so that it ends with the leader that it began with.
//!
//! A member that hears no voter can neither win an election nor tell that one is needed. So it calls
//! for none, and when the voters come back it gives the leader time to do the same. A leader that is
//! cut off by itself gains nothing, since the others still hear each other. Only progress depends on
//! this.

/// Less than TCP waits before it first resends.
const BEGINS_AFTER_TICKS: usize = 10;
/// TCP doubles its waits. So the last link comes back within the stall's length and this.
const RESEND_TICKS: usize = 30;
/// After that, TCP may resend only once the link has closed.
const LONG_TICKS: usize = 50;
/// A link that was closed is dialled again within 1.25 s of the stall's end.
const REDIAL_TICKS: usize = 150;
/// The link to the leader may yet close once more, if the stall ended just as its far end gave up.
const STEADY_TICKS: usize = 10;

/// What a member has heard by one tick.
pub(crate) struct Hearing {
    pub any_voter: bool,
    /// The last leader may only be waiting for its links.
    pub awaits_leader: bool,
}

#[derive(Default)]
pub(super) struct NetworkStall {
    is_on: bool,
    quiet_ticks: usize,
    /// How much longer the leader is awaited.
    ticks_left: usize,
    /// How many of the latest ticks had no leader to wait for.
    steady_ticks: usize,
    /// The leader has been absent ever since an earlier stall, so a short one adds no time.
    is_overdue: bool,
}

impl NetworkStall {
    pub fn is_on(&self) -> bool {
        self.is_on
    }

    /// A leader that was given up before the stall gets no second chance by it.
    pub fn tick(&mut self, hearing: Hearing, has_leader: bool) {
        self.is_overdue |= hearing.any_voter && self.quiet_ticks >= BEGINS_AFTER_TICKS;
        self.is_overdue &= hearing.awaits_leader;
        self.quiet_ticks = if hearing.any_voter { 0 } else { self.quiet_ticks + 1 };
        if self.quiet_ticks >= BEGINS_AFTER_TICKS {
            self.is_on |= has_leader;
            let wait = match self.quiet_ticks {
                LONG_TICKS.. => REDIAL_TICKS,
                _ if self.is_overdue => 0,
                ticks => ticks + RESEND_TICKS,
            };
            (self.ticks_left, self.steady_ticks) = (wait.max(self.ticks_left), 0);
        } else {
            self.ticks_left = self.ticks_left.saturating_sub(1);
            self.steady_ticks = if hearing.awaits_leader { 0 } else { self.steady_ticks + 1 };
            self.is_on &= self.ticks_left > 0 && self.steady_ticks < STEADY_TICKS;
        }
    }

    /// The stall may have ended on only some of the leader's links, or in one direction.
    pub fn leader_lacks_a_majority(&mut self) {
        (self.is_on, self.steady_ticks) = (self.ticks_left > 0, 0);
    }

    pub fn end(&mut self) {
        (self.is_on, self.ticks_left) = (false, 0);
    }
}
