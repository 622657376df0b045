//! When an owner calls its group's spares. A wrong call costs only a copy, since no rule of safety rests on one.
//!
//! A spare helps most if it has its copy before a write needs it. So an owner calls one early, as soon as a
//! single further fault would hold up its writes.
//!
//! | The owner calls | Once | A small volume's | A large one's |
//! |---|---|---|---|
//! | A home's spare | That home has been late | Half a second | 30 s |
//! | Every spare | A whole zone has been silent | A second | 30 s |
//! | The spares of the zones that owe a record | One zone has it, and another says that its sync is overdue | At once | Never |
//!
//! A copy adds load, so these calls need a volume that is being written, a zone that keeps up, and a spare that has
//! not said that it is slow itself. Only 30 s of silence overrides that.

use super::links::{GroupLinks, StoreSet};
use tallyguard_copies::{FromStore, LinkRefusal, ToStore};
use tallyguard_layout::counter_of;
use tallyguard_protocol::ids::Digest;
use tallyguard_protocol::planted::Size;

/// A spare copies this much in a fraction of a second.
const SMALL_VOLUME: u64 = 16 << 20;
const LATE_TICKS: u8 = 2;
const LOST_ZONE_TICKS: u8 = 4;
/// Half a minute.
const STAND_IN_TICKS: Size = Size { usual: 120, shrunk: 3 };
/// A volume that has had no record for half a minute is idle.
const IDLE_TICKS: u8 = 120;
/// A spare tries to leave a minute after its last call.
const RENEWAL_TICKS: u8 = 40;

pub(super) struct SpareCalls {
    stores: [StorePace; 6],
    /// The counters of the last record that was sent, that two zones have, and that was sent before the last tick.
    sent: u64,
    settled: u64,
    due: u64,
    idle_ticks: u8,
}

#[derive(Clone, Copy, Default)]
struct StorePace {
    /// It owes no receipt for a record up to this counter. The debt outlasts its link.
    paid: u64,
    /// On its present link, it has taken the launch for the owner.
    is_greeted: bool,
    /// Its own word on that link.
    is_slow: bool,
    owes_an_answer: bool,
    ticks_since_call: u8,
    /// For how many ticks in a row it has been absent or slow.
    late_ticks: u8,
    /// It was so at the tick before. Stores whose disks are all slow say so moments apart, and a tick can fall between.
    was_late: bool,
    /// The same for absent, since its last receipt.
    silent_ticks: u8,
}

impl SpareCalls {
    pub fn new() -> Self {
        Self { stores: Default::default(), sent: 0, settled: 0, due: 0, idle_ticks: IDLE_TICKS }
    }

    pub fn note_record(&mut self, digest: Digest) {
        (self.sent, self.idle_ticks) = (counter_of(digest), 0);
    }

    pub fn link_down(&mut self, store: u8) {
        let pace = &mut self.stores[usize::from(store)];
        (pace.is_greeted, pace.is_slow, pace.owes_an_answer) = (false, false, false);
    }

    /// Takes a message from a store's main link. The volume's files have `bytes`.
    pub fn hear(&mut self, store: u8, message: &FromStore, bytes: u64, links: &mut GroupLinks) {
        let pace = &mut self.stores[usize::from(store)];
        match *message {
            FromStore::Receipt { digest, .. } if counter_of(digest) <= self.sent => {
                (pace.paid, pace.silent_ticks) = (pace.paid.max(counter_of(digest)), 0);
                if self.settled < self.sent && links.span_two_zones(self.paid_up(links)) {
                    self.settled = self.sent;
                }
            }
            // It is sent no record that two zones have already, and fetches those by itself.
            FromStore::Keeps { is_holder } => {
                (pace.paid, pace.is_greeted) = (pace.paid.max(self.settled), true);
                pace.owes_an_answer &= !is_holder;
            }
            FromStore::Counted { lacks, .. } => {
                (pace.is_slow, pace.owes_an_answer) = (lacks.is_some(), false);
            }
            FromStore::Lacks { digest, .. }
                if counter_of(digest) == self.sent && bytes <= SMALL_VOLUME =>
            {
                self.rescue_the_record(links);
            }
            _ => {}
        }
    }

    fn pace(&self, store: u8) -> &StorePace {
        &self.stores[usize::from(store)]
    }

    fn paid_up(&self, links: &GroupLinks) -> StoreSet {
        links.all().iter().filter(|&it| self.pace(it).paid >= self.sent).collect()
    }

    fn rescue_the_record(&mut self, links: &mut GroupLinks) {
        let Some(quick) = self.paid_up(links).iter().next().filter(|_| self.settled < self.sent)
        else {
            return;
        };
        let zone = links.member(quick).zone;
        for spare in links.those(|it| !it.is_holder && it.zone != zone).iter() {
            if self.is_willing(spare, links) {
                self.call(spare, links);
            }
        }
    }

    /// A slow spare declines one call. It obeys the next, so that must wait for its answer.
    fn is_willing(&self, spare: u8, links: &GroupLinks) -> bool {
        let pace = self.pace(spare);
        !pace.is_slow
            && !pace.owes_an_answer
            && links.member(spare).refusal != Some(LinkRefusal::NoRoom)
    }

    fn call(&mut self, spare: u8, links: &mut GroupLinks) {
        if links.linked().contains(spare) {
            let pace = &mut self.stores[usize::from(spare)];
            (pace.ticks_since_call, pace.owes_an_answer) = (0, !links.member(spare).is_holder);
            links.tell(StoreSet::from_iter([spare]), &ToStore::Substitute);
        }
    }

    pub fn tick(&mut self, bytes: u64, links: &mut GroupLinks) {
        let linked = links.linked();
        let count = |ticks: u8, goes_on| if goes_on { ticks.saturating_add(1) } else { 0 };
        for (store, pace) in links.all().iter().zip(&mut self.stores) {
            let is_absent = !linked.contains(store)
                || pace.owes_an_answer
                || links.member(store).is_holder && (!pace.is_greeted || pace.paid < self.due);
            pace.was_late = pace.late_ticks > 0;
            pace.late_ticks = count(pace.late_ticks, is_absent || pace.is_slow);
            pace.silent_ticks = count(pace.silent_ticks, is_absent);
            pace.ticks_since_call = count(pace.ticks_since_call, true);
        }
        (self.due, self.idle_ticks) = (self.sent, count(self.idle_ticks, true));
        if self.stores.iter().all(|it| it.late_ticks == 0) {
            return;
        }
        for spare in links.those(|it| !it.is_home).iter() {
            let is_due = !links.member(spare).is_holder
                || self.pace(spare).ticks_since_call >= RENEWAL_TICKS;
            if is_due && self.is_needed(spare, bytes <= SMALL_VOLUME, links) {
                self.call(spare, links);
            }
        }
    }

    fn is_needed(&self, spare: u8, is_small: bool, links: &GroupLinks) -> bool {
        let zone = links.member(spare).zone;
        let home = links.those(|it| it.zone == zone && it.is_home).iter().next();
        let home = home.expect("each zone has a home");
        let silence_of = |zone| {
            links.those(|it| it.zone == zone).iter().map(|it| self.pace(it).silent_ticks).min()
        };
        let zone_silence = (0..3).filter_map(silence_of).max().unwrap_or(0);
        let is_long = |ticks: u8| usize::from(ticks) >= STAND_IN_TICKS.get();
        if is_long(self.pace(home).silent_ticks) || is_long(zone_silence) {
            return true;
        }
        let holders = links.linked_holders();
        let keeps_up = |&store: &u8| self.pace(store).late_ticks == 0 && !self.pace(store).was_late;
        let prompt: StoreSet = holders.iter().filter(keeps_up).collect();
        let has_two_zones = links.span_two_zones(prompt);
        // If only one zone keeps up and the home says nothing, the owner's own link may be what is full.
        let is_at_fault = has_two_zones
            || !prompt.is_empty() && (self.pace(home).is_slow || !holders.contains(home));
        let late_ticks = self.pace(home).late_ticks;
        let is_late = if is_small { late_ticks >= LATE_TICKS } else { is_long(late_ticks) };
        let lacks_a_zone = is_small && has_two_zones && zone_silence >= LOST_ZONE_TICKS;
        (is_late && is_at_fault || lacks_a_zone)
            && self.idle_ticks < IDLE_TICKS
            && self.is_willing(spare, links)
    }
}
