//! The part of a record that is not encrypted:
//! `counter: u64, counter - acked: u32 (0: none), inventory's length: u32 (0: none), inventory`.

use crate::{Damage, Inventory};
use tallyguard_protocol::cipher::TAG_LEN;

/// What anyone can read of a record. Believe it once the record's digest is a head or leads to one, its tag
/// has been checked, or its owner has vouched for it.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Clear {
    /// Of the record's last write.
    pub counter: u64,
    /// The last of this instance's writes that had been acked when the record was sealed. In a log that
    /// repeats the one before it, the first record has that one's last write here.
    pub acked: Option<u64>,
    /// A log's first record has one, and so does each that changes which files are in use.
    pub inventory: Option<Inventory>,
}

impl Clear {
    /// Its length with no inventory.
    pub const FIXED_LEN: usize = 16;
    /// The length of a whole record that [only proves an ack](crate::Scanned::is_ack_proof).
    pub const ACK_PROOF_LEN: usize = crate::block::FRAMING_LEN + Self::FIXED_LEN + TAG_LEN;

    /// Whether a record with this `counter` can name that earlier write as `acked`.
    pub fn can_name(counter: u64, acked: u64) -> bool {
        Self::distance(counter, acked).is_some()
    }

    fn distance(counter: u64, acked: u64) -> Option<u32> {
        u32::try_from(counter.checked_sub(acked)?).ok().filter(|it| *it > 0)
    }

    /// The fixed part, and the inventory that follows it.
    ///
    /// # Panics
    /// If it could not be decoded again.
    pub fn encode(&self) -> ([u8; Self::FIXED_LEN], Vec<u8>) {
        let distance = self.acked.map_or(0, |acked| {
            Self::distance(self.counter, acked)
                .expect("a record is sealed within a window of an ack")
        });
        let inventory = self.inventory.as_ref().map_or_else(Vec::new, Inventory::encode);
        let fixed =
            u128::from(self.counter) | u128::from(distance) << 64 | (inventory.len() as u128) << 96;
        (fixed.to_le_bytes(), inventory)
    }

    /// The clear part of the record that `block` starts with. It hashes and checks nothing.
    ///
    /// # Errors
    /// If that is no record.
    pub fn of_record(block: &[u8]) -> Result<Self, Damage> {
        let rest = block.get(crate::block::FRAMING_LEN..).ok_or(Damage::CutShort)?;
        let length = Self::length_in(rest.first_chunk().ok_or(Damage::CutShort)?)?;
        Self::decode(rest.get(..length).ok_or(Damage::CutShort)?)
    }

    /// The length of the whole clear part that starts so.
    pub(crate) fn length_in(fixed: &[u8; Self::FIXED_LEN]) -> Result<usize, Damage> {
        match (u128::from_le_bytes(*fixed) >> 96) as usize {
            inventory @ ..=Inventory::MAX_LEN => Ok(Self::FIXED_LEN + inventory),
            _ => Err(Damage::Unsealed),
        }
    }

    pub(crate) fn decode(bytes: &[u8]) -> Result<Self, Damage> {
        let (fixed, inventory) = bytes.split_first_chunk().ok_or(Damage::Unsealed)?;
        let fixed = u128::from_le_bytes(*fixed);
        let (counter, distance) = (fixed as u64, u64::from((fixed >> 64) as u32));
        let acked = counter.checked_sub(distance).ok_or(Damage::Unsealed)?;
        Ok(Self {
            counter,
            acked: (distance > 0).then_some(acked),
            inventory: (!inventory.is_empty()).then(|| Inventory::decode(inventory)).transpose()?,
        })
    }
}
