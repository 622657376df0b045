//! The stored format.
//!
#![cfg_attr(doc, doc = include_str!("volume-format.md"))]

pub(crate) mod bare_name;
pub(crate) mod chain;
pub(crate) mod entry;
pub(crate) mod file;
pub(crate) mod reader;
pub(crate) mod record;
pub(crate) mod segment_key;
mod version_3;
pub(crate) mod writer;

use tallyguard_protocol::ids::VolumeId;
use tallyguard_protocol::keys::Secret;

/// What one instance seals and opens its volume's files with.
#[derive(Clone)]
pub(crate) struct Keys {
    volume: VolumeId,
    files: Secret,
    /// Only for reading versions 2 and 3.
    chain: Secret,
    /// This launch's own. Clones share the other two, so only this keeps their nonces apart.
    salts: Secret,
}

impl Keys {
    pub fn new(sealing_key: &Secret, volume: VolumeId, entropy: &Secret) -> Self {
        Self {
            volume,
            files: sealing_key.derive("tallyguard volume files", &volume.0),
            chain: sealing_key.derive("tallyguard volume chain", &volume.0),
            salts: entropy.derive("tallyguard volume salts", &[]),
        }
    }

    /// A file's name can then be used again, under another key.
    pub fn renew_salts(&mut self) {
        self.salts = self.salts.derive("tallyguard volume salts again", &[]);
    }
}
