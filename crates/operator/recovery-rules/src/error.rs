//! Why the rules forbid a step.

use tallyguard_protocol::founding::DraftError;
use tallyguard_protocol::ids::{CellId, PublicKey};
use tallyguard_protocol::signed::Untrusted;

#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum SuccessionError {
    #[error(transparent)]
    Untrusted(#[from] Untrusted),
    #[error(transparent)]
    Draft(#[from] DraftError),
    #[error("the proposed charter is not the one that the nodes offered")]
    NotAsOffered,
    #[error(
        "the plan was drafted by an earlier release; plan again, with recovery nodes of this one"
    )]
    EarlierRelease,
    #[error("the plan lacks a floor or a revocation that an offered log has; plan again")]
    LacksLoggedFloors,
    #[error("the plan lacks part of the logs of a seat that it leaves out; plan again")]
    LacksCarriedLogs,
    #[error("the proof of a commit is from another identity than the one to be confirmed")]
    NotOpened,
    #[error("the answer is not the cell's signed reply to this challenge")]
    NotAnAnswer,

    #[error(
        "this key has no record of the cell, or none since its last waiver, so it cannot rule \
         out a rival. Have other holders sign, and run `tallyguard root enrol` once the cell \
         serves. If too few records are left, plan with --waiver"
    )]
    NoRecord,
    #[error(
        "this holder's record has reached generation {0}, and a new plan needs a higher one; \
         plan again"
    )]
    GenerationUsed(u16),
    #[error(
        "the plan's generation, {0}, is far above any that its logs or this holder's record show. \
         Delete the cell's proposal.json and refusal files, which may be a host's, and plan again"
    )]
    Leap(u16),
    #[error(
        "the plan does not start from the cell's latest identity: this holder's record has \
         {confirmed:.16}, of generation {generation}, and going back on that could lose what it \
         acked; plan again"
    )]
    SourceIsBehind { confirmed: CellId, generation: u16 },
    #[error(
        "a holder confirms only the last plan that it signed, and this is another. If this one is \
         the newest, sign its proposal first"
    )]
    NotLastPlan,
    #[error("this holder's record shows that the cell has been founded, and is {0:.16}")]
    AlreadyFounded(CellId),
    #[error(
        "the last founding of the cell that this holder signed is another, which may be in use. \
         Only if that was never installed, sign this one first"
    )]
    NotLastFounding,
    #[error(
        "no record there shows that this key signed a founding of the cell, so it cannot rule out \
         another. Use the holder's true record. If it has none of this cell, enrol once other \
         holders have put the cell to use, or have this holder sign the founding first"
    )]
    NoFoundingOnRecord,
    #[error(
        "this holder has confirmed {0:.16}, which succeeds the identity that answered; end the \
         old identity's nodes, and use the mesh directory of the new one"
    )]
    AnswerFromPredecessor(CellId),

    #[error("the cell has no charter, and no proposal for one")]
    NotFounded,
    #[error(
        "identity {identity:.16} is not the cell's latest: this directory shows that {latest:.16}, \
         of generation {generation}, was chosen, and going back on that would lose what it acked. \
         Use the mesh directory whose charter.json is that identity. If this is a machine's copy, \
         give it to `tallyguard config merge` on the workstation, and publish the result"
    )]
    NotLatest { identity: CellId, latest: CellId, generation: u16 },
    #[error("{0}; run `tallyguard root sign` on the cell's proposal.json")]
    NotSigned(Untrusted),
    #[error("the proposal does not follow from the cell's charter; draft a new one")]
    DoesNotFollow,
    #[error(
        "the proposal lacks a floor or a revocation that has been added since it was drafted; \
         draft a new one"
    )]
    LacksFloors,
    #[error(
        "machine {0:.16} has a seat, and has been revoked since the plan was drafted, so it may \
         have the successor's secret; recover again without its seat"
    )]
    SeatRevokedSince(PublicKey),
}
