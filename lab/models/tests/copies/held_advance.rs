//! A disk is lost while a hostile zone holds back an advance. Once a count has called the volume healed, that
//! zone can no longer destroy it.
//!
//! The hostile zone runs the owner, picks which stores hear each record, gives every receipt, passes every count,
//! dates every epoch as it likes, keeps nothing, and delivers advances however late. A second zone has a home and a
//! spare, and the third has a home. Positions are relative to the head, so runs have any length.

use Bug::*;
use tallyguard_models::{Model, NOBODY, Outcome, Step, breaks, search, step};

const LOST: &str = "no honest store has the head of a volume that was counted as healed";
const WINDOW: usize = 2;
const HOME: usize = 0;
const SPARE: usize = 1;
const THIRD: usize = 2;
const BEHIND: i8 = -1;

#[derive(Debug, Clone, Copy, PartialEq, Hash)]
enum Bug {
    /// As in release 0.7.
    OnlyTheHeadIsCounted,
    SparesAreNotAsked,
    /// As it would if a silent zone abstained.
    OneZoneDatesTheEpoch,
    /// A store dates an epoch by when it first saw it, and not by when it last saw an earlier one.
    FirstSightDatesTheEpoch,
    OneWriteEndsOldReceipts,
    CopyOfARunningStoreKeepsItsHistory,
    NoHistoryCountsAsKept,
}

#[derive(Clone, Copy, PartialEq, Hash, Default)]
struct HonestStore {
    /// How far past the head its records go.
    has: i8,
    /// Since the loss, it has read the head in this epoch, and in an earlier one.
    has_read: bool,
    has_read_earlier: bool,
}

#[derive(Clone, Copy, PartialEq, Hash, Default)]
struct HeldAdvance {
    bug: Option<Bug>,
    stores: [HonestStore; 3],
    sealed: u8,
    /// Which records past the head have an honest receipt.
    armed: [bool; WINDOW],
    /// A store's directory, as it was copied while the store ran.
    backup: Option<(usize, i8)>,
    /// The one store whose disk has been replaced, and whether its history shows that.
    loss: Option<(usize, bool)>,
    /// How far the head has moved since that store first read it.
    passed: u8,
    /// A count has read the head. It has whether the loss is harmless then, and whether the head has since moved.
    count: Option<(bool, bool)>,
    is_healed: bool,
}

impl HeldAdvance {
    fn has(&self, bug: Bug) -> bool {
        self.bug == Some(bug)
    }

    fn is_loss_harmless(&self) -> bool {
        let Some((lost, true)) = self.loss else { return true };
        // The hostile zone agrees, so one other zone is enough. So is the store's own zone.
        let witnesses = [HOME, SPARE, THIRD].into_iter().filter(|it| *it != lost);
        let dates_it = |it: usize| {
            let store = self.stores[it];
            store.has_read_earlier || store.has_read && self.has(FirstSightDatesTheEpoch)
        };
        self.stores[lost].has_read_earlier
            || usize::from(self.passed)
                >= if self.has(OneWriteEndsOldReceipts) { 1 } else { WINDOW }
            || witnesses.clone().any(dates_it)
            || self.has(OneZoneDatesTheEpoch)
            || self.has(OnlyTheHeadIsCounted)
            || self.has(SparesAreNotAsked) && lost == SPARE
    }

    fn claim(&mut self) {
        for store in &mut self.stores {
            store.has = store.has.min(0);
            store.has_read_earlier |= std::mem::take(&mut store.has_read);
        }
        self.backup = self.backup.map(|(store, has)| (store, has.min(0)));
        (self.sealed, self.armed) = Default::default();
    }

    fn land(&mut self, record: u8) {
        let after = |has: i8| (has - record as i8).max(BEHIND);
        self.stores.iter_mut().for_each(|it| it.has = after(it.has));
        self.backup = self.backup.map(|(store, has)| (store, after(has)));
        self.armed =
            std::array::from_fn(|at| self.armed.get(at + usize::from(record)) == Some(&true));
        self.sealed -= record;
        if self.loss.is_some_and(|it| self.stores[it.0].has_read) {
            self.passed = (self.passed + record).min(WINDOW as u8);
        }
        self.count = self.count.map(|it| (it.0, true));
    }

    fn hostile_zone_acts(&self, out: &mut Vec<(Step, Self)>) {
        if usize::from(self.sealed) < WINDOW {
            step(out, self, (NOBODY, "the owner seals a record", NOBODY), |it| it.sealed += 1);
        }
        step(out, self, (NOBODY, "a launch claims", NOBODY), Self::claim);
        for record in 1..=self.sealed {
            let at = usize::from(record - 1);
            for store in 0..3 {
                step(out, self, (store as u8, "gives a receipt for record", record), |it| {
                    (it.stores[store].has, it.armed[at]) =
                        (self.stores[store].has.max(record as i8), true);
                });
            }
            if self.armed[at] {
                step(out, self, (NOBODY, "an advance lands at record", record), |it| {
                    it.land(record)
                });
            }
        }
    }

    fn store_acts(&self, store: usize, out: &mut Vec<(Step, Self)>) {
        let (who, has) = (store as u8, self.stores[store].has);
        step(out, self, (who, "mends", NOBODY), |it| it.stores[store].has = has.max(0));
        if !self.is_loss_harmless() {
            step(out, self, (who, "reads the head", NOBODY), |it| it.stores[store].has_read = true);
        }
        if self.loss.is_some() {
            return;
        }
        step(out, self, (who, "is backed up", NOBODY), |it| it.backup = Some((store, has)));
        let mut replace = |how, has, shows| {
            step(out, self, (who, how, NOBODY), |it| {
                (it.stores[store].has, it.loss, it.backup) = (has, Some((store, shows)), None);
            });
        };
        replace("gets an empty disk", BEHIND, true);
        replace("is stopped, and has its directory carried over", has, false);
        if let Some((_, had)) = self.backup.filter(|it| it.0 == store) {
            replace("is restored", had, !self.has(CopyOfARunningStoreKeepsItsHistory));
            replace("is restored with no history", had, !self.has(NoHistoryCountsAsKept));
        }
    }

    /// Every store must answer. One that does not is named in a note, and the count then promises less.
    fn operator_counts(&self, out: &mut Vec<(Step, Self)>) {
        if self.loss.is_none() {
            return;
        }
        step(out, self, (NOBODY, "a count reads the head", NOBODY), |it| {
            it.count = Some((self.is_loss_harmless(), false));
        });
        if let Some((true, has_moved)) = self.count {
            let holds = |store: usize| has_moved || self.stores[store].has >= 0;
            if holds(THIRD) && (holds(HOME) || holds(SPARE)) {
                step(out, self, (NOBODY, "the count passes", NOBODY), |it| it.is_healed = true);
            }
        }
    }
}

impl Model for HeldAdvance {
    fn steps(&self, out: &mut Vec<(Step, Self)>) {
        self.hostile_zone_acts(out);
        (0..3).for_each(|store| self.store_acts(store, out));
        self.operator_counts(out);
        // How a loss became harmless no longer matters.
        for (_, next) in out.iter_mut().filter(|it| it.1.loss.is_some() && it.1.is_loss_harmless())
        {
            next.stores =
                next.stores.map(|it| HonestStore { has: it.has, ..HonestStore::default() });
            (next.loss, next.passed) = (Some((HOME, false)), 0);
        }
    }

    fn violation(&self) -> Option<&'static str> {
        (self.is_healed && self.stores.iter().all(|it| it.has == BEHIND)).then_some(LOST)
    }

    fn is_goal(&self) -> bool {
        self.is_healed
    }
}

fn run(bug: Option<Bug>) -> Outcome {
    let mut start = HeldAdvance { bug, ..HeldAdvance::default() };
    start.stores[SPARE].has = BEHIND;
    search(start, bug.is_none())
}

#[test]
fn a_volume_can_always_heal_and_no_loss_follows_a_count_that_says_so() {
    run(None).expect(None);
}

#[test]
fn each_rule_is_needed() {
    let bugs = [
        OnlyTheHeadIsCounted,
        SparesAreNotAsked,
        OneZoneDatesTheEpoch,
        FirstSightDatesTheEpoch,
        OneWriteEndsOldReceipts,
    ];
    bugs.into_iter().for_each(|bug| breaks(run(Some(bug)), LOST, "gets an empty disk"));
    breaks(run(Some(CopyOfARunningStoreKeepsItsHistory)), LOST, "is restored");
    breaks(run(Some(NoHistoryCountsAsKept)), LOST, "is restored with no history");
}
