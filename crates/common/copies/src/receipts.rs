//! What a store tells a tool about the receipts that its machine has given.
//!
//! An advance never expires, and a host can hold one back. So a receipt can be used until the head has passed its
//! record, and a store that has lost its files cannot know which receipts it gave.

use serde::{Deserialize, Serialize};
use std::time::Duration;
use tallyguard_protocol::ids::VolumeId;

/// A volume's head, as a tool has read it.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct HeadPosition {
    /// The volume.
    pub volume: VolumeId,
    /// The counter of its owner's claim.
    pub epoch: u64,
    /// The head's counter.
    pub counter: u64,
}

/// One store's answer about one head. It gives ages, so that no two machines' clocks are compared.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReceiptReport {
    /// What has become of the records that this machine gave receipts for.
    pub records: ReceiptedRecords,
    /// The head's epoch began less than this long ago. None unless the store has read an earlier one.
    pub epoch_age: Option<Duration>,
}

/// Only those matter that could still become the head.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum ReceiptedRecords {
    /// The store has them all.
    Kept,
    /// It has those of this long a time. Before that, the machine had other files or none.
    KeptFor(Duration),
    /// It has seen one disappear.
    Lost,
}
