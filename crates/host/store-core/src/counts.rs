//! What a store tells its operator.

use crate::Unfitness;

/// Totals since the store started.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct StoreTotals {
    /// Given to owners and to boots.
    pub receipts: u64,
    /// Synced from owners.
    pub appended_bytes: u64,
    /// Fetched from peers, and found sound.
    pub mended_bytes: u64,
    /// Fetches from a peer that failed their hash.
    pub bad_fetches: u64,
    /// The store's own files that failed their hash.
    pub damaged_files: u64,
    /// Times that a volume's directory was opened afresh, since the disk had failed or lost files.
    pub disk_failures: u64,
    /// Launches and manifests that were refused for a lack of room, or for passing a quota.
    pub refusals_for_room: u64,
}

/// The store's volumes at one moment.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct StoreCensus {
    /// Why the store could not give the next receipt.
    pub fault: Option<Unfitness>,
    /// Until it has, it does not know which volumes it should keep.
    pub has_read_labels: bool,
    /// Copies that are whole, or only moments behind.
    pub whole: u64,
    /// Copies that would be whole, if the store could give their next receipts.
    pub unfit: u64,
    /// Copies that are being loaded, checked or fetched, or that no census has yet reached.
    pub mending: u64,
    /// Copies that no peer can mend, or whose disk fails.
    pub lacking: u64,
    /// Copies that prove that the mesh has lost writes.
    pub frozen: u64,
    /// Volumes for which the store is a spare that does not stand in.
    pub spare: u64,
    /// Volumes that the store should keep, and that it or some other zone does not, as far as it can tell.
    pub short_of_copies: u64,
    /// What all files take.
    pub bytes: u64,
    /// The sum of the quotas.
    pub reserved: u64,
    /// What that sum may reach.
    pub capacity: u64,
    /// Peers that answer.
    pub peers_up: u64,
    /// Peers that do not.
    pub peers_down: u64,
}
