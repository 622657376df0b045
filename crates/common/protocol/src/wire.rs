//! The binary formats. Each is a version byte, then postcard, and each has a version of its own.
//!
//! Hashes, signatures and keys take [`canonical`] bytes, so no change of version renames anything.

use serde::{Deserialize, Serialize};

/// A program's requests and their replies.
pub const FRAME: Format = Format::new("frame", 1);
/// The payloads of a program's handshake.
pub const HANDSHAKE: Format = Format::new("handshake", 1);
/// The envelope that relays read, and the hints in it.
pub const ENVELOPE: Format = Format::new("envelope", 1);
/// What operators and other cells ask of a node, and its replies.
pub const ADMIN: Format = Format::new("admin message", 2);
/// What the nodes of a cell send each other.
pub const PEER_LINK: Format = Format::new("peer link", 2);
/// The records in a node's sealed log.
pub const NODE_LOG: Format = Format::new("node log", 2);
/// A checkpoint in that log which rests on files of records.
pub const NODE_LOG_WITH_RECORD_FILES: Format = NODE_LOG.at(3);
/// A checkpoint after which the log goes on in sealed blocks, or the last frame before those.
pub const NODE_LOG_IN_BLOCKS: Format = NODE_LOG.at(4);
/// What a member that has stopped for good says of that log.
pub const LOG_END: Format = Format::new("log end", 1);
/// What a Raft entry holds, on a link and in the log.
pub const LOG_ENTRY: Format = Format::new("log entry", 2);
/// What a node and its keeper send each other.
pub const KEEPER_LINK: Format = Format::new("keeper link", 1);
/// The payloads of the handshake on a link to a store.
pub const STORE_LINK: Format = Format::new("store link", 1);
/// Launch requests, and the handover to an enclave.
pub const LAUNCH: Format = Format::new("launch message", 1);
pub const MACHINE_SECRETS: Format = Format::new("machine secrets", 1);

/// The bytes of `value` that are hashed, signed or turned into a key. They must never change:
/// every id, signature and sealing key would change with them.
pub fn canonical<T: Serialize + ?Sized>(value: &T) -> Vec<u8> {
    Format::new("canonical", 1).encode(value)
}

/// Why some bytes are not a message.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum Malformed {
    #[error(
        "{} format {found} is from {} release; this one reads format {}",
        .expected.name,
        if *.found > .expected.version { "a newer" } else { "an older" },
        .expected.version
    )]
    Version { found: u8, expected: Format },
    #[error("the cell is at level {found}, and this release reads up to level {limit}")]
    Level { found: u8, limit: u8 },
    #[error("no node can have written it, since it breaks the rule that {0}")]
    Unsound(&'static str),
    #[error("the message is cut short or malformed")]
    Encoding,
    #[error("{found} bytes is over the limit of {limit}")]
    TooLarge { found: usize, limit: usize },
}

/// One version of one format.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Format {
    name: &'static str,
    pub version: u8,
}

impl Format {
    pub const fn new(name: &'static str, version: u8) -> Self {
        Self { name, version }
    }

    /// The same format at another version.
    pub const fn at(self, version: u8) -> Self {
        Self { version, ..self }
    }

    pub fn encode<T: Serialize + ?Sized>(self, value: &T) -> Vec<u8> {
        let mut bytes = Vec::new();
        self.encode_into(value, &mut bytes);
        bytes
    }

    /// Appends the encoding of `value` to `out`, which must accept every write, as a `Vec` does.
    pub fn encode_into<T: Serialize + ?Sized>(self, value: &T, out: &mut impl std::io::Write) {
        postcard::to_io(&(self.version, value), out).expect("our types encode");
    }

    /// Decodes exactly one message. Memory grows with the input's length, not with what it claims.
    pub fn decode<'a, T: Deserialize<'a>>(self, bytes: &'a [u8]) -> Result<T, Malformed> {
        let (&version, body) = bytes.split_first().ok_or(Malformed::Encoding)?;
        self.check_version(version)?;
        match postcard::take_from_bytes(body) {
            Ok((value, [])) => Ok(value),
            _ => Err(Malformed::Encoding),
        }
    }

    pub fn check_version(self, found: u8) -> Result<(), Malformed> {
        if found == self.version {
            Ok(())
        } else {
            Err(Malformed::Version { found, expected: self })
        }
    }
}
