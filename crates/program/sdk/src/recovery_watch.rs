//! Finds out that the cell an instance talks to has been replaced by a recovery.
//!
//! The old identity can say nothing, so the instance asks any node for its activation. It asks when
//! a relay names a later generation, and when the mesh has been silent for a while. An idle
//! instance of a healthy cell sends nothing, and so may not know that its volume has moved. It looks
//! when a relay tells of another cell's recovery, or that its own has been drained and may soon stop.
//! Anyone may have written a hint, so hints bring only a few requests, however often they change.

use crate::instance::DeadEnd;
use std::collections::BTreeMap;
use tallyguard_protocol::activation;
use tallyguard_protocol::cell::{CellCertificate, CellRef};
use tallyguard_protocol::envelope::RoutingHint;
use tallyguard_protocol::handshake::Initiator;
use tallyguard_protocol::ids::Route;
use tallyguard_protocol::token::Identity;

/// Ticks between queries while a relay names a later generation.
const HINTED_TICKS: u32 = 5;
/// Ticks without a reply before a query, for links that deliver no routing hints.
const SILENT_TICKS: u32 = 20;
/// More cells than any mesh has.
const MAX_CELLS: usize = 256;
/// Ticks after a look before the next. They double while news keeps coming.
const FIRST_REST: u32 = 30;
const LONGEST_REST: u32 = 600;

/// Says when to look for a move, by the generations that a relay names for other cells.
#[derive(Default)]
pub(crate) struct HintedGenerations {
    /// The last for each recovered cell.
    named: BTreeMap<Route, u16>,
    has_news: bool,
    /// Up to two of the cells that the relay has offered.
    offered: [Option<Route>; 2],
    rest: u32,
    rest_left: u32,
}

impl HintedGenerations {
    /// Whether `hint` tells of a recovery for the first time.
    pub fn is_news(&mut self, route: Route, hint: RoutingHint) -> bool {
        if self.named.len() > MAX_CELLS {
            self.named.clear();
        }
        let generation = hint.generation();
        generation > 0 && self.named.insert(route, generation) != Some(generation)
    }

    pub fn note_offer(&mut self, route: Route) {
        if self.offered[0] != Some(route) {
            self.offered = [Some(route), self.offered[0]];
        }
    }

    /// An instance follows a redirect for good, even to a cell that its relay lacks.
    pub fn has_a_way_out_of(&self, own: Route) -> bool {
        self.offered.iter().flatten().any(|&route| route != own)
    }

    pub fn look_soon(&mut self) {
        self.has_news = true;
    }

    /// Whether to look now.
    pub fn take_look(&mut self) -> bool {
        if self.rest_left > 0 {
            return false;
        }
        let has_news = std::mem::take(&mut self.has_news);
        self.rest = if has_news { (2 * self.rest).clamp(FIRST_REST, LONGEST_REST) } else { 0 };
        self.rest_left = self.rest;
        has_news
    }

    pub fn wants_tick(&self) -> bool {
        self.rest_left > 0
    }

    pub fn tick(&mut self) {
        self.rest_left = self.rest_left.saturating_sub(1);
    }
}

pub(crate) enum CellsFate {
    /// The operator has activated a successor.
    Recovered,
    Doubtful(DeadEnd),
}

pub(crate) struct RecoveryWatch {
    cell: CellRef,
    generation: u16,
    /// The last hint named a later generation. Anyone may have written it.
    is_hinted: bool,
    /// The last hint said so.
    pub is_drained: bool,
    /// By the last hint, the relay has a node of this cell that answers queries.
    is_offered: bool,
    ticks_since_news: u32,
    /// Ticks until another query may be sent.
    rest_left: u32,
}

impl RecoveryWatch {
    pub fn new(certificate: &CellCertificate) -> Self {
        let (cell, generation) = (certificate.reference(), certificate.generation);
        Self {
            cell,
            generation,
            is_hinted: false,
            is_drained: false,
            is_offered: false,
            ticks_since_news: 0,
            rest_left: 0,
        }
    }

    /// Once this identity is replaced, whether the one that has answered a hello to `asked` may not take its place.
    pub fn rules_out(&self, asked: CellRef, handshake: &Initiator, is_complete: bool) -> bool {
        let Some(found) = handshake.certificate().filter(|_| asked.route == self.cell.route) else {
            return false;
        };
        // A move back names the successor itself, which then shows no activation.
        let is_named_successor = found.id() == asked.id && found.generation > self.generation;
        found.reference() == self.cell
            || is_complete && !is_named_successor && !handshake.succeeds(self.cell.id)
    }

    pub fn cell(&self) -> CellRef {
        self.cell
    }

    /// Takes a hint for [`Self::cell`].
    pub fn take_hint(&mut self, hint: RoutingHint) {
        let is_later = hint.generation() > self.generation;
        if is_later && !self.is_hinted {
            self.ticks_since_news = HINTED_TICKS;
        }
        (self.is_hinted, self.is_drained) = (is_later, hint.is_drained());
        self.is_offered = hint.answers_hellos;
    }

    pub fn heard_reply(&mut self) {
        if !self.is_hinted {
            self.ticks_since_news = 0;
        }
    }

    pub fn wants_tick(&self) -> bool {
        self.is_hinted || self.rest_left > 0
    }

    /// Silence says something only while the instance `is_waiting`.
    pub fn tick(&mut self, is_waiting: bool) {
        self.ticks_since_news += u32::from(is_waiting || self.is_hinted);
        self.rest_left = self.rest_left.saturating_sub(1);
    }

    /// Where to send a query now, if one is due.
    pub fn take_query(&mut self) -> Option<Route> {
        let interval = if self.is_hinted { HINTED_TICKS } else { SILENT_TICKS };
        (self.ticks_since_news >= interval && self.rest_left == 0).then(|| {
            (self.ticks_since_news, self.rest_left) = (0, HINTED_TICKS);
            self.cell.route
        })
    }

    /// The next relay may have another config, and says nothing of a cell that it lacks.
    pub fn forget_the_offer(&mut self) {
        self.is_offered = false;
    }

    /// What the answer to a query says of [`Self::cell`].
    pub fn judge(&self, answer: &[u8], launch: Identity<'_>) -> Option<CellsFate> {
        let signed = activation::verify_answer(answer, &launch.manifest.origin.authority)?;
        let shown = signed.unverified();
        if !shown.predecessors.contains(&self.cell.id) {
            let is_another = shown.cell != self.cell.id && !self.is_offered;
            return is_another.then_some(CellsFate::Doubtful(DeadEnd::OtherCell));
        }
        // An older key may have been retired, and no boot would follow its word either.
        Some(match signed.signer_serial() >= launch.signer_serial {
            true => CellsFate::Recovered,
            false => CellsFate::Doubtful(DeadEnd::Successor),
        })
    }
}
