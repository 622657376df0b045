//! The one binary encoding: a version byte, then postcard.

use serde::{Deserialize, Serialize};

/// Leads every encoded message.
pub const VERSION: u8 = 1;

/// Why some bytes are not a message.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum Malformed {
    #[error("format version {0} is not supported; this release reads version {VERSION}")]
    Version(u8),
    #[error("the message is cut short or malformed")]
    Encoding,
    #[error("{found} bytes is over the limit of {limit}")]
    TooLarge { found: usize, limit: usize },
}

pub fn encode<T: Serialize + ?Sized>(value: &T) -> Vec<u8> {
    let mut bytes = Vec::new();
    encode_into(value, &mut bytes);
    bytes
}

/// Appends the encoding of `value` to `out`.
pub fn encode_into<T: Serialize + ?Sized>(value: &T, out: &mut Vec<u8>) {
    out.push(VERSION);
    postcard::to_io(value, out).expect("our types encode, and a Vec accepts every write");
}

/// Decodes exactly one message. Memory grows with the input's length, not with what it claims.
pub fn decode<'a, T: Deserialize<'a>>(bytes: &'a [u8]) -> Result<T, Malformed> {
    match bytes.split_first() {
        Some((&VERSION, body)) => match postcard::take_from_bytes(body) {
            Ok((value, [])) => Ok(value),
            _ => Err(Malformed::Encoding),
        },
        Some((&version, _)) => Err(Malformed::Version(version)),
        None => Err(Malformed::Encoding),
    }
}
