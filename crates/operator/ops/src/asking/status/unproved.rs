//! What the listed seats report of a cell that has signed no answer, and what follows from that.
//!
//! People answer "closed" by stopping nodes. So the seats are counted here, whatever a node says of
//! the others, and each that may run a member counts as one that does.

use super::CellVerdict;
use crate::asking::unlisted::UnlistedSeats;
use crate::asking::voter_count::{VoterCount, is_replaced};
use crate::cell::Cell;
use std::collections::BTreeMap;
use tallyguard_protocol::cell::VOTER_COUNTS;
use tallyguard_protocol::ids::{CellId, SeatId};
use tallyguard_protocol::status::{Condition, NodeStatus};

/// Fewer nodes serve in no cell. Those that do not answer may have lowered the number of voters.
const LEAST_MAJORITY: usize = VOTER_COUNTS[0] as usize / 2 + 1;

#[derive(Debug, Clone, Copy)]
pub(super) enum NoStatus {
    /// Nothing listens there, or a firewall says so.
    Refused,
    /// The same, but the seat's keeper holds a parked member.
    RefusedButParked,
    Silent,
}

pub(super) type Probe = Result<NodeStatus, NoStatus>;

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum SeatReport {
    Silent,
    Refuses,
    AwaitsCharter,
    Restarted,
    Parked,
    AwaitsKeeper,
    HearsOfALeader,
    Opening,
    Halted,
    Survivor,
    LacksAMajority,
    WaitsForDisks,
    HasAMajority,
    TooOld,
    TooNew,
}

use SeatReport::*;

/// Nodes of release 0.7 pass on no founder's word, and no time ends the wait for it.
pub(crate) const IF_A_FOUNDER_IS_UNHEARD: &str = "The leader also refuses the activation while only \
    nodes of an earlier release hear one of the founders. If `tallyguard status` notes such a cut \
    link, mend it, or stop the node of that one founder";

impl SeatReport {
    pub fn of(probe: &Probe) -> Self {
        let node = match probe {
            Ok(node) => node,
            Err(NoStatus::Refused | NoStatus::RefusedButParked) => return Refuses,
            Err(NoStatus::Silent) => return Silent,
        };
        match (node.condition, node.view.is_some()) {
            (Condition::AwaitingCharter, _) => AwaitsCharter,
            (Condition::AwaitingActivation, _) => Opening,
            (Condition::Halted, _) => Halted,
            (Condition::ReleaseTooOld, _) => TooOld,
            (Condition::CellTooOld, _) => TooNew,
            (Condition::DisksStalled, _) => WaitsForDisks,
            (Condition::Open, true) => HasAMajority,
            (Condition::Open, false) => HearsOfALeader,
            _ if node.parked().is_some() => Parked,
            (_, false) if node.awaits_its_keeper() => AwaitsKeeper,
            (Condition::NoMajority | Condition::MajorityRestarted, false) => Restarted,
            (Condition::NoMajority, true) => LacksAMajority,
            (Condition::MajorityRestarted, true) => Survivor,
        }
    }

    pub fn words(self) -> &'static str {
        match self {
            Silent => "no answer",
            Refuses => "connection refused",
            AwaitsCharter => "waiting for a charter",
            Restarted => "started anew, with no state",
            Parked => "parked, with a node that waits to resume",
            AwaitsKeeper => "started anew, beside a keeper that has not answered",
            HearsOfALeader => "no state, but word of a leader",
            Opening => "waiting for the activation",
            Halted => "halted",
            Survivor => "state kept, but most voters started anew",
            LacksAMajority => "state kept, but no majority in reach",
            WaitsForDisks => "waiting for most voters' disks",
            HasAMajority => "a majority in reach",
            TooOld => "a release that is too old",
            TooNew => "a release that is too new for the cell",
        }
    }
}

pub(super) struct SeatReports {
    seats: BTreeMap<SeatReport, Vec<SeatId>>,
    unlisted: UnlistedSeats,
    /// How many nodes of this identity have restarted, or say that most have.
    restarted: usize,
    voters: VoterCount,
    defined_voters: usize,
    may_have_shrunk: bool,
    parked_without_a_node: Vec<SeatId>,
    /// How many survivors the parked voters would not count.
    replaced: usize,
    /// Some node says that the running and parked voters are a majority.
    is_said_to_resume: bool,
    is_founded: bool,
    has_another_identity: bool,
}

impl SeatReports {
    pub fn new(cell: &Cell, id: Option<CellId>, probes: &[Probe]) -> Self {
        let mut seats = BTreeMap::<_, Vec<_>>::new();
        for (seat, probe) in cell.seats.iter().zip(probes) {
            seats.entry(SeatReport::of(probe)).or_default().push(seat.id);
        }
        let nodes = || probes.iter().flatten();
        let has_restarted = |probe: &&Probe| {
            probe.as_ref().is_ok_and(|node| node.cell == id)
                && matches!(SeatReport::of(probe), Restarted | Survivor)
        };
        let is_replaced = |probe: &&Probe| {
            matches!(SeatReport::of(probe), Survivor | LacksAMajority)
                && probe.as_ref().is_ok_and(|node| is_replaced(node, nodes()))
        };
        let is_parked = |probe: &Probe| matches!(probe, Err(NoStatus::RefusedButParked));
        let parked = cell.seats.iter().zip(probes).filter(|(_, probe)| is_parked(probe));
        Self {
            seats,
            parked_without_a_node: parked.map(|(seat, _)| seat.id).collect(),
            replaced: probes.iter().filter(is_replaced).count(),
            restarted: probes.iter().filter(has_restarted).count(),
            unlisted: UnlistedSeats::shown_by(cell, id, nodes()),
            voters: VoterCount::of(cell, nodes()),
            defined_voters: cell.rules().map_or(VOTER_COUNTS[0], |rules| rules.voters).into(),
            may_have_shrunk: cell.shrunk_path().exists(),
            is_said_to_resume: nodes().any(|node| node.parking.is_some_and(|it| it.can_resume)),
            is_founded: id.is_some(),
            has_another_identity: nodes().any(|node| node.cell.is_some() && node.cell != id),
        }
    }

    fn count(&self, reports: &[SeatReport]) -> usize {
        reports.iter().filter_map(|report| self.seats.get(report)).map(Vec::len).sum()
    }

    /// How many seats may run a member that serves or will resume, if those that refuse run none.
    fn possible_members(&self) -> usize {
        self.count(&[Silent, Opening, LacksAMajority, WaitsForDisks, HasAMajority, TooOld, TooNew])
            + if self.may_resume() { self.count(&[Parked, AwaitsKeeper, Survivor]) } else { 0 }
            + self.unlisted.seats.len()
            + if self.unlisted.is_led_elsewhere { LEAST_MAJORITY } else { 0 }
    }

    /// A survivor takes the launches that wait to resume for restarted ones.
    fn may_resume(&self) -> bool {
        let waiting = self.count(&[Parked, AwaitsKeeper]);
        let voters =
            waiting + self.count(&[Survivor, LacksAMajority, Silent, Refuses]) - self.replaced;
        let all_have_spoken = self.count(&[AwaitsKeeper, Silent, Refuses]) == 0;
        let needed = if all_have_spoken { self.voters.shown } else { self.voters.least };
        waiting > 0 && (self.is_said_to_resume || 2 * voters > needed)
    }

    fn none_can_serve(&self) -> bool {
        self.possible_members() + self.count(&[Refuses]) < LEAST_MAJORITY
    }

    /// It holds if no node runs where the connection is refused.
    fn may_have_restarted(&self) -> bool {
        let are_most = 2 * self.restarted > self.defined_voters || self.count(&[Survivor]) > 0;
        self.possible_members() < LEAST_MAJORITY
            && self.restarted >= LEAST_MAJORITY
            && (are_most || self.none_can_serve())
    }

    /// A firewall also refuses, and those that have restarted may be spares.
    fn may_hide_a_majority(&self) -> bool {
        let unseen = self.possible_members() + self.count(&[Refuses]);
        let is_unsure = self.may_have_shrunk || !self.parked_without_a_node.is_empty();
        let voters = if is_unsure { self.voters.least } else { self.defined_voters };
        2 * unseen > voters && self.count(&[Survivor]) == 0
    }

    pub fn claim_a_majority(&self) -> bool {
        self.count(&[HasAMajority, WaitsForDisks]) > 0
    }

    fn is_opening(&self) -> bool {
        self.count(&[Opening]) > 0 && self.count(&[Opening, HearsOfALeader]) >= LEAST_MAJORITY
    }

    /// Whether a signed answer is worth waiting for.
    pub fn may_yet_be_proved(&self) -> bool {
        self.claim_a_majority() || (self.possible_members() >= LEAST_MAJORITY && !self.is_opening())
    }

    pub fn condition(&self) -> Condition {
        let is_lost = self.possible_members() < LEAST_MAJORITY;
        let has_restarted = self.may_have_restarted() && !self.may_hide_a_majority();
        if self.is_opening() {
            Condition::AwaitingActivation
        } else if is_lost && self.count(&[Halted]) > 0 {
            Condition::Halted
        } else if has_restarted {
            Condition::MajorityRestarted
        } else if self.count(&[WaitsForDisks]) > 0 {
            Condition::DisksStalled
        } else if is_lost && self.count(&[AwaitsCharter]) > 0 {
            Condition::AwaitingCharter
        } else {
            Condition::NoMajority
        }
    }

    pub fn verdict(&self) -> CellVerdict {
        match self.condition() {
            Condition::AwaitingActivation => CellVerdict::Opening,
            Condition::Halted | Condition::MajorityRestarted | Condition::AwaitingCharter
                if self.none_can_serve() =>
            {
                CellVerdict::Closed
            }
            _ => CellVerdict::OutOfReach,
        }
    }

    pub fn reason(&self) -> String {
        let condition = self.condition();
        let mut listed = Vec::from_iter(self.seats.values().flatten());
        listed.sort();
        let proviso = format!("if the config's seats {listed:?} are all that the cell has");
        let finding = match (self.verdict(), condition) {
            (CellVerdict::Closed, _) => format!("{proviso}, {condition}"),
            (_, Condition::AwaitingActivation) => format!("{condition}. {IF_A_FOUNDER_IS_UNHEARD}"),
            (_, Condition::DisksStalled) => condition.to_string(),
            (_, Condition::NoMajority) if !self.parked_without_a_node.is_empty() => format!(
                "no majority has signed an answer, and seats {:?} are parked with no node running. \
                 It may resume, so start their nodes, and stop no node or keeper",
                self.parked_without_a_node
            ),
            _ if self.count(&[Silent, Refuses]) == listed.len() => "no node answers".into(),
            _ if !self.is_founded => "this mesh directory has no charter for it".into(),
            _ if self.may_have_restarted() => format!(
                "{proviso}, and no voter runs or is parked where the connection is refused, most \
                 voters have restarted. Stop no node yet. Where the connection is refused, start the \
                 node or check the firewall, and ask again"
            ),
            _ if self.count(&[Refuses]) > 0 => {
                "no majority has signed an answer. It may serve or resume, so stop no node. Where \
                 the connection is refused, start the node or check the firewall, and ask again"
                    .into()
            }
            _ => "no majority has signed an answer. It may serve or resume, so stop no node".into(),
        };
        let report = |(report, seats): (&SeatReport, _)| format!("{seats:?} {}", report.words());
        let reports = Vec::from_iter(self.seats.iter().map(report)).join("; ");
        let mut sentences = vec![finding, format!("Seats {reports}")];
        sentences.extend(self.unlisted.describe().map(|doubt| format!("Also, {doubt}")));
        sentences.extend(self.has_another_identity.then(|| {
            "Some nodes run another identity, so a recovery is under way, or this mesh directory \
             is out of date"
                .into()
        }));
        sentences.join(". ")
    }
}
