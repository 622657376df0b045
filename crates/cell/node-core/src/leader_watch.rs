//! Judging the leader by the work that it finishes.
//!
//! A voter whose submission is late passes it to the other voters. Each of them sends it on to the
//! leader, and races it: it runs empty rounds, which take the same messages and syncs as a commit.
//! A voter that finishes several while the submission is still not applied could have done the
//! leader's work itself, and *doubts* the leader. If the whole cell is slow, so are those rounds,
//! and nobody doubts. Each voter goes by its own sending and its own clock, so a hostile one can
//! add only its own doubt, and it takes a majority's to replace a leader.
//!
//! A leader could hold up all else while nobody submits. So a voter that waits for it in an idle
//! cell makes an empty submission, which no leader can commit without all that came before.

use crate::consensus::TICK;
use crate::round_trip::{RoundTrip, Timeout};
use crate::state::{State, Submission};
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;
use tallyguard_protocol::ids::MemberId;

/// The leader's start in a race.
const HEAD_START: Duration = Duration::from_millis(10);
/// The rounds that win a race. At most one counts in each tick.
const ROUNDS_TO_WIN: u32 = 7;
/// A busy leader gets longer, but not so long that a boot would miss its second. Its host can make
/// it look busy, with a flood of valid claims.
const ROUNDS_TO_WIN_IF_BUSY: u32 = 14;
/// A leader mends no seat while it tries to hand over, and its host can make every try fail.
const HANDOVER: Timeout = Timeout { millis: 1000, round_trips: 2 };
/// How long a voter waits for an entry that is owed, before it makes an empty submission.
const PROBE_TICKS: usize = 20;
const RESEND: Timeout = Timeout { millis: 50, round_trips: 2 };
/// Long enough for the voters' doubts to overlap.
const DOUBT_LASTS: Timeout = Timeout { millis: 300, round_trips: 1 };
/// A link that breaks twice in this time, each time under an operator's request, is held against the
/// leader.
const LOSSES_WITHIN: Duration = Duration::from_secs(30);
/// An operator asks one voter after the other, so these doubts take longer to overlap.
const LOSS_DOUBT_LASTS: Duration = Duration::from_secs(15);
/// While the log grows by this many bytes a tick, its entries queue under any leader.
const BUSY_WEIGHT: usize = 32 << 10;
/// Large entries come in bursts, so a burst leaves the leader busy for up to this many ticks.
const BUSY_TICKS: usize = 20;
/// A cell that is filling works its leader harder than its followers, whichever node that is.
const FILLING_TICKS: usize = 50;

struct Race {
    submission: Arc<Submission>,
    began: Duration,
    resend_at: Duration,
    rounds: u32,
}

#[derive(Default)]
pub(crate) struct LeaderWatch {
    /// By the member that made the submission.
    races: BTreeMap<MemberId, Race>,
    doubt_ends: Duration,
    last_loss: Option<Duration>,
    /// The weight of the entries that were applied lately, less what the ticks since account for.
    recent_weight: usize,
    filling_ticks: usize,
    handover_ticks: usize,
    /// The ticks since the last entry in which another was owed.
    owed_ticks: usize,
    /// What the leader had last said of its disk, at the last tick.
    settled: u64,
    pub round_trip: RoundTrip,
}

impl LeaderWatch {
    pub fn watch(&mut self, submission: Arc<Submission>, now: Duration) {
        let number = submission.progress.submitted;
        let known = self.races.get(&submission.member);
        if known.is_none_or(|race| race.submission.progress.submitted < number) {
            let race = Race { submission, began: now, resend_at: now, rounds: 0 };
            self.races.insert(race.submission.member, race);
        }
    }

    /// The submissions to send to the leader now.
    pub fn due(&mut self, state: &State, now: Duration) -> Vec<Arc<Submission>> {
        self.races.retain(|_, race| state.awaits(&race.submission));
        let due = self.races.values_mut().filter(|race| now >= race.resend_at);
        due.map(|race| {
            race.resend_at = now + RESEND.at(self.round_trip);
            race.submission.clone()
        })
        .collect()
    }

    pub fn applied(&mut self, weight: usize) {
        self.owed_ticks = 0;
        self.recent_weight = (self.recent_weight + weight).min(BUSY_TICKS * BUSY_WEIGHT);
    }

    pub fn imported_records(&mut self) {
        self.filling_ticks = FILLING_TICKS;
    }

    /// Call once a tick. A leader whose disk gains on the changes of members is only being kept busy.
    pub fn has_settled_no_more(&mut self, settled: u64) -> bool {
        std::mem::replace(&mut self.settled, settled) == settled
    }

    /// Call once a tick, with whether the leader should be handing over.
    pub fn note_handover(&mut self, is_due: bool) {
        self.handover_ticks = if is_due { self.handover_ticks + 1 } else { 0 };
    }

    /// Call once a tick, with whether the leader owes us an entry. The count never starts afresh
    /// without one, since the leader's host can hide what it owes now and then.
    pub fn is_probe_due(&mut self, is_owed: bool) -> bool {
        self.owed_ticks += usize::from(is_owed);
        is_owed && self.owed_ticks >= PROBE_TICKS
    }

    /// Whether the leader is getting through so much that its heartbeats may be late. That alone
    /// holds up nobody, so it is then judged only by the races.
    pub fn is_busy(&self) -> bool {
        self.recent_weight > BUSY_WEIGHT || self.filling_ticks > 0
    }

    /// Call once a tick, with whether a round has finished that counts against the leader. Returns
    /// whether another is wanted.
    pub fn tick(&mut self, won_a_round: bool, now: Duration) -> bool {
        self.recent_weight = self.recent_weight.saturating_sub(BUSY_WEIGHT);
        self.filling_ticks = self.filling_ticks.saturating_sub(1);
        let to_win = if self.is_busy() { ROUNDS_TO_WIN_IF_BUSY } else { ROUNDS_TO_WIN };
        let mut wants_a_round = false;
        for race in self.races.values_mut().filter(|race| now - race.began >= HEAD_START) {
            wants_a_round = true;
            race.rounds += u32::from(won_a_round);
            if race.rounds >= to_win {
                race.rounds = 0;
                self.doubt_ends = self.doubt_ends.max(now + DOUBT_LASTS.at(self.round_trip));
            }
        }
        wants_a_round
    }

    /// The link to the leader has failed while it carried an operator's request. The leader's host can
    /// tell an order by its size, and could so keep out even its own revocation.
    pub fn lost_a_request(&mut self, now: Duration) {
        if self.last_loss.replace(now).is_some_and(|last| now - last < LOSSES_WITHIN) {
            self.doubt_ends = now + LOSS_DOUBT_LASTS;
        }
    }

    pub fn doubts(&self, now: Duration) -> bool {
        now < self.doubt_ends || TICK * self.handover_ticks as u32 >= HANDOVER.at(self.round_trip)
    }

    /// The races do not start afresh, or two hostile nodes could hand over to each other for ever.
    pub fn new_leader(&mut self) {
        (self.doubt_ends, self.last_loss) = (Duration::ZERO, None);
        self.handover_ticks = 0;
        for race in self.races.values_mut() {
            race.rounds /= 2;
            race.resend_at = Duration::ZERO;
        }
    }
}
