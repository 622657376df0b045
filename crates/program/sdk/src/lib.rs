//! Sealed storage for enclave programs, which their hosts can neither roll back nor fork.
//!
//! A program's data is its *volume*. The files stay on the untrusted host, and a *mesh* of attested
//! nodes keeps the counter and digest of the latest state. A write is *acked* once it is on the disk and
//! on a majority of the mesh. A launch boots on exactly the latest acked state or is refused, and it
//! *fences* every older instance, whose calls fail from then on.
//!
//! ```no_run
//! use tallyguard_sdk::blocking::Volume;
//!
//! let volume = Volume::open_in_enclave()?;
//! volume.put("colour", "red")?;
//! assert_eq!(volume.get("colour")?.as_deref(), Some(&b"red"[..]));
//! volume.close()?;
//! # Ok::<(), tallyguard_sdk::Error>(())
//! ```
//!
//! | To | Use |
//! |---|---|
//! | Keep keys and values | [`blocking::Volume`], or [`Volume`] with any executor |
//! | Protect files of the program's own, of any size | [`bare`] |
//! | Decide what to do about a failure | [`Error`] and its [`Code`] |
//! | Read the host's settings, such as a port | [`enter`] and [`setting`] |
//! | Stop as soon as a newer instance takes over | [`Volume::ended`] |
//! | Take over from a running instance, and serve on its port | `tallyguard run --standby` or [`Standby`], and [`SharedPort`] |
//! | Prove the program to its clients | [`Volume::attest`] and [`Expected`] |
//! | End lockouts on time, or serve attested TLS | The crates `tallyguard-time`, `tallyguard-channel` and `tallyguard-https` |
//! | Test a program with no mesh | `testbed`, behind the feature of that name |
//! | Run volumes on another disk or network | [`Volume::open`], with a [`Disk`] and a [`Link`] |
//! | Do that for a volume with copies | [`copies`] |
//! | Drive a volume from a simulator | [`instance`] |
#![warn(missing_docs, clippy::missing_errors_doc)]

mod attest;
pub mod bare;
pub mod blocking;
mod changes;
pub mod copies;
#[allow(unsafe_code)]
mod death_mark;
mod disk;
mod driver;
mod ending;
mod error;
mod fingerprint;
mod format;
#[allow(unsafe_code)]
mod heap;
pub mod instance;
mod key_cursor;
mod key_range;
mod late_read;
mod lent;
pub mod limits;
mod lookups;
mod options;
mod os;
mod pending;
mod prefetch;
#[allow(unsafe_code)]
mod process;
mod recovery_watch;
mod reserved;
mod scan;
mod segment;
mod signals;
mod snapshot;
mod spill_limits;
mod standby;
mod store;
#[cfg(feature = "testbed")]
pub mod testbed;
mod transaction;
mod unlocked;
mod unseen;
mod view;
mod volume;
mod wiped;

pub use attest::{Attestation, BadAttestation, Expected, ExpectedCell, Position, Proof};
pub use disk::{
    BootFiles, DiskOp, DiskReply, DiskResult, Ends, FileKind, FileName, GroupId, Lane, News,
    SignedGroup,
};
pub use disk::{SegmentDepth, SegmentFault};
pub use driver::{Completion, Disk, Inbox, Link};
pub use ending::Ending;
pub use error::{Code, Error, IoFailure, Refusal, Stall};
pub use fingerprint::Fingerprint;
#[doc(hidden)]
pub use heap::note_heap_churn;
pub use instance::{Booted, StandbyState};
pub use key_cursor::KeyCursor;
pub use key_range::KeyRange;
pub use options::{CHECK_INTERVAL, Options, TICK};
pub use os::{
    DirDisk, Directory, DiskThreads, HostSettings, Promotion, SharedPort, TcpLink, TcpStores,
    enter, open_in, open_in_enclave, setting, tell_host, verify_in, with_signals_blocked,
};
pub use pending::{CallWatch, Pending, writes_of_this_thread};
pub use prefetch::Prefetch;
pub use process::check_process;
#[doc(hidden)]
pub use reserved::ReservedWrite;
pub use scan::{Pairs, ScanPage};
pub use segment::{BlockAddress, BlockSource, ReadFailure, SegmentSizes, SharedValue};
#[doc(hidden)]
pub use snapshot::VolumeSnapshot;
pub use spill_limits::SpillLimits;
pub use standby::{Standby, StandbyControl};
pub use transaction::{Committed, Transaction};
pub use unlocked::UnlockedTransaction;
pub use view::View;
pub use volume::{Volume, verify};

/// What a program gets from the machine that it runs on.
pub mod enclave {
    pub use tallyguard_enclave::is_launched_process;
    pub use tallyguard_enclave::{DefaultPlatform, Dir, Enclave, NotAttested, Platform, StandIn};
}

/// The protocol's types that appear in this crate's signatures.
pub mod protocol {
    pub use tallyguard_protocol::authority::Authority;
    pub use tallyguard_protocol::cell::CellRef;
    pub use tallyguard_protocol::copied_volume::CopiedVolume;
    pub use tallyguard_protocol::envelope::{Envelope, Kind};
    pub use tallyguard_protocol::floors::FloorLevels;
    pub use tallyguard_protocol::frame::Session;
    pub use tallyguard_protocol::handshake::HandshakeError;
    pub use tallyguard_protocol::ids::{
        CellId, Digest, Hash, Lineage, MachineTag, OwnerId, PublicKey, Route, VolumeId,
    };
    pub use tallyguard_protocol::keys::Secret;
    pub use tallyguard_protocol::manifest::Manifest;
    pub use tallyguard_protocol::signed::{Statement, Untrusted};
    pub use tallyguard_protocol::store_settings::StoreAddresses;
    pub use tallyguard_protocol::token::{Credentials, EnclaveSigned};
}

#[cfg(doctest)]
#[doc = include_str!("../../../../docs/write/sdk.md")]
struct Guide;
