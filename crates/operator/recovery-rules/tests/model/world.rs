//! The identities of one lineage, its holders' records, and the steps that lead on from them.

use crate::documents::{Draft, Kind, PaperId};
use crate::rules::{Act, RecordsId, Rules};
use crate::{Bounds, Flaw};
use std::ops::{Index, IndexMut};
use tallyguard_recovery_rules::HolderRecords;

/// An identity's place in the order of drafting.
type Id = u8;
type Holder = usize;
/// One bit for each holder.
type Holders = u8;

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub struct Identity {
    shown: PaperId,
    /// None for a founding.
    source: Option<Id>,
    generation: u8,
    kind: Kind,
    stage: Stage,
    /// Those who have signed towards the next stage.
    signers: Holders,
    /// If it is waived and confirmed, the holders who have yet to renew their records.
    unrenewed: Holders,
    /// If it is a founding, the holders who have given their word for it.
    vouchers: Holders,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Stage {
    Drafted,
    Open,
    Confirmed,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Step {
    /// A plan is drafted, which stops its source for good, and gets its first signature.
    Draft {
        source: Id,
        generation: u8,
        kind: Kind,
        by: Holder,
    },
    Sign(Holder, Id),
    Confirm(Holder, Id),
    StartRecord(Holder, Id),
    Vouch(Holder, Id),
    LoseRecord(Holder),
}

#[derive(Debug, Clone, PartialEq, Eq, Hash)]
pub struct World {
    identities: Vec<Identity>,
    records: Vec<RecordsId>,
    /// A holder has signed, or started its record from, another founding than the one that all signed last.
    has_gone_back: bool,
    losses: u8,
    record_starts: u8,
}

impl Index<Id> for World {
    type Output = Identity;

    fn index(&self, id: Id) -> &Identity {
        &self.identities[usize::from(id)]
    }
}

impl IndexMut<Id> for World {
    fn index_mut(&mut self, id: Id) -> &mut Identity {
        &mut self.identities[usize::from(id)]
    }
}

/// Those of a new key whose last signature was on the founding that is meant to last.
fn first_records(rules: &mut Rules) -> RecordsId {
    let founding = Draft { source: None, generation: 0, kind: Kind::Ordinary, serial: 0 };
    let (new, founding) = (rules.id(HolderRecords::for_new_key()), rules.documents.id(founding));
    rules.after(new, Act::Sign, founding).expect("a new key signs a founding")
}

impl World {
    pub fn new(rules: &mut Rules) -> Self {
        let first = match rules.bounds.keys_are_new {
            true => first_records(rules),
            false => rules.id(HolderRecords::default()),
        };
        let records = vec![first; rules.bounds.holders];
        let mut world = Self {
            identities: Vec::new(),
            records,
            has_gone_back: false,
            losses: 0,
            record_starts: 0,
        };
        (0..rules.bounds.foundings).for_each(|_| _ = world.draft(None, 0, Kind::Ordinary, rules));
        if rules.bounds.has_unrecorded_plans {
            for (generation, stage) in [(1, Stage::Confirmed), (2, Stage::Open)] {
                let plan = world.draft(Some(0), generation, Kind::Unrecorded, rules);
                world[plan].stage = stage;
            }
        }
        world
    }

    fn draft(&mut self, source: Option<Id>, generation: u8, kind: Kind, rules: &mut Rules) -> Id {
        let (serial, source_paper) = (self.ids().end, source.map(|id| self[id].shown));
        let shown = rules.documents.id(Draft { source: source_paper, generation, kind, serial });
        let stage = if source.is_some() { Stage::Drafted } else { Stage::Confirmed };
        let (signers, unrenewed, vouchers) = (0, 0, 0);
        self.identities.push(Identity {
            shown,
            source,
            generation,
            kind,
            stage,
            signers,
            unrenewed,
            vouchers,
        });
        serial
    }

    fn ids(&self) -> std::ops::Range<Id> {
        0..self.identities.len() as Id
    }

    fn reached(&self, stage: Stage) -> impl Iterator<Item = Id> {
        self.ids().filter(move |&id| self[id].stage >= stage)
    }

    /// `id`, its source, and so on to its founding.
    fn ancestry(&self, id: Id) -> impl Iterator<Item = Id> {
        std::iter::successors(Some(id), |&id| self[id].source)
    }

    fn descends(&self, id: Id, from: Id) -> bool {
        self.ancestry(id).any(|it| it == from)
    }

    /// No program follows from one founding to another, so those are two cells.
    fn confirmed_rivals(&self, id: Id) -> impl Iterator<Item = Id> {
        self.reached(Stage::Confirmed).filter(move |&other| {
            self.ancestry(id).last() == self.ancestry(other).last()
                && !self.descends(id, other)
                && !self.descends(other, id)
        })
    }

    pub fn has_forked(&self) -> bool {
        self.reached(Stage::Confirmed).any(|id| self.confirmed_rivals(id).next().is_some())
    }

    /// How many foundings may have volumes, by the holders' word or through a confirmed successor.
    pub fn foundings_in_use(&self, rules: &Rules) -> usize {
        let authority = &rules.documents[self[0].shown].serving.body.rules.authority;
        let needed = match rules.has(Flaw::ThresholdIsQuorum) {
            true => authority.threshold.into(),
            false => authority.quorum(),
        };
        let has_successor =
            |id| self.reached(Stage::Confirmed).any(|it| it != id && self.descends(it, id));
        let is_in_use =
            |&id: &Id| self[id].vouchers.count_ones() as usize >= needed || has_successor(id);
        (0..rules.bounds.foundings).filter(is_in_use).count()
    }

    pub fn has_revived_a_founding(&self) -> bool {
        let is_revived = |id: Id| self[id].source.is_some() && !self.descends(id, 0);
        !self.has_gone_back && self.reached(Stage::Confirmed).any(is_revived)
    }

    pub fn confirmed_successors(&self) -> usize {
        self.reached(Stage::Confirmed).filter(|&id| self[id].source.is_some()).count()
    }

    /// Only founding 0 is meant to last, so this is asked while nobody has used another.
    pub fn can_reopen(&self, rules: &mut Rules) -> bool {
        if self.ids().any(|id| self[id].source.is_some() && !self.descends(id, 0)) {
            return true;
        }
        let ours = self.reached(Stage::Confirmed).filter(|&id| self.descends(id, 0));
        let latest = ours.max_by_key(|&id| self[id].generation).unwrap_or(0);
        let with_record = self.holders(|records| rules.has_record(records, self[latest].shown));
        let sources = self.reached(Stage::Open).filter(|&id| self.descends(id, latest));
        let willing_to_sign = |source: Id| {
            let (source, generation) =
                (Some(self[source].shown), rules.bounds.last_generation() + 1);
            let plan =
                rules.documents.id(Draft { source, generation, kind: Kind::Ordinary, serial: 0 });
            self.holders(|records| rules.after(records, Act::Sign, plan).is_some())
        };
        let willing: Vec<Holders> = sources.map(willing_to_sign).collect();
        (0..=with_record)
            .filter(|it| it & !with_record == 0 && it.count_ones() == rules.bounds.majority())
            .all(|quorum| willing.iter().any(|willing| quorum & !willing == 0))
    }

    fn holders(&self, mut test: impl FnMut(RecordsId) -> bool) -> Holders {
        (0..).zip(&self.records).map(|(holder, &it)| Holders::from(test(it)) << holder).sum()
    }

    pub fn steps(&self, bounds: Bounds, steps: &mut Vec<Step>) {
        let may_draft = self.ids().end < bounds.foundings + bounds.last_generation();
        let may_waive =
            self.ids().filter(|&id| self[id].kind == Kind::Waived).count() < bounds.waivers;
        for by in 0..bounds.holders {
            steps.extend(self.ids().map(|id| Step::Sign(by, id)));
            let foundings = (0..bounds.foundings).filter(|_| bounds.has_vouching);
            steps.extend(foundings.map(|id| Step::Vouch(by, id)));
            for source in self.reached(Stage::Open) {
                steps.push(Step::Confirm(by, source));
                if self.record_starts < bounds.record_starts {
                    steps.push(Step::StartRecord(by, source));
                }
                for generation in
                    (self[source].generation + 1..=bounds.last_generation()).filter(|_| may_draft)
                {
                    let draft = |kind| Step::Draft { source, generation, kind, by };
                    steps.push(draft(Kind::Ordinary));
                    steps.extend(may_waive.then_some(draft(Kind::Waived)));
                }
            }
            steps.extend((self.losses < bounds.losses).then_some(Step::LoseRecord(by)));
        }
    }

    /// None if a rule, or something that a waiver's signers vouch for, forbids the step.
    pub fn after(&self, step: Step, rules: &mut Rules) -> Option<Self> {
        let mut next = self.clone();
        match step {
            Step::Draft { source, generation, kind, by } => {
                let plan = next.draft(Some(source), generation, kind, rules);
                next.sign(by, plan, rules)?;
            }
            Step::Sign(holder, id) => next.sign(holder, id, rules)?,
            Step::Confirm(holder, id) => next.confirm(holder, id, rules)?,
            Step::StartRecord(holder, id) => next.start_record(holder, id, rules)?,
            Step::Vouch(holder, id) => {
                self.ids().all(|other| self[other].source != Some(id)).then_some(())?;
                next.act(holder, Act::Vouch, id, rules)?;
                next[id].vouchers |= 1 << holder;
            }
            Step::LoseRecord(holder) => {
                next.losses += 1;
                next.records[holder] = match rules.has(Flaw::RecordIsRestored) {
                    true => first_records(rules),
                    false => rules.id(HolderRecords::default()),
                };
            }
        }
        Some(next)
    }

    fn act(&mut self, holder: Holder, act: Act, id: Id, rules: &mut Rules) -> Option<()> {
        self.records[holder] = rules.after(self.records[holder], act, self[id].shown)?;
        self.has_gone_back |= id != 0 && self[id].source.is_none();
        Some(())
    }

    /// Returns whether the identity was at `stage`, and this signature is the last that it needed.
    fn count(&mut self, holder: Holder, id: Id, stage: Stage, rules: &Rules) -> bool {
        let needed = match rules.has(Flaw::ThresholdIsQuorum) {
            true => rules.bounds.threshold.into(),
            false => rules.documents[self[id].shown].serving.signatures_needed(),
        };
        if self[id].stage == stage {
            self[id].signers |= 1 << holder;
        }
        let is_last = self[id].signers.count_ones() as usize == needed;
        if is_last {
            self[id].signers = 0;
        }
        is_last
    }

    fn sign(&mut self, holder: Holder, id: Id, rules: &mut Rules) -> Option<()> {
        self.act(holder, Act::Sign, id, rules)?;
        if self.count(holder, id, Stage::Drafted, rules) {
            self[id].stage = Stage::Open;
        }
        Some(())
    }

    fn confirm(&mut self, holder: Holder, id: Id, rules: &mut Rules) -> Option<()> {
        self.act(holder, Act::Confirm, id, rules)?;
        if !self.count(holder, id, Stage::Open, rules) {
            return Some(());
        }
        self[id].stage = Stage::Confirmed;
        self[id].unrenewed = self.holders(|_| self[id].kind == Kind::Waived);
        let is_vouched = |it: Id| self[it].unrenewed != 0 && !rules.has(Flaw::NobodyVouches);
        let breaks_word = self.confirmed_rivals(id).any(|it| is_vouched(id) || is_vouched(it));
        (!breaks_word).then_some(())
    }

    fn start_record(&mut self, holder: Holder, id: Id, rules: &mut Rules) -> Option<()> {
        let runs = self.ids().all(|other| self[other].source != Some(id));
        (runs || rules.has(Flaw::StartsRecordFromSavedAnswer)).then_some(())?;
        (self[id].stage == Stage::Confirmed || rules.has(Flaw::StartsRecordFromInactive))
            .then_some(())?;
        self.act(holder, Act::StartRecord, id, rules)?;
        self.record_starts += 1;
        for ancestor in Vec::from_iter(self.ancestry(id)) {
            self[ancestor].unrenewed &= !(1 << holder);
            let renewed = rules.bounds.holders as u32 - self[ancestor].unrenewed.count_ones();
            if rules.has(Flaw::MajorityRenews) && renewed >= rules.bounds.majority() {
                self[ancestor].unrenewed = 0;
            }
        }
        Some(())
    }
}
