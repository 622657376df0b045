//! What an owner tells its group of itself: that it has claimed, and that it lives.
//!
//! Beats go only to the stores whose word a standby may count. An owner that a standby may take for dead keeps its
//! place by pulses, as [the rule for takeovers](super::takeover_rule) says.

use super::links::{CopiesOutput, GroupLinks, StoreSet};
use super::pings::{LinkSilences, PingRounds};
use super::stand_ins::SpareCalls;
use crate::instance::StoresWord;
use tallyguard_copies::ToStore;
use tallyguard_protocol::planted::Bug;

/// Between the pulses of an owner that may be on trial. The shortest trial has room for one.
const DEFENCE_TICKS: u8 = 3;
/// An idle owner reads its head this often, and so learns of a revocation, a retirement or a move.
const READING_TICKS: u8 = 80;
/// The volume's word that the mesh is silent lapses at this tick. In a transaction it could not take that back.
const SILENCE_TICKS: u8 = 3;

pub(super) struct OwnerPresence {
    pub epoch: u64,
    /// For this many more ticks, the mesh counts as silent.
    silence_ticks: u8,
    /// One silence lapses only once, or transactions in a row would hide it for good.
    silence_has_lapsed: bool,
    pub stand_ins: SpareCalls,
    pub silences: LinkSilences,
    pub rounds: PingRounds,
    /// A standby watches each, or it would not have missed the owner.
    watched: StoreSet,
    /// Both count from the last ack too.
    ticks_since_defence: u8,
    ticks_since_reading: u8,
}

impl OwnerPresence {
    pub fn new(epoch: u64, links: &GroupLinks) -> Self {
        Self {
            epoch,
            silence_ticks: 0,
            silence_has_lapsed: false,
            stand_ins: SpareCalls::new(),
            silences: LinkSilences::default(),
            rounds: PingRounds::new(links),
            watched: StoreSet::default(),
            ticks_since_defence: 0,
            ticks_since_reading: 0,
        }
    }

    pub fn note_ack(&mut self) {
        (self.ticks_since_defence, self.ticks_since_reading) = (0, 0);
    }

    pub fn note_silence(&mut self, is_silent: bool, links: &mut GroupLinks) {
        self.silence_has_lapsed &= is_silent;
        let ticks = if is_silent { SILENCE_TICKS } else { 0 };
        if (std::mem::replace(&mut self.silence_ticks, ticks) > 0) != is_silent {
            self.beat(links);
        }
    }

    pub fn note_miss(&mut self, store: u8, links: &mut GroupLinks) {
        let was_beaten = self.listeners(links).contains(store);
        self.watched.set(store, !Bug::WatchedSpareGetsNoBeats.is_planted());
        if was_beaten {
            links.outputs.push_back(CopiesOutput::Word(StoresWord::AskTheMesh));
        } else {
            self.beat(links);
        }
    }

    fn listeners(&self, links: &GroupLinks) -> StoreSet {
        links.all().without(links.those(|it| !it.is_holder).without(self.watched))
    }

    /// Stores in two zones that do not answer it may be a standby's grounds. Any spare may stand in unknown to it.
    /// A pulse asks nothing of a store, so holders in two zones must have shown that it could write.
    pub fn defend(&mut self, links: &mut GroupLinks) {
        let silent = self.rounds.silent(links);
        if self.ticks_since_defence >= DEFENCE_TICKS
            && links.span_two_zones(self.rounds.in_doubt(links))
            && (links.span_two_zones(links.linked_holders().without(silent))
                || Bug::PulsesBesideDeafStores.is_planted())
            && self.is_fit(links)
            && !Bug::OwnerNeverDefends.is_planted()
        {
            self.ticks_since_defence = 0;
            links.outputs.push_back(CopiesOutput::Word(StoresWord::ShowLife));
        }
    }

    pub fn tick(&mut self, links: &mut GroupLinks) {
        if self.silence_ticks > 0 && !self.silence_has_lapsed {
            self.silence_ticks -= 1;
            self.silence_has_lapsed = self.silence_ticks == 0;
        }
        self.beat(links);
        self.rounds.tick(links);
        self.ticks_since_defence = self.ticks_since_defence.saturating_add(1);
        self.defend(links);
        self.ticks_since_reading = (self.ticks_since_reading + 1) % READING_TICKS;
        if self.ticks_since_reading == 0 {
            links.outputs.push_back(CopiesOutput::Word(StoresWord::AskTheMesh));
        }
    }

    /// An owner that cannot write sends no beat, or it would keep out a standby that can.
    pub fn is_fit(&self, links: &GroupLinks) -> bool {
        Self::reaches_stores(links)
            && (self.silence_ticks == 0 || Bug::BeatsWithoutTheMesh.is_planted())
    }

    fn reaches_stores(links: &GroupLinks) -> bool {
        links.span_two_zones(links.linked_holders()) || Bug::BeatsWithoutTwoZones.is_planted()
    }

    pub fn beat(&self, links: &mut GroupLinks) {
        if Self::reaches_stores(links) {
            let beat = ToStore::Beat { acked: links.acked };
            let word = if self.is_fit(links) { &beat } else { &ToStore::Waiting };
            links.tell(self.listeners(links), word);
        }
    }
}
