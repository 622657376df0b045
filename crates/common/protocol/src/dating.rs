//! How a launch shows that it is running now.
//!
//! A node rations each machine's costly work, and cannot tell a recording that it has never seen from
//! new messages. So a launch puts the date in what it authenticates, and recent dates have a ration
//! of their own. A date sits where older nodes overlook it. Only progress depends on these clocks.

use crate::ids::{PublicKey, Signature, prefix};
use crate::keys::LaunchKey;
use crate::signed::Statement;
use serde::Serialize;
use std::time::{SystemTime, UNIX_EPOCH};

const SECONDS_IN_A_STEP: u64 = 16;
/// How far apart two clocks may be.
const RECENT_STEPS: u32 = 2;
/// A dated serial keeps this many low bits. The random ones that launches start with read as 1970.
const SERIAL_BITS: u32 = 36;
/// It leaves a serial room to count on.
const LAST: u64 = (u64::MAX >> SERIAL_BITS) - 1;
/// In a token's list of signatures, this and a date stand in the place of a key.
const LABEL: &[u8; 28] = b"tallyguard date of the hello";

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize)]
pub struct MessageDate(u32);

impl Statement for MessageDate {
    const KIND: &'static str = "date of a hello";
}

impl From<SystemTime> for MessageDate {
    fn from(time: SystemTime) -> Self {
        let seconds = time.duration_since(UNIX_EPOCH).unwrap_or_default().as_secs();
        Self((seconds / SECONDS_IN_A_STEP).min(LAST) as u32)
    }
}

impl MessageDate {
    pub fn is_near(self, other: Self) -> bool {
        self.0.abs_diff(other.0) <= RECENT_STEPS
    }

    pub fn of_serial(serial: u64) -> Self {
        Self((serial >> SERIAL_BITS) as u32)
    }

    /// Serials never fall, whatever the clock does.
    pub fn put_in_serial(self, serial: u64) -> u64 {
        serial.max(u64::from(self.0) << SERIAL_BITS | (serial % (1 << SERIAL_BITS)))
    }

    pub(crate) fn signed_by(self, key: &LaunchKey) -> (PublicKey, Signature) {
        let place = prefix(&[&LABEL[..], &self.0.to_le_bytes()].concat());
        (PublicKey(place), key.signing().sign(&self.hash()))
    }

    /// The first among a token's signatures. It has not been checked.
    pub(crate) fn among(signatures: &[(PublicKey, Signature)]) -> Option<(Self, Signature)> {
        signatures.iter().find_map(|(place, signature)| {
            Some((Self(u32::from_le_bytes(prefix(place.0.strip_prefix(LABEL)?))), *signature))
        })
    }
}
