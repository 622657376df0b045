//! Drafting a charter from the offers of fresh enclaves, at genesis or in a recovery.
//!
//! The owner's tool drafts it for the roots to sign, and each founder drafts it again from the
//! same offers before it starts. So the rules here bind even a careless signer.

use crate::cell::{BadRules, CellCard, Charter, GenesisRules, Seat, Seated, Terms};
use crate::ids::{CellId, Hash, MemberId, PublicKey, SeatId, prefix};
use crate::signed::{Signed, Statement, Untrusted};
use crate::token::Quote;
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;

/// A fresh node's offer to found a cell.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Offer {
    /// From whoever asked, so that no host can pass off an earlier offer as today's.
    pub nonce: Hash,
    /// Becomes the cell's key if this node is chosen as the keeper.
    pub cell_key: PublicKey,
    /// The identity whose logs it read.
    pub recovering: Option<CellId>,
    pub logs: Vec<LogSummary>,
}

impl Statement for Offer {
    const KIND: &'static str = "offer";
}

/// How far one member's sealed log reaches.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Reach {
    pub member: MemberId,
    pub last_term: u64,
    pub last_index: u64,
    pub committed: u64,
    /// It was written from memory on a halt order, so it cannot be an old or cut copy.
    pub halted: bool,
}

impl Reach {
    /// Orders logs as a Raft election does.
    pub fn rank(&self) -> (u64, u64) {
        (self.last_term, self.last_index)
    }
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct LogSummary {
    pub reach: Reach,
    /// Each half of its last configuration and of its last committed one, the newest first.
    pub halves: Vec<Vec<Seated>>,
    pub seats: Vec<Seat>,
    pub generation: u16,
    pub volumes: u64,
    pub node_floor: u32,
    pub signer_floor: u32,
}

/// The plan that the roots sign in a recovery.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Recovery {
    pub from: CellId,
    /// The log that the new cell starts from.
    pub chosen: Reach,
    pub volumes: u64,
    pub found: Vec<(SeatId, Reach)>,
    pub missing: Vec<Seated>,
    /// Seats whose log was found, but only as a copy that another machine's host supplied.
    pub copied: Vec<SeatId>,
}

#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum DraftError {
    #[error(transparent)]
    Rules(#[from] BadRules),
    #[error("an offer is not to be trusted: {0}")]
    Untrusted(#[from] Untrusted),
    #[error("node {0} was started to found or recover another cell than this")]
    OtherPurpose(MemberId),
    #[error("seats {0:?} have no node that offers to found the cell")]
    Absent(Vec<SeatId>),
    #[error("this cell's genesis rules forbid recovery")]
    RecoveryForbidden,
    #[error("no voter's machine holds a readable log of this cell")]
    NoLogs,
    #[error(
        "too few logs: a majority of the voters is needed, and those of seats {0:?} are missing \
         or unreadable"
    )]
    TooFewLogs(Vec<SeatId>),
    #[error(
        "the log of member {0} reaches further than any on a voter's machine; copy it to one and \
         plan again"
    )]
    BetterLogElsewhere(MemberId),
    #[error("node {0} is below the cell's floors; start it again with a current manifest")]
    BelowFloor(MemberId),
    #[error("the generation must be above {0}")]
    Generation(u16),
}

struct Candidate<'a> {
    member: MemberId,
    machine: PublicKey,
    security_version: u32,
    signer_serial: u32,
    offer: &'a Offer,
}

impl Candidate<'_> {
    fn is_below_floors_of(&self, log: &LogSummary) -> bool {
        self.security_version < log.node_floor || self.signer_serial < log.signer_floor
    }
}

/// Drafts the charter of a new cell. Every voting seat must offer.
pub fn draft_genesis(rules: &GenesisRules, offers: &[Quote<Offer>]) -> Result<Charter, DraftError> {
    let candidates = verify_offers(rules, None, offers)?;
    let (mut founders, mut absent) = (Vec::new(), Vec::new());
    for seat in &rules.seats[..rules.voters.into()] {
        match candidates.iter().find(|candidate| candidate.machine == seat.machine) {
            Some(candidate) => founders.push((seat.id, candidate)),
            None => absent.push(seat.id),
        }
    }
    if !absent.is_empty() {
        return Err(DraftError::Absent(absent));
    }
    let keeper = founders[0].1;
    let founders =
        founders.iter().map(|&(seat, founder)| Seated { seat, member: founder.member }).collect();
    Ok(charter(rules, keeper, founders, 0, None))
}

/// Drafts the charter that succeeds `old`, at `generation` or else the lowest that is safe.
pub fn draft_recovery(
    old: &Charter,
    offers: &[Quote<Offer>],
    generation: Option<u16>,
) -> Result<Charter, DraftError> {
    let rules = &old.terms.rules;
    let card = old.verify(&rules.origin())?;
    if !rules.recovery_allowed {
        return Err(DraftError::RecoveryForbidden);
    }
    let candidates = verify_offers(rules, Some(card.id()), offers)?;
    let logs = || {
        candidates.iter().flat_map(|holder| holder.offer.logs.iter().map(move |log| (holder, log)))
    };
    // A retired release could misreport its logs, or hand out the new cell's secret.
    let is_retired = |node: &&Candidate| logs().any(|(_, log)| node.is_below_floors_of(log));
    if let Some(retired) = candidates.iter().find(is_retired) {
        return Err(DraftError::BelowFloor(retired.member));
    }
    let (keeper, chosen, voters) = logs()
        .filter_map(|(holder, log)| Some((holder, log, half_seating(log, holder.machine)?)))
        .max_by_key(|(_, log, _)| (log.reach.rank(), log.reach.committed))
        .ok_or(DraftError::NoLogs)?;
    let reaches: Vec<_> = logs().map(|(holder, log)| (holder.machine, log.reach)).collect();
    let recovery = count_logs(card.id(), chosen, &reaches)?;

    let used = logs().map(|(_, log)| log.generation).fold(card.generation, u16::max);
    let generation = generation.or(used.checked_add(1)).filter(|&next| next > used);
    let founders = seat_founders(chosen, voters, keeper, &candidates)?;
    Ok(charter(
        rules,
        keeper,
        founders,
        generation.ok_or(DraftError::Generation(used))?,
        Some(recovery),
    ))
}

/// Drafts `claimed` again from its offers. It is genuine only if the result has the same identity.
pub fn redraft(
    claimed: &Charter,
    succeeds: Option<&Charter>,
    offers: &[Quote<Offer>],
) -> Result<Charter, DraftError> {
    match succeeds {
        None => draft_genesis(&claimed.terms.rules, offers),
        Some(old) => draft_recovery(old, offers, Some(claimed.card.unverified().generation)),
    }
}

fn verify_offers<'a>(
    rules: &GenesisRules,
    recovering: Option<CellId>,
    offers: &'a [Quote<Offer>],
) -> Result<Vec<Candidate<'a>>, DraftError> {
    rules.check()?;
    let origin = rules.origin();
    let verify = |quote: &'a Quote<Offer>| {
        let node = quote.token.verify_node(&origin)?;
        let (member, offer) = (node.key.member_id(), quote.statement.verify(node.key.signing)?);
        if offer.recovering != recovering {
            return Err(DraftError::OtherPurpose(member));
        }
        let (security_version, signer_serial) =
            (node.manifest.security_version, node.signer_serial);
        Ok(Candidate { member, machine: node.machine, security_version, signer_serial, offer })
    };
    offers.iter().map(verify).collect()
}

fn machine_of(log: &LogSummary, seat: SeatId) -> Option<PublicKey> {
    log.seats.iter().find(|known| known.id == seat).map(|known| known.machine)
}

/// The newest set of voters in `log` that has a seat on `machine`.
fn half_seating(log: &LogSummary, machine: PublicKey) -> Option<&[Seated]> {
    let seat = log.seats.iter().find(|seat| seat.machine == machine)?.id;
    log.halves.iter().map(Vec::as_slice).find(|half| half.iter().any(|voter| voter.seat == seat))
}

/// Checks that `chosen` would win an election among the logs that were read, counted by member.
fn count_logs(
    from: CellId,
    chosen: &LogSummary,
    reaches: &[(PublicKey, Reach)],
) -> Result<Recovery, DraftError> {
    let voters: BTreeSet<Seated> = chosen.halves.iter().flatten().copied().collect();
    let votes = |member| voters.iter().any(|voter| voter.member == member);
    let outreaches = |log: &&Reach| {
        log.committed > chosen.reach.last_index
            || (votes(log.member) && log.rank() > chosen.reach.rank())
    };
    if let Some(log) = reaches.iter().map(|(_, log)| log).find(outreaches) {
        return Err(DraftError::BetterLogElsewhere(log.member));
    }
    let (mut found, mut missing, mut copied) = (Vec::new(), Vec::new(), Vec::new());
    for &voter in &voters {
        let copies = || reaches.iter().filter(|(_, log)| log.member == voter.member);
        let Some(&(_, best)) = copies().max_by_key(|(_, log)| (log.rank(), log.halted)) else {
            missing.push(voter);
            continue;
        };
        found.push((voter.seat, best));
        let home = machine_of(chosen, voter.seat);
        if !best.halted && copies().all(|&(machine, _)| Some(machine) != home) {
            copied.push(voter.seat);
        }
    }
    let lacks_majority = |half: &Vec<Seated>| {
        2 * half.iter().filter(|voter| missing.contains(voter)).count() >= half.len()
    };
    if chosen.halves.iter().any(lacks_majority) {
        return Err(DraftError::TooFewLogs(missing.iter().map(|voter| voter.seat).collect()));
    }
    Ok(Recovery { from, chosen: chosen.reach, volumes: chosen.volumes, found, missing, copied })
}

/// Seats the new voters. An absent seat gets a member that never runs, for a joiner to replace.
fn seat_founders(
    log: &LogSummary,
    voters: &[Seated],
    keeper: &Candidate,
    candidates: &[Candidate],
) -> Result<Vec<Seated>, DraftError> {
    let (mut founders, mut absent) = (Vec::new(), Vec::new());
    for &Seated { seat, .. } in voters {
        let machine = machine_of(log, seat);
        let present =
            std::iter::once(keeper).chain(candidates).find(|node| Some(node.machine) == machine);
        let member = present.map(|node| node.member).unwrap_or_else(|| {
            absent.push(seat);
            MemberId(prefix(&Hash::of("tallyguard vacant seat", &(keeper.member, seat)).0))
        });
        founders.push(Seated { seat, member });
    }
    if 2 * absent.len() >= voters.len() { Err(DraftError::Absent(absent)) } else { Ok(founders) }
}

fn charter(
    rules: &GenesisRules,
    keeper: &Candidate,
    founders: Vec<Seated>,
    generation: u16,
    recovery: Option<Recovery>,
) -> Charter {
    let terms = Terms { rules: rules.clone(), founders, keeper: keeper.member, recovery };
    let card = CellCard {
        lineage: rules.lineage(),
        key: keeper.offer.cell_key,
        generation,
        terms: terms.hash(),
    };
    Charter { card: Signed::draft(card), terms }
}
