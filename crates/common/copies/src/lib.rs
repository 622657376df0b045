//! What programs, stores and tools say to a store, and its answers. It does no I/O.
//!
//! A *store* is the enclave on each host that keeps copies of volumes, and has no volume's key. A *link* to
//! it carries messages reliably and in order. Whoever dialled sends [`ToStore`], and the store sends
//! [`FromStore`]. A store that mends its copy dials its peers like any other caller.
//!
//! | Caller | Its link | It may send |
//! |---|---|---|
//! | A launch of a program | Attested, and for its own volume alone | The kinds from `Ask` to `Watch` |
//! | A store of the same group | Attested | `Read`, `Suspect`, `Locate`, `Offer`, `Introduce` and `AskCover` |
//! | A tool | Not attested | `Count`, `Survey` and `AskReceipts` |
//!
//! Nothing that a store has said outlives its link: the store may since have lost its disk.
#![forbid(unsafe_code)]
#![warn(missing_docs, clippy::missing_errors_doc)]

mod answer;
mod receipts;
mod request;

pub use answer::{
    CopyStatus, Cover, FromStore, GroupNews, LargerSpace, LinkRefusal, Shortfall, Vacancy,
};
pub use receipts::{HeadPosition, ReceiptReport, ReceiptedRecords};
pub use request::{Completes, FilePiece, ToStore};

use serde::Serialize;
use serde::de::DeserializeOwned;
use std::time::Duration;
use tallyguard_protocol::planted::Size;
use tallyguard_protocol::wire::{Format, Malformed};

const STORE_LINK: Format = Format::new("store link", 1);

/// The most bytes of a file in one message.
pub const MAX_PIECE: usize = 1 << 20;
/// What an owner cuts a long append into. See [`FilePiece::has_more_behind`].
pub const SMALL_PIECE: Size = Size { usual: 16 << 10, shrunk: 400 };
/// The longest encoding of a message.
pub const MAX_MESSAGE: usize = MAX_PIECE + 1024;
/// The most bytes of appends on one link that may await [`FromStore::Taken`]. A store closes a link that has more.
pub const MAX_UNTAKEN: usize = 8 << 20;
/// An owner lets a log grow this long before lack of room starts a checkpoint, however little data it has.
pub const LEAST_LOG: usize = 8 << 20;
/// The most reads on one link that may await their answers. A store closes a link that has more.
pub const MAX_READS: usize = 256;
/// The most bytes that those reads may ask for.
pub const MAX_READ_BYTES: usize = 8 << 20;
/// The most volumes in one [`ToStore::Offer`] or [`FromStore::Surveyed`].
pub const MAX_VOLUMES_LISTED: usize = 2048;
/// A [`ToStore::AskCover`] whose id has this bit asks only whether the peer would give a receipt, for a state that need
/// not be acked. The peer then looks at no disk. A store of release 0.7 ignores the bit, and answers more slowly.
pub const SECONDING: u64 = 1 << 63;
/// How often an owner sends [`ToStore::Beat`].
pub const BEAT_INTERVAL: Duration = Duration::from_millis(250);

/// A message in either direction.
pub trait StoreMessage: Serialize + DeserializeOwned {
    /// Whether each of its parts is within this crate's limits.
    fn is_bounded(&self) -> bool;

    /// Appends its encoding to `out`.
    fn encode_into(&self, out: &mut Vec<u8>) {
        STORE_LINK.encode_into(self, out);
    }

    /// Its encoding.
    fn encode(&self) -> Vec<u8> {
        STORE_LINK.encode(self)
    }

    /// Decodes exactly one message. Memory grows with the input's length, not with what it claims.
    ///
    /// # Errors
    /// If the bytes are no message of this release, or pass a limit.
    fn decode(bytes: &[u8]) -> Result<Self, Malformed> {
        if bytes.len() > MAX_MESSAGE {
            return Err(Malformed::TooLarge { found: bytes.len(), limit: MAX_MESSAGE });
        }
        Some(STORE_LINK.decode(bytes)?).filter(Self::is_bounded).ok_or(Malformed::Encoding)
    }
}
