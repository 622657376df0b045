//! The identities of one lineage, its holders' records, and the steps that lead on from them.

use crate::record::{Covers, Record};
use std::ops::Index;

pub type Id = u8;
type Holder = usize;
/// One bit for each holder.
type Holders = u8;

#[derive(Debug, Clone, Copy)]
pub struct Bounds {
    pub holders: usize,
    pub threshold: u32,
    pub first_record: Record,
    pub foundings: u8,
    pub plans: u8,
    pub waivers: usize,
    pub losses: u8,
    pub enrolments: u8,
}

impl Bounds {
    fn quorum(self) -> u32 {
        self.threshold.max(self.holders as u32 / 2 + 1)
    }
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Flaw {
    /// A holder with no record starts one by signing a founding charter.
    FoundingStartsRecord,
    /// A holder's record names the last founding charter that it signed as confirmed.
    FoundingCountsAsConfirmed,
    /// A record that was started from one founding of a lineage counts for another.
    FoundingsShareLine,
    /// A waived identity is a source like any other.
    WaiverContinuesLine,
    /// A holder with no record starts one by signing a waived plan.
    WaiverStartsRecord,
    /// A waiver's signers stop vouching once a quorum has enrolled again.
    MajorityRenews,
    /// A holder that enrols again can still confirm its last plan.
    EnrolmentKeepsPlan,
    EnrolsFromSavedAnswer,
    EnrolsFromInactive,
    /// What a waiver's signers vouch for is untrue.
    NobodyVouches,
    ThresholdIsQuorum,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub struct Identity {
    /// None for a founding.
    pub source: Option<Id>,
    pub generation: u8,
    pub is_waived: bool,
    stage: Stage,
    /// Those who have signed towards the next stage.
    signers: Holders,
    /// Those who have confirmed it.
    confirmers: Holders,
    /// If it is waived and confirmed, the holders who have yet to enrol again.
    unrenewed: Holders,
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
        is_waived: bool,
        by: Holder,
    },
    Sign(Holder, Id),
    Confirm(Holder, Id),
    LoseRecord(Holder),
    Enrol(Holder, Id),
}

#[derive(Debug, Clone, PartialEq, Eq, Hash)]
pub struct World {
    identities: Vec<Identity>,
    records: Vec<Record>,
    losses: u8,
    enrolments: u8,
}

impl Index<Id> for World {
    type Output = Identity;

    fn index(&self, id: Id) -> &Identity {
        &self.identities[usize::from(id)]
    }
}

impl Identity {
    fn new(source: Option<Id>, generation: u8, is_waived: bool) -> Self {
        let stage = if source.is_some() { Stage::Drafted } else { Stage::Confirmed };
        Self { source, generation, is_waived, stage, signers: 0, confirmers: 0, unrenewed: 0 }
    }
}

impl World {
    pub fn new(bounds: Bounds) -> Self {
        Self {
            identities: vec![Identity::new(None, 0, false); bounds.foundings.into()],
            records: vec![bounds.first_record; bounds.holders],
            losses: 0,
            enrolments: 0,
        }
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

    fn founding(&self, id: Id) -> Id {
        self.ancestry(id).last().unwrap_or(id)
    }

    /// The latest waived identity or founding in the ancestry of `id`.
    pub fn line(&self, id: Id, flaw: Option<Flaw>) -> Id {
        let waived = self.ancestry(id).find(|&it| self[it].is_waived);
        let founding = if flaw == Some(Flaw::FoundingsShareLine) { 0 } else { self.founding(id) };
        waived.filter(|_| flaw != Some(Flaw::WaiverContinuesLine)).unwrap_or(founding)
    }

    /// No program follows from one founding to another, so those are two cells.
    fn are_rivals(&self, a: Id, b: Id) -> bool {
        self.founding(a) == self.founding(b) && !self.descends(a, b) && !self.descends(b, a)
    }

    fn confirmed_rivals(&self, id: Id) -> impl Iterator<Item = Id> {
        self.reached(Stage::Confirmed).filter(move |&other| self.are_rivals(id, other))
    }

    pub fn has_forked(&self) -> bool {
        self.reached(Stage::Confirmed).any(|id| self.confirmed_rivals(id).next().is_some())
    }

    pub fn confirmed_successors(&self) -> usize {
        self.reached(Stage::Confirmed).filter(|&id| self[id].source.is_some()).count()
    }

    /// Only the first founding is meant to last, so this is asked while nobody has used another.
    pub fn can_reopen(&self, bounds: Bounds, flaw: Option<Flaw>) -> bool {
        if self.ids().any(|id| self[id].source.is_some() && self.founding(id) != 0) {
            return true;
        }
        let ours = self.reached(Stage::Confirmed).filter(|&id| self.founding(id) == 0);
        let latest = ours.max_by_key(|&id| self[id].generation).unwrap_or(0);
        // A holder that has confirmed a waived plan must enrol again, whatever became of the plan.
        let has_record = |record: &Record| {
            let is_waived = |id: Id| self[self.line(id, flaw)].is_waived;
            let confirmed = record.confirmed.filter(|&id| is_waived(id));
            record.covers(self, latest, flaw)
                && confirmed.is_none_or(|id| record.covers(self, id, flaw))
        };
        let quorums =
            (0..1 << bounds.holders).filter(|it: &Holders| it.count_ones() == bounds.quorum());
        quorums.into_iter().all(|quorum| {
            let records = || {
                let holders = (0..bounds.holders).filter(move |holder| quorum >> holder & 1 == 1);
                holders.map(|holder| &self.records[holder])
            };
            let accepts = |source: Id| {
                records().all(|it| it.covers(self, source, flaw) && it.accepts_source(self, source))
            };
            !records().all(has_record)
                || self.reached(Stage::Open).any(|id| self.descends(id, latest) && accepts(id))
        })
    }

    pub fn steps(&self, bounds: Bounds, steps: &mut Vec<Step>) {
        let may_draft = self.ids().end < bounds.foundings + bounds.plans;
        let may_waive = self.ids().filter(|&id| self[id].is_waived).count() < bounds.waivers;
        for holder in 0..bounds.holders {
            for id in self.ids() {
                steps.push(Step::Sign(holder, id));
            }
            for source in self.reached(Stage::Open) {
                steps.push(Step::Confirm(holder, source));
                steps.extend(
                    (self.enrolments < bounds.enrolments).then_some(Step::Enrol(holder, source)),
                );
                for generation in (self[source].generation + 1..=bounds.plans).filter(|_| may_draft)
                {
                    let draft =
                        |is_waived| Step::Draft { source, generation, is_waived, by: holder };
                    steps.push(draft(false));
                    steps.extend(may_waive.then_some(draft(true)));
                }
            }
            steps.extend((self.losses < bounds.losses).then_some(Step::LoseRecord(holder)));
        }
    }

    /// None if a rule, or something that a waiver's signers vouch for, forbids the step.
    pub fn after(&self, step: Step, bounds: Bounds, flaw: Option<Flaw>) -> Option<Self> {
        let mut next = self.clone();
        match step {
            Step::Draft { source, generation, is_waived, by } => {
                next.identities.push(Identity::new(Some(source), generation, is_waived));
                next.sign(by, self.ids().end, bounds, flaw)?;
            }
            Step::Sign(holder, id) => next.sign(holder, id, bounds, flaw)?,
            Step::Confirm(holder, id) => next.confirm(holder, id, bounds, flaw)?,
            Step::LoseRecord(holder) => {
                next.losses += 1;
                next.records[holder] = Record::MISSING;
            }
            Step::Enrol(holder, id) => next.enrol(holder, id, bounds, flaw)?,
        }
        Some(next)
    }

    fn signatures_needed(&self, id: Id, bounds: Bounds, flaw: Option<Flaw>) -> u32 {
        let takes_threshold = self[id].is_waived || flaw == Some(Flaw::ThresholdIsQuorum);
        if takes_threshold { bounds.threshold } else { bounds.quorum() }
    }

    fn sign(&mut self, holder: Holder, id: Id, bounds: Bounds, flaw: Option<Flaw>) -> Option<()> {
        let mut record = self.records[holder];
        if self[id].source.is_none() {
            self.records[holder] = match flaw? {
                Flaw::FoundingStartsRecord if record == Record::MISSING => {
                    Record::enrolled(self, id, flaw)
                }
                Flaw::FoundingCountsAsConfirmed if record == Record::EMPTY => {
                    Record { confirmed: Some(id), ..record }
                }
                _ => return None,
            };
            return Some(());
        }
        record = record.sign_plan(self, id, flaw)?;
        if flaw == Some(Flaw::WaiverStartsRecord) && record.covers == Covers::Nothing {
            record.covers = Covers::Line(self.line(self[id].source?, flaw));
        }
        self.records[holder] = record;
        let needed = self.signatures_needed(id, bounds, flaw);
        let plan = &mut self.identities[usize::from(id)];
        if plan.stage == Stage::Drafted {
            plan.signers |= 1 << holder;
            if plan.signers.count_ones() >= needed {
                (plan.stage, plan.signers) = (Stage::Open, 0);
            }
        }
        Some(())
    }

    fn confirm(
        &mut self,
        holder: Holder,
        id: Id,
        bounds: Bounds,
        flaw: Option<Flaw>,
    ) -> Option<()> {
        self.records[holder] = self.records[holder].confirm(id)?;
        let needed = self.signatures_needed(id, bounds, flaw);
        let plan = &mut self.identities[usize::from(id)];
        if plan.stage == Stage::Confirmed {
            return Some(());
        }
        plan.confirmers |= 1 << holder;
        if plan.confirmers.count_ones() < needed {
            return Some(());
        }
        (plan.stage, plan.confirmers) = (Stage::Confirmed, 0);
        plan.unrenewed = if plan.is_waived { (1 << bounds.holders) - 1 } else { 0 };
        let is_vouched = |it: Id| self[it].unrenewed != 0 && flaw != Some(Flaw::NobodyVouches);
        let breaks_word = self.confirmed_rivals(id).any(|it| is_vouched(id) || is_vouched(it));
        (!breaks_word).then_some(())
    }

    fn enrol(&mut self, holder: Holder, id: Id, bounds: Bounds, flaw: Option<Flaw>) -> Option<()> {
        let runs = self.ids().all(|other| self[other].source != Some(id));
        let is_active = self[id].stage == Stage::Confirmed;
        if !(runs || flaw == Some(Flaw::EnrolsFromSavedAnswer))
            || !(is_active || flaw == Some(Flaw::EnrolsFromInactive))
        {
            return None;
        }
        let kept =
            self.records[holder].last_plan.filter(|_| flaw == Some(Flaw::EnrolmentKeepsPlan));
        self.records[holder] = Record { last_plan: kept, ..Record::enrolled(self, id, flaw) };
        self.enrolments += 1;
        for waived in self.ancestry(id).collect::<Vec<_>>() {
            let unrenewed = &mut self.identities[usize::from(waived)].unrenewed;
            *unrenewed &= !(1 << holder);
            let renewed = bounds.holders as u32 - unrenewed.count_ones();
            if flaw == Some(Flaw::MajorityRenews) && renewed >= bounds.quorum() {
                *unrenewed = 0;
            }
        }
        Some(())
    }
}
