//! When data leaves memory, and in what pieces. This crate's own tests shrink each, so that small databases
//! take the ways of large ones.

use super::block::BLOCK;
use tallyguard_sdk::limits::MAX_TRANSACTION;

const fn or_in_tests(real: usize, shrunk: usize) -> usize {
    if cfg!(test) { shrunk } else { real }
}

/// Past this weight a transaction's draft is sent ahead whole. Up to it, no page needs room in two places.
pub const MAX_DRAFT: usize = or_in_tests(MAX_TRANSACTION - 4 * BLOCK, 48 << 10);
/// How far a file grows before its new blocks are sent ahead.
pub const SEND_AHEAD_BYTES: u64 = or_in_tests(2 << 20, 32 << 10) as u64;
/// How many blocks a write that is one of many has.
pub const BLOCKS_A_PIECE: usize = or_in_tests(1024, 5);
/// They make a write that even a full volume takes.
pub const DELETIONS_A_PIECE: usize = or_in_tests(4096, 20);
/// It is part of the stored format.
pub const BLOCKS_A_MAP: u64 = or_in_tests(8 * BLOCK, 64) as u64;
/// What a temporary file holds in memory before it tries to overflow.
pub const SCRATCH_BYTES: usize = or_in_tests(16 << 20, 32 << 10);
/// A journal keeps its first pages, which is faster than finding them again.
pub const KEPT_JOURNAL_BYTES: u64 = or_in_tests(1 << 20, 10 << 10) as u64;
/// What all of a volume's temporary files hold in memory together.
pub const ALL_SCRATCH_BYTES: usize = or_in_tests(96 << 20, 2 << 20);
/// A temporary file may always have this much: in the volume, or in memory if the volume never spills.
pub const LEAST_SCRATCH_LIMIT: usize = or_in_tests(1 << 30, 20 << 20);
/// How many blocks are read together, for a reader that goes in order.
pub const MOST_BLOCKS_AHEAD: u64 = or_in_tests(256, 12) as u64;
