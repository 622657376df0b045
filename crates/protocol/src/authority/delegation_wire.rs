//! A signed delegation in binary messages, where its layout is that of release 0.1.
//!
//! A program built with that release decodes its token and encodes it again for the handshake. The
//! layout has no room for limits, and the only part of it that such a program carries along unread
//! is the list of signatures. So limits travel there, cut into entries under a key that signs nothing.
//! The roots' signatures cover the limits, so a verifier that overlooks them finds no valid signature.

use super::Delegation;
use crate::ids::{PublicKey, Signature};
use crate::signed::Signed;
use serde::de::Error;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

/// A point of small order, under which strict verification accepts nothing.
const NOBODY: PublicKey = PublicKey([0; 32]);

#[derive(Serialize, Deserialize)]
struct Packed {
    key: PublicKey,
    serial: u32,
    entries: Vec<(PublicKey, Signature)>,
}

pub fn serialize<S: Serializer>(signed: &Signed<Delegation>, to: S) -> Result<S::Ok, S::Error> {
    let Delegation { key, serial, limits } = signed.unverified();
    let Some(limits) = limits.as_ref().filter(|_| !to.is_human_readable()) else {
        return signed.serialize(to);
    };
    let bytes = postcard::to_stdvec(limits).map_err(serde::ser::Error::custom)?;
    let padded = |piece: &[u8]| std::array::from_fn(|at| piece.get(at).copied().unwrap_or(0));
    let pieces = bytes.chunks(size_of::<Signature>()).map(|it| (NOBODY, Signature(padded(it))));
    let entries = signed.signatures.iter().copied().chain(pieces).collect();
    Packed { key: *key, serial: *serial, entries }.serialize(to)
}

pub fn deserialize<'de, D: Deserializer<'de>>(from: D) -> Result<Signed<Delegation>, D::Error> {
    if from.is_human_readable() {
        return Signed::deserialize(from);
    }
    let Packed { key, serial, entries } = Packed::deserialize(from)?;
    let (pieces, signatures): (Vec<_>, _) = entries.into_iter().partition(|it| it.0 == NOBODY);
    let bytes: Vec<u8> = pieces.iter().flat_map(|(_, piece)| piece.0).collect();
    let limits = (!bytes.is_empty()).then(|| postcard::from_bytes(&bytes));
    let limits = limits.transpose().map_err(D::Error::custom)?;
    Ok(Signed { body: Delegation { key, serial, limits }, signatures })
}
