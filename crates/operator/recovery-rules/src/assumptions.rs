//! What no enclave could check, and a plan rests on. Its signers vouch for each.

use crate::proposal::Proposal;
use std::collections::BTreeSet;
use std::fmt;
use tallyguard_protocol::founding::{Charter, LogPosition, Recovery};
use tallyguard_protocol::ids::{MemberId, SeatId};

#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Assumption {
    /// Any two quorums share a holder whose record is true.
    RecordsAreTrue,
    /// In place of that, under a waiver.
    NoRival,
    SeatsAreCurrent,
    /// No log proves that the members on these seats have stopped for good.
    SourceHasEnded {
        unproven: Vec<SeatId>,
    },
    /// Every seat's own disk was read, so one honest host in each majority is enough.
    OneIntactLog,
    /// In place of that, when some seat's own disk was not read.
    NoLogIsOld {
        left_out: Vec<SeatId>,
    },
    /// Whoever was shut out may have the key that seals logs, so one intact log is not enough.
    NoLogIsForged,
    /// A lost end that no other log has a mark of looks just like an earlier power cut. A halted or
    /// ended log is known to be whole.
    NoEndIsLostUnseen,
    /// In place of all those about seats and logs, when the ended and halted logs alone make a plan.
    NoEndIsForged,
}

/// Those of `charter`'s plan. A founding has none. The `evidence` can spare signers some.
pub fn assumptions(charter: &Charter, evidence: Option<&Proposal>) -> Vec<Assumption> {
    let Some(plan) = &charter.body.recovery else { return Vec::new() };
    let operator = plan.detail.iter().map(|detail| &detail.operator);
    let left_out: Vec<_> = operator.flat_map(|operator| &operator.without).copied().collect();
    let mut all =
        vec![if charter.has_waiver() { Assumption::NoRival } else { Assumption::RecordsAreTrue }];
    let floors = charter.floors();
    let may_be_forged = !floors.revoked.is_empty() || floors.signer > 0 || floors.node > 0;
    if evidence.is_some_and(Proposal::is_proven) {
        all.push(if may_be_forged { Assumption::NoLogIsForged } else { Assumption::NoEndIsForged });
        return all;
    }
    let stopped = evidence.map(Proposal::final_members).unwrap_or_default();
    all.push(Assumption::SeatsAreCurrent);
    all.push(Assumption::SourceHasEnded { unproven: unproven_seats(plan, &stopped, &left_out) });
    match plan.is_complete() {
        true if may_be_forged => {}
        true => all.push(Assumption::OneIntactLog),
        false => all.push(Assumption::NoLogIsOld { left_out }),
    }
    all.extend(may_be_forged.then_some(Assumption::NoLogIsForged));
    let may_lack_an_end = plan.found.iter().any(|(_, log)| !is_final(log, &stopped));
    all.extend(may_lack_an_end.then_some(Assumption::NoEndIsLostUnseen));
    all
}

fn is_final(log: &LogPosition, stopped: &BTreeSet<MemberId>) -> bool {
    log.halted || stopped.contains(&log.member)
}

fn unproven_seats(
    plan: &Recovery,
    stopped: &BTreeSet<MemberId>,
    left_out: &[SeatId],
) -> Vec<SeatId> {
    let listed = plan.detail.iter().flat_map(|detail| &detail.operator.seats).map(|seat| seat.id);
    let is_proven =
        |seat: &_| plan.found.iter().any(|(at, log)| at == seat && is_final(log, stopped));
    let open = plan.found.iter().filter(|(_, log)| !is_final(log, stopped)).map(|&(seat, _)| seat);
    let seats: BTreeSet<_> = open
        .chain(plan.missing.iter().map(|voter| voter.seat))
        .chain(listed.filter(|seat| !is_proven(seat)))
        .chain(left_out.iter().copied())
        .collect();
    seats.into_iter().collect()
}

impl fmt::Display for Assumption {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Self::RecordsAreTrue => f.write_str(
                "No signer's record has been restored from a copy, and no signer's key has signed \
                 for this cell without its record.",
            ),
            Self::NoRival => f.write_str(
                "WAIVER: the identity being recovered is the cell's latest, and no other successor \
                 was or will be confirmed. No record checks this. It must stay true until every \
                 holder has run `root enrol` on the new identity.",
            ),
            Self::SeatsAreCurrent => f.write_str(
                "The seats above are all that the cell has, and each acked write and order is in \
                 a log that was offered. No tool can find a seat that these nodes and logs never \
                 heard of.",
            ),
            Self::SourceHasEnded { unproven } => {
                f.write_str(
                    "Every node of the identity being recovered halted or died before its log was \
                     read, even if that identity never served. None is parked: where no recovery node \
                     ran beside a seat's keeper, that keeper died first, and then the node.",
                )?;
                match &unproven[..] {
                    // A later member on a halted member's seat may still run.
                    [] => f.write_str(" The logs prove this only of the members above."),
                    seats => write!(f, " On seats {seats:?}, no log proves it."),
                }
            }
            Self::OneIntactLog => f.write_str(
                "In every majority that acked a write or committed an entry, one host kept its log \
                 intact. That is so if fewer than half of the voters' hosts lie.",
            ),
            Self::NoLogIsOld { left_out } => {
                f.write_str("No log above is an old or cut copy. ")?;
                match &left_out[..] {
                    [] => f.write_str("Not every voter's own disk was read")?,
                    seats => write!(f, "Seats {seats:?} were left out")?,
                }
                f.write_str(", so one such copy can lose acked writes.")
            }
            Self::NoLogIsForged => f.write_str(
                "EVERY host above is honest. A machine, a signing key or a node release has been \
                 shut out, and whoever has its secrets can forge a log. One forged log can undo \
                 acked writes, however many others are intact.",
            ),
            Self::NoEndIsForged => f.write_str(
                "No log above is forged, as it could be with a machine's secrets or a signing key. \
                 The ended and halted logs then prove that no acked write is missing, and that the \
                 old cell cannot serve again.",
            ),
            Self::NoEndIsLostUnseen => f.write_str(
                "No acked write was only in a lost end of a log that no peer witnessed. A log that \
                 has lost its end, or is an old copy, is called damaged only if its own files or \
                 another log above show that. The others know nothing of its last tenth of a \
                 second, of a time when they were cut off from it, or of a cell below level 5.",
            ),
        }
    }
}
