//! Stores 0 and 3 are in zone 0, store 1 in zone 1, and store 2 in zone 2. The first owner writes
//! version 1, and then version 2, which replaces all earlier pieces by a segment and makes store 3
//! the home of zone 0. A successor may claim at any moment, with nothing synced first, and write version 3.
//!
//! Any piece may reach any store at any time, also from a fenced owner. That covers loss, resends,
//! mending and old disks. An advance may land however long after its receipts, and a store may act
//! on any record that the mesh has ever had. One zone at a time is hostile: it loses everything and
//! gives any receipt. Once that is healed, any zone may be next. The mesh and the hashes are assumed sound.

use super::Bug::{self, *};
use super::Hazard::{self, *};
use tallyguard_models::{Model, NOBODY, Step};

pub const LOST: &str = "no store has some piece that the head needs";
const NO_WHOLE_COPY: &str = "no one store has all that the head needs";

const ZONE: [u8; 4] = [0, 1, 2, 0];
// The pieces, in the order of their names. The segment is begun before record 1 is written.
const OLD: u8 = 1;
const SEGMENT: u8 = 2;
const RECORD: [u8; 4] = [OLD, 4, 8, 16];
const PIECES: [u8; 5] = [OLD, SEGMENT, RECORD[1], RECORD[2], RECORD[3]];

#[derive(Clone, Copy, PartialEq, Hash, Default)]
enum Fault {
    #[default]
    None,
    Hostile(u8),
    Mending(u8),
}

#[derive(Clone, Copy, PartialEq, Hash, Default)]
pub struct Copies {
    hazards: &'static [Hazard],
    bug: Option<Bug>,
    head: u8,
    /// The head that the successor claimed.
    base: Option<u8>,
    /// Every record so far, as bit `4 * claimed + head`.
    history: u8,
    /// Each store's synced pieces, as bits.
    disk: [u8; 4],
    /// Pieces that a store believes in and has not got. Only planted bugs make any.
    phantom: [u8; 4],
    /// The versions for which each store's receipt may still be used.
    receipts: [u8; 4],
    /// The record under which a store wants to leave, and how many homes' receipts it has.
    leaving: Option<(u8, u8)>,
    fault: Fault,
}

type Steps = Vec<(Step, Copies)>;

impl Copies {
    pub fn new(hazards: &'static [Hazard], bug: Option<Bug>) -> Self {
        Self { hazards, bug, history: 1, disk: [OLD, OLD, 0, 0], ..Self::default() }
    }

    fn has(&self, bug: Bug) -> bool {
        self.bug == Some(bug)
    }

    fn needs(&self, version: u8) -> u8 {
        match version {
            0 => OLD,
            1 => OLD | RECORD[1],
            2 => SEGMENT | RECORD[2],
            _ => self.needs(self.base.unwrap()) | RECORD[3],
        }
    }

    /// The homes that a version's file list names, and the store that is not one.
    fn homes(&self, version: u8) -> ([usize; 3], usize) {
        if self.needs(version) & SEGMENT == 0 { ([0, 1, 2], 3) } else { ([3, 1, 2], 0) }
    }

    /// The versions that the mesh would still accept.
    fn open(&self) -> std::ops::Range<u8> {
        let end = if self.hazards.contains(&Compaction) { 3 } else { 2 };
        if self.base.is_some() { (self.head + 1).max(3)..4 } else { self.head + 1..end }
    }

    fn record(&self) -> u8 {
        4 * u8::from(self.base.is_some()) + self.head
    }

    /// The pieces that a store may delete once it has read this record of the mesh.
    fn dead(&self, record: u8) -> u8 {
        let (claimed, head) = (record >= 4, record % 4);
        let below_epoch = if claimed { RECORD[3] - 1 } else { OLD };
        let below_mark = match head {
            _ if self.has(DeleteAllThatHeadDoesNotNeed) => !0,
            1 if !self.has(DeleteIgnoresTheMark) => SEGMENT - 1,
            _ => RECORD[head as usize] - 1,
        };
        (below_epoch | below_mark) & !self.needs(head)
    }

    /// The truth, which no store knows: the pieces that this head or a later one can need.
    fn relevant(&self) -> u8 {
        self.open().fold(self.needs(self.head), |all, it| all | self.needs(it))
    }

    fn is_hostile(&self, store: usize) -> bool {
        self.fault == Fault::Hostile(ZONE[store])
    }

    /// Pieces that can never matter again are left out of the state, and count as present here.
    fn is_whole(&self, store: usize, version: u8) -> bool {
        self.needs(version) & self.relevant() & !(self.disk[store] | self.phantom[store]) == 0
    }

    fn gives_receipt(&self, store: usize, version: u8) -> bool {
        let mut seen = *self;
        if self.has(ReceiptWithoutSegment) {
            seen.disk[store] |= SEGMENT;
        }
        let is_forged = self.has(HostCanForgeReceipts) && matches!(self.fault, Fault::Hostile(_));
        seen.is_whole(store, version) || self.is_hostile(store) || is_forged
    }

    fn may_advance(&self, version: u8) -> bool {
        let givers = || (0..4).filter(|&it| self.receipts[it] >> version & 1 == 1);
        let zones = givers().fold(0u8, |all, it| all | 1 << ZONE[it]).count_ones();
        match self.bug {
            Some(AdvanceOnOneReceipt) => zones >= 1,
            Some(SuccessorObeysOneCopyManifest) if version == 3 => zones >= 1,
            Some(TwoReceiptsFromOneZone) => givers().count() >= 2,
            _ => zones >= 2,
        }
    }

    fn is_healed(&self) -> bool {
        let is_backed = |store: usize| {
            self.open().all(|it| self.receipts[store] >> it & 1 == 0 || self.is_whole(store, it))
        };
        let leaver_is_right = self.leaving.is_none_or(|(record, count)| {
            self.homes(record % 4).0[..count as usize]
                .iter()
                .all(|&it| self.is_whole(it, record % 4))
        });
        (0..3).all(|zone| (0..4).any(|it| ZONE[it] == zone && self.is_whole(it, self.head)))
            && (self.has(HealedWhileLostReceiptIsInFlight)
                || (0..4).all(is_backed) && leaver_is_right)
    }

    fn records(&self) -> impl Iterator<Item = u8> {
        (0..8).filter(|it| self.history >> it & 1 == 1)
    }

    /// Adds a step, and forgets in its result what can never matter again.
    fn step(&self, out: &mut Steps, name: Step, change: impl FnOnce(&mut Self)) {
        let mut next = *self;
        change(&mut next);
        next.history |= 1 << next.record();
        let (relevant, open) = (next.relevant(), next.open().fold(0, |all, it| all | 1 << it));
        for store in 0..4 {
            next.disk[store] &= relevant;
            next.phantom[store] &= relevant & !next.disk[store];
            next.receipts[store] &= open;
        }
        if next != *self {
            out.push((name, next));
        }
    }

    fn owners_act(&self, out: &mut Steps) {
        if self.base.is_none() && self.hazards.contains(&Successor) {
            self.step(out, (NOBODY, "a successor claims", self.head), |it| it.base = Some(it.head));
        }
        for version in self.open().filter(|&it| self.may_advance(it)) {
            self.step(out, (NOBODY, "the mesh advances to", version), |it| it.head = version);
        }
    }

    fn store_acts(&self, id: u8, out: &mut Steps) {
        let store = usize::from(id);
        for version in self.open().filter(|&it| self.gives_receipt(store, it)) {
            self.step(out, (id, "gives a receipt for", version), |it| {
                it.receipts[store] |= 1 << version
            });
        }
        if self.is_hostile(store) {
            return;
        }
        let takes_junk = self.has(MendWithoutHashCheck) && matches!(self.fault, Fault::Hostile(_));
        for piece in PIECES {
            self.step(out, (id, "syncs piece", piece), |it| {
                it.disk[store] |= piece;
                if self.has(InstancesShareAFile) && piece == RECORD[1] {
                    it.disk[store] &= !RECORD[3];
                }
            });
            if takes_junk || self.has(ReceiptBeforeSync) {
                self.step(out, (id, "believes that it has", piece), |it| {
                    it.phantom[store] |= piece
                });
            }
        }
        for record in self.records() {
            self.step(out, (id, "deletes under record", record), |it| {
                it.disk[store] &= !self.dead(record)
            });
        }
        if self.has(StoreTrustsItsOwnNewestState) && self.needs(2) & !self.disk[store] == 0 {
            self.step(out, (id, "deletes under its own version", 2), |it| {
                it.disk[store] &= !self.dead(2)
            });
        }
    }

    fn leaver_acts(&self, out: &mut Steps) {
        for record in self.records() {
            self.step(out, (NOBODY, "a store asks to leave under record", record), |it| {
                it.leaving = Some((record, 0))
            });
        }
        let Some((record, count)) = self.leaving else { return };
        let head = record % 4;
        let (homes, leaver) = self.homes(head);
        if let Some(&home) =
            homes.get(usize::from(count)).filter(|&&it| self.gives_receipt(it, head))
        {
            self.step(out, (home as u8, "gives the leaver a receipt for", head), |it| {
                it.leaving = Some((record, count + 1))
            });
        }
        let past_head = self.disk[leaver] & !self.needs(head) & !self.dead(record);
        if (count == 3 || self.has(LeaveWithoutHomesReceipts))
            && (past_head == 0 || self.has(LeaveWithDataPastHead))
        {
            self.step(out, (leaver as u8, "leaves under record", record), |it| {
                (it.disk[leaver], it.leaving) = (0, None)
            });
        }
    }

    fn zones_act(&self, out: &mut Steps) {
        self.step(out, (NOBODY, "all power fails", NOBODY), |it| it.phantom = [0; 4]);
        for zone in (0..3).filter(|&it| [Fault::None, Fault::Mending(it)].contains(&self.fault)) {
            self.step(out, (zone, "turns hostile", NOBODY), |it| {
                it.fault = Fault::Hostile(zone);
                for store in (0..4).filter(|&store| ZONE[store] == zone) {
                    (it.disk[store], it.phantom[store]) = (0, 0);
                }
            });
        }
        match self.fault {
            Fault::Hostile(zone) if self.hazards.contains(&ZoneAfterZone) => {
                self.step(out, (zone, "returns", NOBODY), |it| it.fault = Fault::Mending(zone));
            }
            Fault::Mending(zone) if self.is_healed() => {
                self.step(out, (zone, "counts as healed", NOBODY), |it| it.fault = Fault::None);
            }
            _ => {}
        }
    }
}

impl Model for Copies {
    fn steps(&self, out: &mut Steps) {
        self.owners_act(out);
        (0..4).for_each(|store| self.store_acts(store, out));
        if self.hazards.contains(&Leaving) {
            self.leaver_acts(out);
        }
        self.zones_act(out);
    }

    /// The rules must leave a whole copy on one store. A planted bug must lose a piece everywhere.
    fn violation(&self) -> Option<&'static str> {
        let holds = |pieces: u8| self.needs(self.head) & !pieces == 0;
        if self.bug.is_none() {
            return (!self.disk.into_iter().any(holds)).then_some(NO_WHOLE_COPY);
        }
        let cached = if self.has(ReceiptBeforeSync) { self.phantom } else { [0; 4] };
        (!holds(self.disk.into_iter().chain(cached).fold(0, |all, it| all | it))).then_some(LOST)
    }

    fn is_goal(&self) -> bool {
        self.open().is_empty() && self.fault != Fault::None
    }
}
