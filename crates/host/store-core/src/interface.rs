//! What the core takes from its shell, and asks of it.

use crate::{ShelfOp, ShelfReply};
use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;
use std::time::Duration;
use tallyguard_copies::{FromStore, ToStore};
use tallyguard_layout::FileName;
use tallyguard_protocol::authority::Authority;
use tallyguard_protocol::copied_volume::CopiedVolume;
use tallyguard_protocol::head_reader::HeadReading;
use tallyguard_protocol::ids::{MachineTag, PublicKey, VolumeId};
use tallyguard_protocol::store_link::LinkPeer;

/// What a core is started with.
#[derive(Debug, Clone)]
pub struct CoreSettings {
    /// The store's own.
    pub machine: PublicKey,
    /// Whose manifests it believes.
    pub authority: Authority,
    /// The bytes from which it reserves each volume's quota.
    pub capacity: u64,
    /// Spreads its periodic work. It need not be secret.
    pub seed: u64,
    /// How often it does that work.
    pub periods: StorePeriods,
}

/// No promise depends on these.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct StorePeriods {
    /// Between comparisons of a volume's directory with what the store believes, and between offers to a peer.
    pub look: Duration,
    /// The longest between hashings of a file. A small volume's are hashed at each look.
    pub rehash: Duration,
    /// The longest between readings of a head.
    pub head: Duration,
    /// How long a home is silent before a spare stands in.
    pub stand_in: Duration,
}

impl Default for StorePeriods {
    fn default() -> Self {
        Self {
            look: Duration::from_secs(60),
            rehash: Duration::from_hours(7 * 24),
            head: Duration::from_mins(10),
            stand_in: Duration::from_secs(30),
        }
    }
}

/// The shell's name for a link that a caller has dialled. It is never used again.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct LinkNumber(pub u64);

/// Something that has happened.
#[derive(Debug)]
#[allow(missing_docs)]
pub enum StoreInput {
    /// A caller's handshake has ended.
    Accepted { link: LinkNumber, peer: LinkPeer },
    /// It is ignored if the core has closed that link.
    Request { link: LinkNumber, message: ToStore },
    /// A caller's link has ended.
    Closed { link: LinkNumber },
    /// The link that the core dialled to this machine's store is attested.
    PeerUp(PublicKey),
    /// An answer on that link.
    FromPeer { machine: PublicKey, message: FromStore },
    /// That link has ended, or could not be made.
    PeerDown(PublicKey),
    /// The mesh's answer to a [`StoreOutput::ReadHead`].
    Head(HeadReading),
    /// All the machines that are known to be revoked.
    Revoked(BTreeSet<MachineTag>),
    /// A job has ended.
    Disk { ticket: JobTicket, result: io::Result<ShelfReply> },
    /// Time has passed. Give the core all else that has come first, or it may take that for silence.
    Tick,
}

/// Something for the shell to do.
#[derive(Debug)]
#[allow(missing_docs)]
pub enum StoreOutput {
    /// Sends to a caller.
    Send { link: LinkNumber, message: FromStore },
    /// Ends a caller's link, after what was sent on it.
    Close(LinkNumber),
    /// Dials a machine's store. The core hangs up if neither `PeerUp` nor `PeerDown` follows in time.
    Dial(PublicKey),
    /// Sends on the link that was dialled.
    ToPeer { machine: PublicKey, message: ToStore },
    /// Ends that link. Nothing more of it may reach the core.
    HangUp(PublicKey),
    /// Asks the mesh, until it answers. Tickets rise.
    ReadHead { volume: Arc<CopiedVolume>, ticket: u64 },
    /// The store has no more use for this volume's head.
    ForgetHead(VolumeId),
    /// Runs an operation on the shelf.
    Disk(ShelfJob),
}

/// An operation, and what to hand back with its result. Jobs may run in any order, or together.
#[derive(Debug)]
pub struct ShelfJob {
    /// For [`StoreInput::Disk`].
    pub ticket: JobTicket,
    /// For [`Shelf::run`](crate::Shelf::run).
    pub op: ShelfOp,
}

/// Tells the core what a job was for.
#[derive(Debug, Clone, Copy)]
pub struct JobTicket(pub(crate) JobPurpose);

#[derive(Debug, Clone, Copy)]
pub(crate) enum JobPurpose {
    Labels,
    Probe,
    Volume(VolumeId, DiskTask),
}

#[derive(Debug, Clone, Copy)]
pub(crate) enum DiskTask {
    Open { takes_a_turn: bool },
    Label,
    Note,
    Look,
    Append(FileName),
    Name(FileName),
    KeepProof(FileName),
    Chore,
    Fetch(u64),
    Install(u64),
    Remove,
    Erase,
    Serve { link: LinkNumber, id: u64, file: FileName, length: u32 },
}
