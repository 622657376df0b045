//! The part of a large volume that is not in memory. Nothing here does I/O of its own.
//!
//! A *segment* is a sealed file of sorted entries, which never changes. A *run* is a series of
//! segments whose keys do not overlap. The *list of runs* is under the head, and holds each segment's salt and
//! a pointer to its root. A pointer has the hash of its block, so every byte that is read is checked against
//! the head. `volume-format.md` describes the bytes.

mod cache;
mod cursor;
mod file;
mod filter;
mod index;
mod job;
mod list;
mod lookup;
mod many;
mod plan;
mod pointer;
mod reader;
mod recipe;
mod run;
mod runs;
mod sample;
mod sizes;
mod spans;
mod table_size;
mod writer;

pub(crate) use cache::BlockCache;
pub(crate) use cursor::{KeyBounds, MergedCursor, PageSource, SortedPage};
pub(crate) use file::RetiredSegment;
pub(crate) use job::{BuiltSegment, JobId, JobPiece, SegmentJob};
pub(crate) use plan::RunShares;
pub(crate) use reader::SegmentReader;
pub use reader::{BlockAddress, BlockSource, ReadFailure, SharedValue};
pub(crate) use recipe::SegmentRecipe;
pub(crate) use runs::Runs;
pub use sizes::SegmentSizes;
pub(crate) use table_size::TableSize;
