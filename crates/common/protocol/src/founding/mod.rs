//! Drafting a charter from the offers of fresh enclaves, at genesis or in a recovery.
//!
//! The operator's tool drafts it for the roots to sign, and each founder drafts it again from the
//! same offers before it starts. So the rules here bind even a careless signer.

mod body_wire;
mod charter;
mod choice;
mod damage;
mod hashing;
mod logs;
mod operator;
mod parts;
mod recovery;
mod report;
mod safeguards;
mod seating;

pub use charter::{
    Charter, CharterBody, Line, MAX_PREDECESSORS, PlanDetail, Recovery, Safeguards, VerifiedCharter,
};
pub use choice::{OfferedLog, choose_log};
pub use damage::{LogDamage, check_intact_logs_suffice, damage_to, final_logs_suffice, is_final};
pub use logs::{LastOrder, LaterIdentity, LogDetail, LogPosition, LogSummary};
pub use operator::OperatorRecords;
pub use parts::{Cargo, LogPart, PART_BYTES};
pub use recovery::draft_recovery;
pub use report::{LogEnd, LogReport, LoggedFloors, Marks, ReadLog, ReportedOffer, floors_in_logs};
pub use safeguards::{check_not_shut_out, is_shut_out};

use crate::cell::{BadRules, CellCertificate, GenesisRules, Seat, Seated};
use crate::ids::{CellId, Hash, MemberId, PublicKey, SeatId};
use crate::planted::Bug;
use crate::signed::{Signed, Untrusted};
use crate::token::EnclaveSigned;
use serde::{Deserialize, Serialize};

/// The most later identities in an offer. They come from file names, which a host can make up.
pub const MAX_LATER: usize = 64;

/// A fresh node's offer to found a cell.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Offer {
    /// From whoever asked, so that no host can pass off an earlier offer as today's.
    pub nonce: Hash,
    /// Becomes the cell's key if this node is chosen as the bootstrap node.
    pub cell_key: PublicKey,
    /// The identity whose logs it read.
    pub recovering: Option<CellId>,
    pub logs: Vec<LogSummary>,
    /// The identities of higher generations that have files on its disk.
    #[serde(default)]
    pub later: Vec<LaterIdentity>,
}

#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum DraftError {
    #[error(transparent)]
    Rules(#[from] BadRules),
    #[error("an offer is not to be trusted: {0}")]
    Untrusted(#[from] Untrusted),
    #[error(
        "node {0} was started to found or recover another identity than this; check that its \
         machine and this mesh directory both have the cell's latest charter"
    )]
    OtherPurpose(MemberId),
    #[error("seats {0:?} have no node that offers to found the cell")]
    Absent(Vec<SeatId>),
    #[error("this cell's genesis rules forbid recovery")]
    RecoveryForbidden,
    #[error("no machine holds a readable log of this cell")]
    NoLogs,
    #[error(
        "too few logs: a majority of the voters is needed, and those of seats {0:?} are missing \
         or unreadable"
    )]
    TooFewLogs(Vec<SeatId>),
    #[error(
        "too few machines run a recovery node to make a majority of the voters; start one on \
         seats {0:?}, or enrol new machines, list them as seats and start one on each"
    )]
    TooFewNodes(Vec<SeatId>),
    #[error(
        "the most advanced log was read only by node {0}, whose machine has no seat in that log; \
         copy its files to a machine that has one, and plan again"
    )]
    BestLogHasNoSeat(MemberId),
    #[error(
        "the logs are old or cut copies: the most advanced of them ends before an entry that \
         member {0} saw committed"
    )]
    LacksCommitted(MemberId),
    #[error("node {0} is below the cell's floors; start it again with a current manifest")]
    BelowFloor(MemberId),
    #[error(
        "the logs say that the machine of seat {0} is revoked; stop its node, and name the seat \
         with --without"
    )]
    Revoked(SeatId),
    #[error(
        "seat {0} is named with --without and did not hand over its logs, but they show that the \
         others are old or cut copies; find the true disks, or copy its files to another seat's machine"
    )]
    LaterLogLeftOut(SeatId),
    #[error(
        "the logs on seats {0:?} are damaged or old copies, and the others are too few to show that \
         no acked write is lost. Bring in more seats, or find the true disk or a sound copy. A copy \
         that was made after its node had stopped counts once `tallyguard node --adopt-copy` has been \
         run on it. If there is none, and the signers agree to lose whatever those logs lack, plan \
         with --accept-damage"
    )]
    Damaged(Vec<SeatId>),
    #[error(
        "the logs on seats {0:?} count as damaged, though no damage was found: they are of a cell \
         below level 4 that was not halted, and releases up to 0.3 left no way to tell whether such \
         a log has lost its end. Bring in every seat. If the signers then agree, plan with \
         --accept-damage"
    )]
    Unchecked(Vec<SeatId>),
    #[error("machine {0:.16} has been revoked, so its node can start no cell")]
    OnRevokedMachine(PublicKey),
    #[error("every generation has been used")]
    NoGenerationLeft,
    #[error("node {0} is not on the machine that the config lists for the seat")]
    WrongMachine(MemberId),
    #[error(
        "seats {0:?} made no offer from their own machines; start a recovery node on each, or \
         name it with --without"
    )]
    NoOffer(Vec<SeatId>),
    #[error(
        "the logs have seats {0:?} on machines that the config does not list, so the logs or the \
         config are out of date; list each seat, or name it with --without"
    )]
    UnlistedSeats(Vec<SeatId>),
    #[error(
        "the logs do not know seats {0:?} of the config, so they may be old copies; name a seat \
         with --without only if it was never added to the cell"
    )]
    UnknownSeats(Vec<SeatId>),
    #[error("--without names seat {0}, which neither the config nor the logs have")]
    NoSuchSeat(SeatId),
    #[error(
        "the logs are old or cut copies: they lack order {0}, which the cell has signed a receipt \
         for"
    )]
    LacksOrder(u64),
    #[error(
        "the logs are old or cut copies: they lack the activation, which the cell has signed a \
         receipt for"
    )]
    LacksActivation,
    #[error(
        "seat {seat} holds logs of a later identity, {later}, which may have served. A plan with \
         a waiver must recover that one: make its charter the current one, from this mesh \
         directory's charter-{}.json or from the directory that has it. If it has too few logs and \
         no holder has confirmed it, move its files off the disks instead",
        later.generation
    )]
    Superseded { seat: SeatId, later: LaterIdentity },
    #[error("its manifest has signatures that do not belong; give its machine the true file")]
    PaddedManifest,
    #[error(
        "its disk has files of over {MAX_LATER} later identities; move those of abandoned plans off it"
    )]
    TooManyLater,
    #[error(
        "the offers would not fit one message, and that of seat {0} is the longest; move the logs \
         of its oldest launches off its disk and start it again, or take it out of reach and name \
         it with --without"
    )]
    TooLong(SeatId),
    #[error("a recovery node runs release 0.1; start it again with this release")]
    OldRelease,
}

/// A node whose offer has been verified.
#[derive(Clone, Copy)]
struct VerifiedOffer<'a> {
    member: MemberId,
    machine: PublicKey,
    security_version: u32,
    signer_serial: u32,
    offer: &'a Offer,
}

/// Drafts the charter of a new cell. Every voting seat must offer.
pub fn draft_genesis(
    rules: &GenesisRules,
    offers: &[EnclaveSigned<Offer>],
) -> Result<Charter, DraftError> {
    let nodes = verify_offers(rules, None, offers)?;
    let (mut founders, mut absent) = (Vec::new(), Vec::new());
    for seat in &rules.seats[..rules.voters.into()] {
        match nodes.iter().find(|node| node.machine == seat.machine) {
            Some(node) => founders.push((seat.id, node)),
            None => absent.push(seat.id),
        }
    }
    if !absent.is_empty() {
        return Err(DraftError::Absent(absent));
    }
    let bootstrap_node = founders[0].1;
    let founders =
        founders.iter().map(|&(seat, founder)| Seated { seat, member: founder.member }).collect();
    Ok(charter(rules, bootstrap_node, founders, 0, None))
}

/// Drafts `claimed` again from its offers. It is genuine only if the result has the same identity.
pub fn redraft(
    claimed: &Charter,
    succeeds: Option<&Charter>,
    offers: &[EnclaveSigned<Offer>],
) -> Result<Charter, DraftError> {
    let detail = claimed.body.recovery.as_ref().and_then(|plan| plan.detail.as_ref());
    let operator = detail.map(|detail| &detail.operator);
    let draft = match succeeds {
        Some(old) => recovery::draft(old, operator, offers, claimed.generation())?,
        None => draft_genesis(&claimed.body.rules, offers)?,
    };
    match claimed.body.safeguards.clone() {
        Some(Safeguards { floors, waiver, .. }) => {
            draft.with_safeguards(floors, waiver, succeeds, offers)
        }
        None => Ok(draft),
    }
}

/// Checks that `offer` was made on `seat`'s own machine, to recover `old` or else to found a cell.
/// Returns it without what a host may have added, since all offers must fit one message.
pub fn check_offer(
    rules: &GenesisRules,
    old: Option<CellId>,
    seat: &Seat,
    mut offer: EnclaveSigned<Offer>,
) -> Result<EnclaveSigned<Offer>, DraftError> {
    offer.trim(&rules.authority);
    let node = verify_offers(rules, old, std::slice::from_ref(&offer))?[0];
    if node.machine != seat.machine && !Bug::PlanTrustsAnyMachine.is_planted() {
        Err(DraftError::WrongMachine(node.member))
    } else if offer.token.has_padded_manifest(&rules.authority) {
        Err(DraftError::PaddedManifest)
    } else if node.offer.later.len() > MAX_LATER {
        Err(DraftError::TooManyLater)
    } else {
        Ok(offer)
    }
}

fn verify_offers<'a>(
    rules: &GenesisRules,
    recovering: Option<CellId>,
    offers: &'a [EnclaveSigned<Offer>],
) -> Result<Vec<VerifiedOffer<'a>>, DraftError> {
    rules.check()?;
    let origin = rules.origin();
    let verify = |quote: &'a EnclaveSigned<Offer>| {
        let node = quote.token.verify_node(&origin)?;
        let (member, offer) = (node.key.member_id(), quote.statement.verify(node.key.signing)?);
        if offer.recovering != recovering {
            return Err(DraftError::OtherPurpose(member));
        }
        let (security_version, signer_serial) =
            (node.manifest.security_version, node.signer_serial);
        Ok(VerifiedOffer { member, machine: node.machine, security_version, signer_serial, offer })
    };
    offers.iter().map(verify).collect()
}

fn charter(
    rules: &GenesisRules,
    bootstrap_node: &VerifiedOffer,
    founders: Vec<Seated>,
    generation: u16,
    recovery: Option<Recovery>,
) -> Charter {
    let body = CharterBody {
        rules: rules.clone(),
        founders,
        bootstrap_node: bootstrap_node.member,
        recovery,
        safeguards: None,
    };
    let certificate = CellCertificate {
        lineage: rules.lineage(),
        key: bootstrap_node.offer.cell_key,
        generation,
        body_hash: body.hash(),
    };
    Charter { certificate: Signed::draft(certificate), body }
}
