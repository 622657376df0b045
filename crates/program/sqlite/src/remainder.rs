//! What a session and the reader of its paused query share.

use crate::{Result, Values};
use std::sync::{Arc, Mutex};

/// A query pauses once it has this many bytes of rows.
pub const BATCH_BYTES: usize = 1 << 20;

pub type SharedRemainder = Arc<Mutex<QueryRemainder>>;

#[derive(Debug, Default)]
pub struct QueryRemainder {
    /// Those that have been computed, and not yet fetched.
    pub rows: Values,
    /// None while the query is paused.
    pub outcome: Option<Result<()>>,
}
