//! The product's rules for a holder's records, run once for each distinct input.
//!
//! A flawed rule is played by editing the records, as they are stored, around the real one.

use crate::documents::{AllDocuments, PaperId};
use crate::{Bounds, Flaw};
use serde_json::{Value, json};
use std::collections::HashMap;
use tallyguard_recovery_rules::HolderRecords;

pub type RecordsId = u32;

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub enum Act {
    Sign,
    Confirm,
    StartRecord,
    /// Starts a record from a founding that waits for the holders' word.
    Vouch,
}

pub struct Rules {
    pub bounds: Bounds,
    pub flaw: Option<Flaw>,
    pub documents: AllDocuments,
    records: Vec<HolderRecords>,
    /// By the records' stored form.
    ids: HashMap<String, RecordsId>,
    outcomes: HashMap<(RecordsId, Act, PaperId), Option<RecordsId>>,
    usable: HashMap<(RecordsId, PaperId), bool>,
}

fn stored(records: &HolderRecords, field: &str) -> Value {
    let records = json!(records);
    let record = records["lineages"].as_object().unwrap().values().next();
    record.map_or(Value::Null, |record| record[field].clone())
}

fn edit(records: &mut HolderRecords, field: &str, value: Value) {
    let mut edited = json!(records);
    for record in edited["lineages"].as_object_mut().unwrap().values_mut() {
        record[field] = value.clone();
    }
    *records = serde_json::from_value(edited).unwrap();
}

impl Rules {
    pub fn new(bounds: Bounds, flaw: Option<Flaw>) -> Self {
        let documents = AllDocuments::new(bounds.holders, bounds.threshold);
        let (records, ids, outcomes, usable) = Default::default();
        Self { bounds, flaw, documents, records, ids, outcomes, usable }
    }

    pub fn has(&self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }

    pub fn id(&mut self, records: HolderRecords) -> RecordsId {
        *self.ids.entry(json!(records).to_string()).or_insert_with(|| {
            self.records.push(records);
            self.records.len() as RecordsId - 1
        })
    }

    /// The records afterwards, unless the holder refuses.
    pub fn after(&mut self, records: RecordsId, act: Act, shown: PaperId) -> Option<RecordsId> {
        let input = (records, act, shown);
        if !self.outcomes.contains_key(&input) {
            let outcome = self.run(self.records[records as usize].clone(), act, shown);
            let outcome = outcome.map(|records| self.id(records));
            self.outcomes.insert(input, outcome);
        }
        self.outcomes[&input]
    }

    fn run(&self, mut records: HolderRecords, act: Act, shown: PaperId) -> Option<HolderRecords> {
        let shown = &self.documents[shown];
        let (charter, source) = (&shown.proposal.charter, shown.proposal.succeeds.as_ref());
        let before = records.clone();
        let lacks_record = stored(&before, "covers").is_null();
        match (self.flaw, act, source) {
            (Some(Flaw::FoundingStartsRecord), Act::Sign, None) if lacks_record => {
                records = HolderRecords::for_new_key();
            }
            (Some(Flaw::LineIsUnchecked), Act::Sign, Some(source)) if !lacks_record => {
                edit(&mut records, "covers", json!(source.line()));
            }
            (Some(Flaw::SourceIsUnchecked), Act::Sign, _) => {
                edit(&mut records, "confirmed", Value::Null)
            }
            (Some(Flaw::SourceMustDescend), Act::Sign, Some(_)) => {
                let confirmed = before.get(charter.body.rules.lineage())?.confirmed.as_ref();
                confirmed
                    .is_none_or(|it| charter.predecessors().contains(&it.id()))
                    .then_some(())?;
            }
            (Some(Flaw::VouchesTwice), Act::Vouch, _) => records = HolderRecords::for_new_key(),
            (Some(Flaw::ConfirmsEarlierPlan), Act::Confirm, _) => {
                edit(&mut records, "last_plan", json!(charter.id()));
            }
            _ => {}
        }
        match act {
            Act::Sign => records.sign_proposal(&shown.proposal).ok()?,
            Act::Confirm => records.confirm(&shown.confirmation).ok()?,
            Act::StartRecord => records.start_record(&shown.serving).ok()?,
            Act::Vouch => {
                records.check_founding(charter).ok()?;
                records.start_record(&shown.serving).ok()?
            }
        }
        match (self.flaw, act, source) {
            (Some(Flaw::WaiverStartsRecord), Act::Sign, Some(source)) if lacks_record => {
                edit(&mut records, "covers", json!(source.line()));
            }
            (Some(Flaw::RenewalKeepsPlan), Act::StartRecord, _) => {
                edit(&mut records, "last_plan", stored(&before, "last_plan"));
            }
            _ => {}
        }
        Some(records)
    }

    /// Whether the holder counts towards a quorum that recovers `latest`. One that has confirmed a
    /// waived plan must renew its record first, whatever became of that plan.
    pub fn has_record(&mut self, records: RecordsId, latest: PaperId) -> bool {
        *self.usable.entry((records, latest)).or_insert_with(|| {
            let (records, latest) =
                (&self.records[records as usize], &self.documents[latest].serving);
            let record = records.get(latest.certificate().lineage);
            let confirmed = record.and_then(|it| it.confirmed.as_ref());
            records.cover(latest) && confirmed.is_none_or(|confirmed| records.cover(confirmed))
        })
    }
}
