//! The hashes of offers and of a charter's body.
//!
//! Each covers the fields that release 0.1 had, laid out as they were, and then any newer ones. So
//! what that release signed still verifies, and its cells keep their identities.

use super::{CharterBody, LogSummary, Offer, Recovery};
use crate::ids::Hash;
use crate::signed::Statement;
use serde::Serialize;

impl Statement for Offer {
    const KIND: &'static str = "offer";

    fn hash(&self) -> Hash {
        let Self { nonce, cell_key, recovering, logs, later } = self;
        let summaries: Vec<_> = logs.iter().map(original_summary).collect();
        let original = (nonce, cell_key, recovering, summaries);
        let hash = Hash::of("tallyguard statement", &(Self::KIND, original));
        if later.is_empty() && logs.iter().all(|log| log.detail.is_none()) {
            return hash;
        }
        let details: Vec<_> = logs.iter().map(|log| &log.detail).collect();
        Hash::of("tallyguard offer with detail", &(hash, details, later))
    }
}

impl CharterBody {
    pub(crate) fn hash(&self) -> Hash {
        let Self { rules, founders, bootstrap_node, recovery, safeguards } = self;
        let original = (rules, founders, bootstrap_node, recovery.as_ref().map(original_plan));
        let hash = Hash::of("tallyguard charter terms", &original);
        let hash = match recovery.as_ref().and_then(|plan| plan.detail.as_ref()) {
            None => hash,
            Some(detail) => Hash::of("tallyguard charter terms with detail", &(hash, detail)),
        };
        match safeguards {
            None => hash,
            Some(it) => Hash::of("tallyguard charter terms with safeguards", &(hash, it)),
        }
    }
}

fn original_summary(log: &LogSummary) -> impl Serialize {
    let LogSummary {
        position,
        voter_sets,
        seats,
        generation,
        volumes,
        node_floor,
        signer_floor,
        detail: _,
    } = log;
    (position, voter_sets, seats, generation, volumes, node_floor, signer_floor)
}

fn original_plan(plan: &Recovery) -> impl Serialize {
    let Recovery { from, chosen, volumes, found, missing, copied, detail: _ } = plan;
    (from, chosen, volumes, found, missing, copied)
}
