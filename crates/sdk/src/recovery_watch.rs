//! Finds out that the cell an instance talks to has been replaced by a recovery.
//!
//! The old identity can say nothing, so the instance asks any node for its activation. It asks when
//! a relay names a later generation, and when the mesh has been silent for a while. An idle
//! instance of a healthy cell sends nothing, and so may not know that its volume has moved. It looks
//! once whenever a relay tells of another cell's recovery.

use std::collections::BTreeMap;
use tallyguard_protocol::activation;
use tallyguard_protocol::authority::Authority;
use tallyguard_protocol::cell::{CellCertificate, CellRef};
use tallyguard_protocol::envelope::RoutingHint;
use tallyguard_protocol::ids::Route;

/// Ticks between queries while a relay names a later generation.
const HINTED_TICKS: u32 = 5;
/// Ticks without a reply before a query, for links that deliver no routing hints.
const SILENT_TICKS: u32 = 20;
/// More cells than any mesh has. A host that invents further ones only hides recoveries from itself.
const MAX_CELLS: usize = 256;

/// The last generation that a relay has named for each recovered cell.
#[derive(Default)]
pub(crate) struct HintedGenerations(BTreeMap<Route, u16>);

impl HintedGenerations {
    /// Whether `hint` tells of a recovery for the first time.
    pub fn is_news(&mut self, route: Route, hint: RoutingHint) -> bool {
        let has_room = self.0.len() < MAX_CELLS || self.0.contains_key(&route);
        let generation = hint.generation();
        generation > 0 && has_room && self.0.insert(route, generation) != Some(generation)
    }
}

pub(crate) struct RecoveryWatch {
    cell: CellRef,
    generation: u16,
    /// The last hint named a later generation. Anyone may have written it.
    is_hinted: bool,
    ticks_since_news: u32,
}

impl RecoveryWatch {
    pub fn new(certificate: &CellCertificate) -> Self {
        let (cell, generation) = (certificate.reference(), certificate.generation);
        Self { cell, generation, is_hinted: false, ticks_since_news: 0 }
    }

    pub fn route(&self) -> Route {
        self.cell.route
    }

    /// Takes a hint for [`Self::route`].
    pub fn take_hint(&mut self, hint: RoutingHint) {
        let is_later = hint.generation() > self.generation;
        if is_later && !self.is_hinted {
            self.ticks_since_news = HINTED_TICKS;
        }
        self.is_hinted = is_later;
    }

    pub fn heard_reply(&mut self) {
        if !self.is_hinted {
            self.ticks_since_news = 0;
        }
    }

    pub fn wants_tick(&self) -> bool {
        self.is_hinted
    }

    pub fn tick(&mut self) {
        self.ticks_since_news += 1;
    }

    /// Where to send a query now, if one is due.
    pub fn take_query(&mut self) -> Option<Route> {
        let interval = if self.is_hinted { HINTED_TICKS } else { SILENT_TICKS };
        (self.ticks_since_news >= interval).then(|| {
            self.ticks_since_news = 0;
            self.cell.route
        })
    }

    /// Whether `answer` is the operator's word that a successor has been activated.
    pub fn shows_recovery(&self, answer: &[u8], authority: &Authority) -> bool {
        activation::verify_answer(answer, authority)
            .is_some_and(|signed| signed.unverified().predecessors.contains(&self.cell.id))
    }
}
