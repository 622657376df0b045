//! How many threads read, compare or write all of a cell's records.
//!
//! More would end a rejoin only a moment sooner, and meanwhile take every core from the writes. A
//! low priority does not prevent that: Linux may weigh it only against threads of the same session.

/// One thread gets through this many in under half a second.
const RECORDS_OF_A_THREAD: usize = 1 << 20;
const FEWEST_THREADS: usize = 2;
const MOST_THREADS: usize = 8;

pub fn threads_for_records(records: usize) -> usize {
    (records / RECORDS_OF_A_THREAD).clamp(FEWEST_THREADS, MOST_THREADS)
}
