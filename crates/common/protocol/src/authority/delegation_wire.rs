//! A signed delegation in binary messages, where its layout is that of release 0.1.
//!
//! A program built with that release decodes its token and encodes it again for the handshake. The
//! layout has no room for the mesh or the limits, and the only part of it that such a program
//! carries along unread is the list of signatures. So they travel there, under keys that sign
//! nothing. The roots' signatures cover both, so a verifier that overlooks either finds no valid
//! signature.

use super::Delegation;
use crate::ids::{Hash, PublicKey, Signature, prefix};
use crate::signed::Signed;
use serde::de::Error;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

const PIECE_OF_LIMITS: PublicKey = PublicKey::NOBODY;
/// Another point of small order.
const MESH: PublicKey = {
    let mut identity = [0; 32];
    identity[0] = 1;
    PublicKey(identity)
};

#[derive(Serialize, Deserialize)]
struct Packed {
    key: PublicKey,
    serial: u32,
    entries: Vec<(PublicKey, Signature)>,
}

fn padded(piece: &[u8]) -> Signature {
    Signature(std::array::from_fn(|at| piece.get(at).copied().unwrap_or(0)))
}

pub fn serialize<S: Serializer>(signed: &Signed<Delegation>, to: S) -> Result<S::Ok, S::Error> {
    if to.is_human_readable() {
        return signed.serialize(to);
    }
    let Delegation { key, serial, limits, mesh } = signed.unverified();
    // Release 0.2 takes the mesh for a signature, and encodes the limits again after those.
    let mut entries = signed.signatures.clone();
    entries.extend(mesh.map(|mesh| (MESH, padded(&mesh.0))));
    if let Some(limits) = limits {
        let bytes = postcard::to_stdvec(limits).map_err(serde::ser::Error::custom)?;
        let pieces = bytes.chunks(size_of::<Signature>());
        entries.extend(pieces.map(|piece| (PIECE_OF_LIMITS, padded(piece))));
    }
    Packed { key: *key, serial: *serial, entries }.serialize(to)
}

pub fn deserialize<'de, D: Deserializer<'de>>(from: D) -> Result<Signed<Delegation>, D::Error> {
    if from.is_human_readable() {
        return Signed::deserialize(from);
    }
    let Packed { key, serial, entries } = Packed::deserialize(from)?;
    let (pieces, mut signatures): (Vec<_>, Vec<_>) =
        entries.into_iter().partition(|entry| entry.0 == PIECE_OF_LIMITS);
    let bytes: Vec<u8> = pieces.iter().flat_map(|(_, piece)| piece.0).collect();
    let limits = (!bytes.is_empty()).then(|| postcard::from_bytes(&bytes));
    let limits = limits.transpose().map_err(D::Error::custom)?;
    let mesh = signatures.pop_if(|(key, entry)| *key == MESH && *entry == padded(&entry.0[..32]));
    let mesh = mesh.map(|(_, entry)| Hash(prefix(&entry.0)));
    Ok(Signed { body: Delegation { key, serial, limits, mesh }, signatures })
}
