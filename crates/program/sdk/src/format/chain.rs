//! Digests that are no record's. [`tallyguard_layout::LogChain`] makes those that are.

pub(crate) use tallyguard_layout::{counter_of, labelled};
use tallyguard_protocol::ids::Digest;

/// Names the state after write `counter`, when the writes since `tip` are in no log. Only a checkpoint
/// holds that state, and no replay of the older files can reach this.
pub(crate) fn unlogged(tip: Digest, counter: u64) -> Digest {
    labelled(counter, blake3::derive_key("tallyguard unlogged state", &tip.0).into())
}
