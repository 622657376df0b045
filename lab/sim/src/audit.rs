//! Invariants that no history can show, checked on every frame that the mesh takes or gives.

use crate::fleet::ProgramId;
use crate::hard::Hard;
use crate::mesh::{NodeId, Place};
use crate::world::{Checked, World, log};
use std::collections::{BTreeMap, BTreeSet};
use tallyguard_mesh::{LogRecord, SealedLog};
use tallyguard_protocol::founding::Recovery;
use tallyguard_protocol::frame::{Answer, Request};
use tallyguard_protocol::ids::{CellId, Digest};
use tallyguard_protocol::record::{Command, Record, Standing};

/// Orders all that cells can say of one volume: its number of moves, then its counter.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Rank(u32, u64);

impl Rank {
    fn of(standing: Standing) -> Self {
        match standing {
            Standing::Unknown => Self::default(),
            Standing::Live(record) => Self(record.moves, record.counter),
            Standing::Moved { moves, .. } => Self(moves, 0),
            Standing::Destroyed => Self(u32::MAX, u64::MAX),
        }
    }
}

/// What was true when a request reached a node.
pub struct Asked {
    pub program: ProgramId,
    request: Request,
    known: Rank,
    doomed: bool,
}

#[derive(Default)]
pub struct Audit {
    /// For each volume, the furthest that any cell has said it is.
    known: BTreeMap<usize, Rank>,
    /// By volume and counter.
    labels: BTreeMap<(usize, u64), Digest>,
    /// By volume and number of moves: the one cell that may answer.
    homes: BTreeMap<(usize, u32), usize>,
    /// By cell and digest: the machines that have synced that advance.
    synced: BTreeMap<(usize, Digest), BTreeSet<usize>>,
    /// The furthest term and index that an identity had applied when it told anyone anything.
    promised: BTreeMap<CellId, (u64, u64)>,
}

impl Audit {
    pub fn synced(&mut self, place: Place, record: &LogRecord) {
        for (_, tip) in record.advances() {
            self.synced.entry((place.cell, tip.digest)).or_default().insert(place.machine);
        }
    }
}

impl World {
    pub fn audit_request(&mut self, id: NodeId, program: ProgramId, request: Request) -> Asked {
        let (volume, cell) = (self.programs[program].volume, self.nodes[id].place.cell);
        if let Command::Advance { counter, digest } = request.command {
            self.label(volume, counter, digest);
        }
        let doomed = self.cells[cell].doomed;
        if doomed {
            self.reach(Hard::ClosedCellAsked);
        } else if self.nodes[id].notice.leads && self.leader(cell) != Some(id) {
            self.reach(Hard::DeposedLeaderAsked);
        }
        Asked { program, request, known: *self.audit.known.entry(volume).or_default(), doomed }
    }

    pub fn audit_answer(&mut self, id: NodeId, asked: &Asked, answer: Answer) {
        let (volume, cell) = (self.programs[asked.program].volume, self.nodes[id].place.cell);
        log!(
            self,
            "node {id} answers {:?} of program {}: {answer:?}",
            asked.request.command,
            asked.program
        );
        self.cells[cell].has_served = true;
        self.note_promise(id, "answered a program");
        if asked.doomed {
            self.violate(format!("node {id} answered, though its cell's majority was dead"));
        }
        let Answer::Standing(standing) = answer else { return };
        // A cell that the volume has left, or has yet to reach, may rightly be behind.
        let is_final = match standing {
            Standing::Live(_) | Standing::Destroyed => true,
            Standing::Unknown => asked.request.caller.sender.native,
            Standing::Moved { .. } => false,
        };
        let rank = Rank::of(standing);
        if is_final && rank < asked.known {
            self.violate(format!(
                "node {id} gave a stale answer for volume {volume}: {rank:?}, after {:?} was given",
                asked.known
            ));
        }
        let is_news = rank > self.audit.known[&volume];
        if is_news {
            self.audit.known.insert(volume, rank);
            self.audit_durable(cell, volume, standing);
            self.volumes[volume].home = match standing {
                Standing::Moved { to, .. } => self.cell_at(to.route),
                _ => cell,
            };
        }
        match standing {
            Standing::Live(record) => self.audit_record(cell, volume, asked, record, is_news),
            Standing::Destroyed if self.volumes[volume].is_condemned => self.reach(Hard::Destroyed),
            Standing::Destroyed => self.violate(format!("nobody asked to destroy volume {volume}")),
            Standing::Unknown | Standing::Moved { .. } => {}
        }
    }

    fn audit_record(
        &mut self,
        cell: usize,
        volume: usize,
        asked: &Asked,
        record: Record,
        is_news: bool,
    ) {
        self.label(volume, record.counter, record.digest);
        self.volumes[volume].is_written |= record.digest != Digest::EMPTY;
        if *self.audit.homes.entry((volume, record.moves)).or_insert(cell) != cell {
            self.violate(format!(
                "two cells answered for volume {volume} after {} moves",
                record.moves
            ));
        }
        if let Some(owner) = record.owner.filter(|_| is_news) {
            self.owner_is(owner, cell);
        }
        let lost = record.owner != Some(asked.request.caller.sender.owner);
        let reached = [
            (Hard::Moved, record.moves > 0),
            (Hard::MovedBack, record.moves > 1),
            (Hard::ClaimLost, lost && matches!(asked.request.command, Command::Claim { .. })),
        ];
        self.reached.extend(reached.into_iter().filter_map(|(state, is)| is.then_some(state)));
    }

    /// The node has given an answer, a receipt or an export, which rests on all that it applied.
    pub fn note_promise(&mut self, id: NodeId, deed: &str) {
        self.audit_activated(id, deed);
        if let (Some(identity), Some(status)) = (self.nodes[id].identity, self.nodes[id].status()) {
            let promised = self.audit.promised.entry(identity).or_default();
            *promised = (status.term, status.applied).max(*promised);
        }
    }

    /// An identity that may yet be abandoned must do nothing that outlives it.
    pub fn audit_activated(&mut self, id: NodeId, deed: &str) {
        let node = &self.nodes[id];
        let signed = &self.cells[node.place.cell].records.activations_signed;
        if !node.identity.is_some_and(|identity| signed.contains(&identity)) {
            self.violate_later(format!("node {id} {deed}, though its identity was not activated"));
        }
    }

    /// The roots have signed `plan` on a true assumption, so it must lose nothing, used or not.
    pub fn audit_plan(&mut self, plan: &Recovery) {
        let (_, promised) = self.audit.promised.get(&plan.from).copied().unwrap_or_default();
        if plan.chosen.last_index < promised {
            self.violate_later(format!(
                "a plan's assumption was true, and yet its log ends at entry {} of {promised}",
                plan.chosen.last_index
            ));
        }
    }

    /// Whether each thing that `identity`, of `cell`, has told anyone is in one of `logs`.
    pub fn hold_every_promise(&self, cell: usize, identity: CellId, logs: &[SealedLog]) -> bool {
        let is_held = |(&volume, &known): (&usize, &Rank)| {
            let holds = |log: &SealedLog| Rank::of(log.standing(self.volumes[volume].id)) >= known;
            self.audit.homes.get(&(volume, known.0)) != Some(&cell) || logs.iter().any(holds)
        };
        let promised = self.audit.promised.get(&identity).copied().unwrap_or_default();
        logs.iter().any(|log| log.summary().reach.rank() >= promised)
            && self.audit.known.iter().all(is_held)
    }

    /// Once every move has ended, exactly one cell must be ready to serve each volume.
    pub fn audit_homes(&self) -> Checked {
        let logs: Vec<_> = (0..self.cells.len()).map(|cell| self.furthest_log(cell)).collect();
        for (number, volume) in self.volumes.iter().enumerate() {
            let serves = |&cell: &usize| match logs[cell].as_ref().map(|it| it.standing(volume.id))
            {
                Some(Standing::Live(_)) => true,
                Some(Standing::Unknown) => volume.born_in == cell,
                _ => false,
            };
            match (0..logs.len()).filter(serves).count() {
                0 if !volume.is_condemned => return Err(format!("volume {number} is in no cell")),
                0 | 1 => {}
                _ => return Err(format!("volume {number} is live in two cells")),
            }
        }
        Ok(())
    }

    fn furthest_log(&self, cell: usize) -> Option<SealedLog> {
        let logs = self.live(cell).filter_map(|(_, node)| node.log.in_memory());
        logs.max_by_key(|log| log.summary().reach.rank())
    }

    /// A voter that left of its own accord would count against the majority like a dead one.
    pub fn audit_dismissal(&mut self, id: NodeId) {
        self.reach(Hard::Dismissed);
        let leaver = &self.nodes[id];
        let peers = self.nodes.iter().filter(|node| node.identity == leaver.identity);
        let furthest = peers
            .filter_map(|node| node.log.in_memory())
            .max_by_key(|log| log.summary().reach.rank());
        if furthest.is_some_and(|log| {
            log.summary().halves[0].iter().any(|voter| voter.member == leaver.peer.member)
        }) {
            self.violate(format!("node {id} was dismissed, though it is a voter"));
        }
    }

    fn label(&mut self, volume: usize, counter: u64, digest: Digest) {
        if *self.audit.labels.entry((volume, counter)).or_insert(digest) != digest {
            self.violate(format!("counter {counter} labels two states of volume {volume}"));
        }
    }

    /// Checks that a majority of the machines has `standing` in a synced log.
    fn audit_durable(&mut self, cell: usize, volume: usize, standing: Standing) {
        let mut holders = match standing {
            Standing::Live(record) if record.counter > record.epoch => {
                self.audit.synced.get(&(cell, record.digest)).cloned().unwrap_or_default()
            }
            _ => BTreeSet::new(),
        };
        let (id, majority) = (self.volumes[volume].id, self.cells[cell].majority());
        // Anything but a plain advance takes a replay to find, as does one that came in a snapshot.
        for node in self.nodes.iter().rev().filter(|node| node.place.cell == cell) {
            let holds = || {
                node.log
                    .on_disk()
                    .is_some_and(|log| Rank::of(log.standing(id)) >= Rank::of(standing))
            };
            if holders.len() < majority && !holders.contains(&node.place.machine) && holds() {
                holders.insert(node.place.machine);
            }
        }
        if holders.len() < majority {
            self.violate(format!(
                "volume {volume} was acked at {:?} when only machines {holders:?} had synced it",
                Rank::of(standing)
            ));
        }
    }
}
