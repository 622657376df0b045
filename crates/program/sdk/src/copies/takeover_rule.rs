//! When a standby takes a volume over.
//!
//! No count of stores can tell a lost zone from a well owner behind a partition. Only the cell can, which both reach.
//! So a standby that is in doubt first holds a *trial*: it waits, and then claims only if the head is as it was before.
//! [An owner](super::presence) that may be on trial keeps the head's counter moving.
//!
//! A standby needs receipts from stores in two zones that both miss the owner. It then waits as follows.
//!
//! | If | It waits |
//! |---|---|
//! | The stores that may still serve the owner lie in two zones | 3 s |
//! | It has itself been out of touch with two zones' holders in the last 3 s | 3 s |
//! | A third store still hears the owner, whose other links may only be slow to resend | 1 s |
//! | None of these | Not at all |
//!
//! A head with no owner needs nobody's word. Whoever fenced it gets 3 s, and after a recovery its owner gets a timeout.

use super::links::{CopiesOutput, GroupLinks, StoreLinkId, StoreSet};
use super::search::HeadSearch;
use crate::disk::{ContestedHead, Incumbent};
use crate::instance::StoresWord;
use tallyguard_copies::{BEAT_INTERVAL, Shortfall, ToStore, Vacancy};
use tallyguard_protocol::planted::Bug;

/// An owner finds that a link is dead after 3 s of silence. Stores miss it after 1 s, so it has a second to show life.
const TRIAL_TICKS: u32 = 13;
/// TCP's next attempt comes within this, after a cut that was too short for the standby to notice.
const RESEND_TICKS: u32 = 5;
/// An answer to a roll call is late at this tick.
const LATE_TICKS: u32 = 2;
/// Between roll calls, for as long as only some stores miss the owner.
const ROLL_CALL_TICKS: u32 = 4;
/// A new standby has this long to hear its stores for the first time.
const START_TICKS: u32 = 3;
/// Receipts of this age are asked for again, since the stores keep that head's files for only ten seconds.
const STALE_TICKS: u32 = 24;
/// While a holder misses the owner or none hears it, spares that kept no copy are asked again this often.
const EMPTY_TICKS: u32 = 20;

#[derive(Default)]
pub(super) struct TakeoverRule {
    /// The latest that the standby has read from the mesh.
    epoch: u64,
    ticks: u32,
    /// A watched spare needs beats and readings of the head, so most are left out.
    watched: StoreSet,
    /// What each store last said on its present link.
    words: [Option<Vacancy>; 6],
    /// Each has said since that it keeps no copy, so its word is no reason to look again.
    empty: StoreSet,
    /// The epoch that two zones call vacant, as the instance knows.
    told: Option<u64>,
    /// For this long, some stores have missed the owner and that has led to nothing.
    undecided_ticks: u32,
    roll_call: Option<StoresRollCall>,
    /// For this many more ticks, the owner may only have suffered the standby's own fault.
    wary_ticks: u32,
    trial: Option<Trial>,
    is_ready_untold: bool,
}

/// Shows whether the standby's links work at the time when a store misses the owner. Idle links would not.
struct StoresRollCall {
    answered: StoreSet,
    /// Since the first answer. A standby that is only busy gets them all late, and together.
    ticks: Option<u32>,
}

struct Trial {
    challenge: ContestedHead,
    /// Since the standby could have claimed, and since it has had its receipts.
    ticks: u32,
    receipts_age: u32,
    is_over: bool,
}

impl TakeoverRule {
    pub fn stand_by(&mut self, epoch: u64, links: &mut GroupLinks) {
        self.is_ready_untold = true;
        self.watch(epoch, links);
    }

    /// None if the standby seeks no claim, or needs no grounds for it.
    pub fn challenge(&mut self, challenge: Option<ContestedHead>, links: &mut GroupLinks) {
        self.trial =
            challenge.map(|it| Trial { challenge: it, ticks: 0, receipts_age: 0, is_over: false });
        if let Some(ContestedHead { epoch, .. }) = challenge.filter(|it| it.epoch != self.epoch) {
            self.watch(epoch, links);
        }
    }

    /// An owner that was alive at the last head has a new trial at each.
    pub fn begin_search(&mut self) {
        if let Some(trial) = &mut self.trial {
            (trial.ticks, trial.receipts_age) = (0, 0);
            trial.is_over &= trial.challenge.incumbent != Incumbent::Owner;
        }
    }

    fn watch(&mut self, epoch: u64, links: &mut GroupLinks) {
        self.epoch = epoch;
        self.ask(self.watched, links);
        self.watch_the_holders(links);
    }

    /// Its own host's store is the first to tell of a cut between all hosts.
    pub fn watch_the_holders(&mut self, links: &mut GroupLinks) {
        self.add_watched(links.those(|it| it.is_holder || it.is_local), links);
    }

    fn add_watched(&mut self, stores: StoreSet, links: &mut GroupLinks) {
        let new = stores.without(self.watched);
        new.iter().for_each(|store| self.watched.set(store, true));
        self.ask(new, links);
    }

    fn ask(&self, stores: StoreSet, links: &mut GroupLinks) {
        links.tell(stores, &ToStore::Watch { volume: links.volume, epoch: self.epoch });
    }

    pub fn link_up(&self, link: StoreLinkId, links: &mut GroupLinks) {
        self.ask([link.store].into_iter().filter(|it| self.watched.contains(*it)).collect(), links);
    }

    pub fn link_down(&mut self, store: u8, links: &mut GroupLinks) {
        self.words[usize::from(store)] = None;
        self.note_any_lapse(links);
        self.tell_the_instance(links);
    }

    /// Any message shows that the link works.
    pub fn note_answer(&mut self, store: u8) {
        if let Some(roll_call) = &mut self.roll_call {
            roll_call.answered.set(store, true);
            roll_call.ticks.get_or_insert(0);
        }
    }

    pub fn hear(&mut self, store: u8, word: Vacancy, links: &mut GroupLinks) {
        let before = self.words[usize::from(store)].replace(word);
        self.empty.set(store, self.empty.contains(store) && before == Some(word));
        let is_first_miss = word.is_vacant && before != Some(word) && self.told.is_none();
        self.tell_the_instance(links);
        if is_first_miss && self.roll_call.as_ref().is_none_or(|it| it.is_answered(links)) {
            self.call_the_roll([store].into_iter().collect(), links);
        }
        if self.is_in_touch(links) && std::mem::take(&mut self.is_ready_untold) {
            links.outputs.push_back(CopiesOutput::StandsBy { epoch: self.epoch });
        }
    }

    fn call_the_roll(&mut self, answered: StoreSet, links: &mut GroupLinks) {
        self.roll_call = Some(StoresRollCall { answered, ticks: None });
        self.ask(self.watched, links);
    }

    fn those(&self, is_in: impl Fn(Vacancy) -> bool) -> StoreSet {
        (0..).zip(self.words).filter(|it| it.1.is_some_and(&is_in)).map(|it| it.0).collect()
    }

    fn missing(&self, epoch: u64) -> StoreSet {
        self.those(|word| word == Vacancy { epoch, is_vacant: true })
    }

    fn are_enough(missing: StoreSet, links: &GroupLinks) -> bool {
        links.span_two_zones(missing)
            || Bug::OneStoreCallsItVacant.is_planted() && !missing.is_empty()
    }

    fn is_in_touch(&self, links: &GroupLinks) -> bool {
        holders_span_two_zones(self.those(|_| true), links)
    }

    fn note_any_lapse(&mut self, links: &GroupLinks) {
        let is_late = |it: &StoresRollCall| it.ticks >= Some(LATE_TICKS) && !it.is_answered(links);
        if self.ticks >= START_TICKS && !self.is_in_touch(links)
            || self.roll_call.as_ref().is_some_and(is_late) && !Bug::NoStandbysRollCall.is_planted()
        {
            self.wary_ticks = TRIAL_TICKS;
        }
    }

    fn tell_the_instance(&mut self, links: &mut GroupLinks) {
        let epochs = self.words.iter().flatten().map(|word| word.epoch);
        let empty = both(self.empty, links.those(|it| !it.is_holder));
        let vacant = epochs.filter(|&it| Self::are_enough(self.missing(it).without(empty), links));
        let vacant = vacant.max();
        if std::mem::replace(&mut self.told, vacant) != vacant {
            let word = vacant.map_or(StoresWord::Occupied, |epoch| StoresWord::Vacant { epoch });
            links.outputs.push_back(CopiesOutput::Word(word));
        }
    }

    /// Returns whether the search is in vain, so that the standby should read the head again.
    pub fn tick(&mut self, search: Option<&HeadSearch>, links: &mut GroupLinks) -> bool {
        self.ticks = self.ticks.saturating_add(1);
        self.wary_ticks = self.wary_ticks.saturating_sub(1);
        let is_undecided = self.told.is_none() && !self.those(|word| word.is_vacant).is_empty();
        self.undecided_ticks =
            if is_undecided { self.undecided_ticks.saturating_add(1) } else { 0 };
        if let Some(roll_call) = &mut self.roll_call {
            roll_call.ticks = roll_call.ticks.map(|ticks| ticks.saturating_add(1));
        }
        self.note_any_lapse(links);
        self.roll_call.take_if(|it| it.ticks >= Some(ROLL_CALL_TICKS) && it.is_answered(links));
        if is_undecided && self.roll_call.is_none() {
            self.call_the_roll(StoreSet::default(), links);
        }
        // A spare of release 0.7 does not say that it stands in.
        if self.wary_ticks == TRIAL_TICKS || self.undecided_ticks > TRIAL_TICKS {
            self.add_watched(links.all(), links);
        }
        let is_missed = !self.those(|word| word.is_vacant).without(self.empty).is_empty();
        let is_heard = !both(self.those(|word| !word.is_vacant), links.linked_holders()).is_empty();
        if self.undecided_ticks >= EMPTY_TICKS
            && (is_missed || !is_heard)
            && !Bug::SpareStaysEmptyForEver.is_planted()
        {
            self.empty = StoreSet::default();
        }
        let empty = search.map(|it| it.lacking(Shortfall::Spare)).unwrap_or_default();
        empty.iter().for_each(|store| self.empty.set(store, true));
        self.tell_the_instance(links);
        search.is_some_and(|search| self.continue_the_trial(search, links))
    }

    fn continue_the_trial(&mut self, search: &HeadSearch, links: &GroupLinks) -> bool {
        let Some(trial) = self.trial.as_ref().filter(|it| !it.is_over) else { return false };
        let ContestedHead { epoch, incumbent } = trial.challenge;
        let (has_grounds, has_receipts) =
            (self.length_of_trial(trial.challenge, search, links).is_some(), search.may_end(links));
        let is_replaced = has_receipts && links.span_two_zones(self.those(|it| it.epoch > epoch));
        let trial = self.trial.as_mut().expect("it was just seen");
        trial.ticks = if has_grounds { trial.ticks.saturating_add(1) } else { 0 };
        trial.receipts_age = trial.receipts_age.saturating_add(has_receipts.into());
        is_replaced
            || incumbent == Incumbent::Owner
                && (self.told != Some(epoch) || trial.receipts_age > STALE_TICKS)
    }

    /// Whether the search may fetch the head's files and end, after which the standby claims.
    pub fn permits(&mut self, search: &HeadSearch, links: &mut GroupLinks) -> bool {
        let Some(trial) = self.trial.as_ref().filter(|it| !it.is_over) else { return true };
        let length = self.length_of_trial(trial.challenge, search, links);
        let is_over = length.is_some_and(|ticks| trial.ticks >= ticks);
        if is_over && trial.challenge.incumbent == Incumbent::Owner && trial.receipts_age > 1 {
            links.outputs.push_back(CopiesOutput::Word(StoresWord::TrialHasEnded));
        }
        self.trial.iter_mut().for_each(|trial| trial.is_over = is_over);
        self.add_watched(search.vouchers(), links);
        is_over
    }

    /// In ticks. None if the standby has no grounds to claim.
    fn length_of_trial(
        &self,
        ContestedHead { epoch, incumbent }: ContestedHead,
        search: &HeadSearch,
        links: &GroupLinks,
    ) -> Option<u32> {
        if !search.may_end(links) {
            return None;
        }
        match incumbent {
            Incumbent::Renewer { timeout } if !Bug::RenewalGetsNoTime.is_planted() => {
                return Some((timeout.div_duration_f64(BEAT_INTERVAL) as u32).saturating_add(1));
            }
            Incumbent::Renewer { .. } => return Some(0),
            Incumbent::Fencer => return Some(TRIAL_TICKS),
            Incumbent::Owner => {}
        }
        let (missing, vouchers) = (self.missing(epoch), search.vouchers());
        if !Self::are_enough(both(missing, vouchers), links) {
            return None;
        }
        let may_serve = links.all().without(missing).without(search.lacking(Shortfall::Spare));
        let hearing = both(may_serve, self.those(|word| !word.is_vacant));
        let unproved = hearing.without(vouchers).without(search.lacking(Shortfall::Passed));
        let answered = self.roll_call.as_ref().map(|it| it.answered).unwrap_or_default();
        Some(match () {
            _ if Bug::OneStoreCallsItVacant.is_planted() => 0,
            _ if links.span_two_zones(may_serve) && !Bug::SilenceIsProof.is_planted() => {
                TRIAL_TICKS
            }
            _ if self.wary_ticks > 0 && !Bug::StandbyForgetsItsLapse.is_planted() => TRIAL_TICKS,
            _ if Bug::OwnersOwnStoreIsIgnored.is_planted() => 0,
            _ if !hearing.without(unproved).is_empty() => RESEND_TICKS,
            // Its receipt may be next. One that cannot read the head gives none, and misses no owner.
            _ => u32::from(!both(unproved, answered).is_empty()),
        })
    }
}

impl StoresRollCall {
    fn is_answered(&self, links: &GroupLinks) -> bool {
        holders_span_two_zones(self.answered, links)
    }
}

fn holders_span_two_zones(stores: StoreSet, links: &GroupLinks) -> bool {
    links.span_two_zones(both(stores, links.linked_holders()))
}

fn both(one: StoreSet, other: StoreSet) -> StoreSet {
    one.without(one.without(other))
}
