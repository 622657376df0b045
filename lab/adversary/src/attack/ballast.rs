//! Data that makes each attack's volume so large that it has segments.

use serde::Deserialize;
use tallyguard_protocol::ids::Hash;

/// Of each filler.
const PIECE_BYTES: usize = 128 << 10;

/// In both lines `{n}` is the piece's number.
#[derive(Debug, Clone, PartialEq, Eq, Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct BallastScript {
    /// Stores `{filler}`, and does not change the probe's answer.
    pub write: String,
    /// Its answer holds that filler.
    pub read: String,
}

pub(super) struct BallastPiece {
    pub write: String,
    pub read: String,
    pub filler: String,
}

impl BallastScript {
    pub fn pieces(&self, bytes: u64) -> impl Iterator<Item = BallastPiece> {
        (0..bytes.div_ceil(PIECE_BYTES as u64)).map(|number| {
            let word = Hash::of("tallyguard ballast", &number).to_string();
            let filler = word.repeat(PIECE_BYTES / word.len());
            let line =
                |line: &str| line.replace("{n}", &number.to_string()).replace("{filler}", &filler);
            BallastPiece { write: line(&self.write), read: line(&self.read), filler }
        })
    }
}
