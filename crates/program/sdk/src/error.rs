//! Errors, grouped by what the caller should do next.

use serde::{Deserialize, Serialize};
use std::{fmt, io};
use tallyguard_enclave::NotAttested;

pub(crate) const DELETE_MORE: &str = "room for deletions is used up, so delete over half of the data at once, as by dropping \
    a table, or give the volume more room: with room to rewrite its files, the volume";

/// Why a call failed. Unless it is [`Error::InDoubt`], the call changed nothing and never will.
///
/// ```
/// use tallyguard_sdk::{Error, blocking::Volume};
///
/// /// Returns whether to try again. Setting a key twice does no harm, so a write in doubt may be repeated.
/// fn save(volume: &Volume) -> Result<bool, Error> {
///     match volume.put("colour", "red") {
///         Ok(_) => Ok(false),
///         Err(error) if error.is_fatal() => Err(error), // Exit with error.code().exit_code().
///         Err(error) => Ok(error.in_doubt() || matches!(error, Error::Unavailable(_))),
///     }
/// }
/// ```
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[non_exhaustive]
pub enum Error {
    /// Try again.
    #[error("{0}; try again")]
    Unavailable(Stall),
    /// The write may or may not land, for the reason inside. Read it back to find out:
    /// on this instance if it is still alive, or else after the next boot.
    #[error("the write is in doubt: {0}")]
    InDoubt(Box<Error>),
    /// Start the whole SQL transaction again. None of it was saved, for the reason inside.
    #[error("the transaction was rolled back; end it with ROLLBACK, and start it again: {0}")]
    RolledBack(Box<Error>),
    /// Stop. This instance has wiped its keys and state.
    #[error("a newer instance owns the volume; this one must stop")]
    Fenced,
    /// Exit, so that a supervisor launches the program again. This instance could not carry on, and has ended.
    #[error(
        "the cell has been recovered under a new identity, or this host no longer leads to it; launch the program again"
    )]
    Recovered,
    /// Stop, and tell a person. The host or the deployment is wrong, and a retry will not help.
    #[error("{message}")]
    Alarm {
        /// Which check failed.
        reason: Refusal,
        /// What was found, for a person to read.
        message: String,
    },
    /// Send less. The volume goes on.
    #[error("the {what} would be {found} bytes, over the limit of {limit}")]
    TooLarge {
        /// The key, the value, the transaction or the volume.
        what: &'static str,
        /// Its size in bytes.
        found: usize,
        /// The [limit](crate::limits) in bytes.
        limit: usize,
    },
    /// Retire some files of the [bare API](crate::bare). The volume goes on.
    #[error("the {what} would have over {limit} files")]
    TooManyFiles {
        /// The state or the directory.
        what: &'static str,
        /// The [limit](crate::limits).
        limit: usize,
    },
    /// Mend the caller. The volume goes on.
    #[error("{0}")]
    BadRequest(String),
    /// Mend the caller, which has used the volume after closing it.
    #[error("the volume is closed")]
    Closed,
    /// Mend the caller, and launch again. The volume refused a write whose future was dropped unseen.
    /// This instance has ended, since any later success would say that the write was acked.
    #[error("a write was refused and its result was dropped unseen, so this instance has ended")]
    DroppedWrite,
    /// Mend the caller or the host's settings, and launch again. No volume was opened.
    #[error("{0}")]
    BadLaunch(String),
    /// Tell a person. A block of a large volume could not be read, or was not the block that the head names.
    /// The volume goes on, and so do calls that need no such block.
    #[error("{0}")]
    Unreadable(IoFailure),
    /// Mend the host, and launch again. This instance has ended.
    #[error("{0}")]
    Io(IoFailure),
}

/// What the host's disk or operating system reported. Unlike [`io::Error`], it can be cloned.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[error("{message}")]
pub struct IoFailure {
    kind: io::ErrorKind,
    message: String,
}

/// Whether a failed read says that the file is not what was written, and so that no retry will help.
pub(crate) fn shows_damage(kind: io::ErrorKind) -> bool {
    use io::ErrorKind::{InvalidData, NotFound, UnexpectedEof};
    matches!(kind, InvalidData | NotFound | UnexpectedEof)
}

impl From<io::Error> for Error {
    fn from(error: io::Error) -> Self {
        Self::Io(IoFailure { kind: error.kind(), message: error.to_string() })
    }
}

/// Why a call could not be served for now.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
#[non_exhaustive]
pub enum Stall {
    /// No majority of the mesh answered within [`Options::timeout`](crate::Options::timeout), or the disk was slow.
    #[error("no majority of the mesh answered in time, or the disk was slow")]
    Timeout,
    /// The time ran out while a volume with one copy waited for its disk, and not for the mesh.
    #[error(
        "the volume's disk has stalled; check this host's disk, or give the volume three copies"
    )]
    DiskStalled,
    /// Another instance kept changing the volume, or a copy its files, so the boot won no claim.
    #[error(
        "another instance kept changing the volume, or a copy its files, so no claim was won; to take over \
         from a busy owner in another directory, stop that owner or promote a standby"
    )]
    Contested,
    /// A boot or a call of a volume with copies timed out, since stores in two zones did not give receipts for its state.
    #[error(
        "stores in two zones did not give receipts for the volume in time, or after a recovery not \
         every store of two zones answered; see `tallyguard volume copies`. After a recovery, give the \
         hosts the new export"
    )]
    TooFewStores,
    /// Too many earlier writes still wait for the disk or the mesh.
    #[error("too many earlier writes still wait for the disk or the mesh")]
    Backlog,
    /// The disk is full, but for the room that is kept for deletions. A checkpoint or a merge may yet free some.
    #[error(
        "the volume's disk or signed space is full, and its files are being rewritten to make room"
    )]
    MakingRoom,
    /// The volume's files are damaged, and room, a descriptor or a permission is lacking to write them afresh.
    /// Only this instance's memory may have the state, so keep it running.
    #[error(
        "the volume's files are damaged, and there is no room to heal them, or no file can be made; \
         keep the program running, and see its standard error"
    )]
    NoRoomToHeal,
    /// A boot timed out, and was last answered by another cell. Any node's host can bring that
    /// about, so this and the next three prove nothing.
    #[error(
        "the manifest's cell did not answer in time, and another did; if that goes on, the agent \
         leads to the wrong mesh, or the manifest must be signed again for the volume's present cell"
    )]
    OtherCell,
    /// A boot timed out, and was last answered by a node that is not attested.
    #[error(
        "no attested node answered in time; if that goes on, the manifest was signed under other \
         root keys than the cell's"
    )]
    NodeNotAttested,
    /// A boot timed out, and was last shown a recovery that its manifest does not follow.
    #[error(
        "the cell that answered was activated by an older key than signed this manifest; if that \
         goes on, have the operator run `tallyguard recover apply` with the newest signing key"
    )]
    OlderKey,
    /// A boot timed out, since nodes would not let it create its volume.
    #[error(
        "nodes say that the cell keeps its last records for signing keys with no limits; if that \
         goes on, have the operator sign with one, or run `tallyguard order volume-limit`"
    )]
    NoRoom,
}

/// Why an instance may not have its volume.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
#[non_exhaustive]
pub enum Refusal {
    /// The disk has no sealed files.
    Missing,
    /// A sound chain that ends before the mesh's head.
    Stale,
    /// A sound chain that passes the head by.
    Forked,
    /// Any other disk that cannot show the head.
    Corrupt,
    /// The volume has been retired, for ever.
    Destroyed,
    /// The pinned cell has been recovered and demands a new manifest, or has never seen the volume
    /// whose files are on the disk.
    WrongMesh,
    /// No platform launched the program, the cell rejects its attestation or signing key, or a new
    /// volume has not been entered in its cell.
    NotAttested,
    /// A higher security version has claimed the volume, or the operator has raised the floor. Or the volume has
    /// copies, and the manifest names no group of stores, or an older one.
    VersionTooLow,
    /// The volume has moved to a cell that has since been recovered, and demands a new manifest.
    Moved,
    /// The disk proves a later ack or claim than the mesh has, so the mesh has lost writes.
    MeshBehind,
    /// The volume belongs to another program.
    WrongProgram,
    /// The volume is new, and its cell is at its limit on records, or its key has used its share.
    CellFull,
    /// The mesh's operator has revoked the machine that the program runs on.
    Revoked,
}

/// The stable name of a failure, as the `error` field of JSON output shows it.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
#[non_exhaustive]
pub enum Code {
    /// [`Error::Io`], or [`Error::Unreadable`] if the disk failed.
    Io,
    /// [`Error::TooLarge`] or [`Error::TooManyFiles`].
    TooLarge,
    /// [`Error::BadRequest`], [`Error::Closed`], [`Error::DroppedWrite`] or [`Error::BadLaunch`].
    BadRequest,
    /// [`Error::Unavailable`].
    Unavailable,
    /// [`Error::Fenced`].
    Fenced,
    /// The alarm [`Refusal::Missing`].
    Missing,
    /// The alarm [`Refusal::Stale`].
    Stale,
    /// The alarm [`Refusal::Forked`].
    Forked,
    /// The alarm [`Refusal::Corrupt`], or [`Error::Unreadable`] if a file is damaged.
    Corrupt,
    /// The alarm [`Refusal::Destroyed`].
    Destroyed,
    /// The alarm [`Refusal::WrongMesh`].
    WrongMesh,
    /// The alarm [`Refusal::NotAttested`].
    NotAttested,
    /// The alarm [`Refusal::VersionTooLow`].
    VersionTooLow,
    /// The alarm [`Refusal::Moved`].
    Moved,
    /// The alarm [`Refusal::MeshBehind`].
    MeshBehind,
    /// The alarm [`Refusal::WrongProgram`].
    WrongProgram,
    /// The alarm [`Refusal::CellFull`].
    CellFull,
    /// The alarm [`Refusal::Revoked`].
    Revoked,
}

impl Error {
    /// The error's stable name. A write in doubt has that of its cause.
    pub fn code(&self) -> Code {
        match self {
            Self::Unavailable(_) | Self::Recovered => Code::Unavailable,
            Self::InDoubt(cause) | Self::RolledBack(cause) => cause.code(),
            Self::Fenced => Code::Fenced,
            Self::Alarm { reason, .. } => (*reason).into(),
            Self::TooLarge { .. } | Self::TooManyFiles { .. } => Code::TooLarge,
            Self::BadRequest(_) | Self::Closed | Self::DroppedWrite | Self::BadLaunch(_) => {
                Code::BadRequest
            }
            Self::Unreadable(failure) if shows_damage(failure.kind) => Code::Corrupt,
            Self::Io(_) | Self::Unreadable(_) => Code::Io,
        }
    }

    /// Whether the write may still land.
    pub fn in_doubt(&self) -> bool {
        matches!(self, Self::InDoubt(_))
    }

    /// Whether the failure undid the SQL transaction that the call was part of.
    pub fn rolled_back(&self) -> bool {
        matches!(self, Self::RolledBack(_))
    }

    /// Whether the instance has ended, so that every later call will fail too.
    pub fn is_fatal(&self) -> bool {
        match self {
            Self::InDoubt(cause) | Self::RolledBack(cause) => cause.is_fatal(),
            Self::Unavailable(_) | Self::BadRequest(_) | Self::Unreadable(_) => false,
            Self::TooLarge { .. } | Self::TooManyFiles { .. } => false,
            _ => true,
        }
    }

    /// Whether a smaller deletion would be refused too, so that sealed SQLite must not advise one.
    #[doc(hidden)]
    pub fn wants_a_larger_deletion(&self) -> bool {
        matches!(self, Self::TooLarge { what: DELETE_MORE, .. })
    }

    /// The kind of the operating system's error behind this one, such as `StorageFull`.
    pub fn io_kind(&self) -> Option<io::ErrorKind> {
        match self {
            Self::InDoubt(cause) | Self::RolledBack(cause) => cause.io_kind(),
            Self::Io(failure) | Self::Unreadable(failure) => Some(failure.kind),
            _ => None,
        }
    }

    pub(crate) fn launch_reused() -> Self {
        Self::BadLaunch(
            "this launch has already opened its volume; launch the program again".into(),
        )
    }

    pub(crate) fn doubted_if(self, in_doubt: bool) -> Self {
        if in_doubt { Self::InDoubt(Box::new(self)) } else { self }
    }

    pub(crate) fn destroyed() -> Self {
        Refusal::Destroyed.because("the volume has been destroyed, for ever")
    }

    pub(crate) fn wrong_disk_reply() -> Self {
        io::Error::other("the volume's disk answered what was not asked").into()
    }

    pub(crate) fn unreadable(what: impl fmt::Display, error: &io::Error) -> Self {
        Self::Unreadable(IoFailure { kind: error.kind(), message: format!("{what}: {error}") })
    }

    pub(crate) fn disk(error: io::Error) -> Self {
        Self::io("the volume's disk failed", error)
    }

    pub(crate) fn io(what: impl fmt::Display, error: io::Error) -> Self {
        Self::Io(IoFailure { kind: error.kind(), message: format!("{what}: {error}") })
    }
}

impl From<tallyguard_layout::MeshIsBehind> for Error {
    fn from(proof: tallyguard_layout::MeshIsBehind) -> Self {
        let advice = "Keep this disk as it is, and boot no older copy";
        Refusal::MeshBehind.because(format_args!("{proof}. {advice}"))
    }
}

impl From<NotAttested> for Error {
    fn from(why: NotAttested) -> Self {
        match why {
            NotAttested::EnteredBefore => Self::launch_reused(),
            _ => Refusal::NotAttested.because(why),
        }
    }
}

impl Refusal {
    /// The alarm for this reason. A program on the [bare API](crate::bare) refuses its files with it.
    pub fn because(self, message: impl fmt::Display) -> Error {
        Error::Alarm { reason: self, message: message.to_string() }
    }
}

impl From<Refusal> for Code {
    fn from(reason: Refusal) -> Self {
        match reason {
            Refusal::Missing => Self::Missing,
            Refusal::Stale => Self::Stale,
            Refusal::Forked => Self::Forked,
            Refusal::Corrupt => Self::Corrupt,
            Refusal::Destroyed => Self::Destroyed,
            Refusal::WrongMesh => Self::WrongMesh,
            Refusal::NotAttested => Self::NotAttested,
            Refusal::VersionTooLow => Self::VersionTooLow,
            Refusal::Moved => Self::Moved,
            Refusal::MeshBehind => Self::MeshBehind,
            Refusal::WrongProgram => Self::WrongProgram,
            Refusal::CellFull => Self::CellFull,
            Refusal::Revoked => Self::Revoked,
        }
    }
}

impl Code {
    /// The name as JSON shows it, such as `too_large`.
    pub fn as_str(self) -> &'static str {
        match self {
            Self::Io => "io",
            Self::TooLarge => "too_large",
            Self::BadRequest => "bad_request",
            Self::Unavailable => "unavailable",
            Self::Fenced => "fenced",
            Self::Missing => "missing",
            Self::Stale => "stale",
            Self::Forked => "forked",
            Self::Corrupt => "corrupt",
            Self::Destroyed => "destroyed",
            Self::WrongMesh => "wrong_mesh",
            Self::NotAttested => "not_attested",
            Self::VersionTooLow => "version_too_low",
            Self::Moved => "moved",
            Self::MeshBehind => "mesh_behind",
            Self::WrongProgram => "wrong_program",
            Self::CellFull => "cell_full",
            Self::Revoked => "revoked",
        }
    }

    /// What a program exits with, so that its supervisor knows whether to restart it.
    pub fn exit_code(self) -> u8 {
        match self {
            Self::Io | Self::TooLarge | Self::BadRequest => 1,
            Self::Unavailable => 3,
            Self::Fenced => 4,
            _ => 5,
        }
    }
}

impl fmt::Display for Code {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.pad(self.as_str())
    }
}
