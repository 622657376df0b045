//! A query whose rows are fetched as they are wanted.
//!
//! Its first batch passes the gate, which confirms the snapshot that all later batches come from. The statement
//! then *pauses*. Any other call on the connection first runs it to its end, so no statement is open across
//! another, and the rows are those that a whole result would have had.

use crate::mutex::lock;
use crate::remainder::{QueryRemainder, SharedRemainder};
use crate::{Connection, Output, Result, Values};

/// The rows that a query has yet to give. Dropping it ends the query.
#[derive(Debug)]
pub struct MoreRows {
    connection: Connection,
    remainder: Option<SharedRemainder>,
}

/// A query's [`Output`] with only its first rows, and any others.
pub type Streamed = (Output, Option<MoreRows>);

impl MoreRows {
    pub(crate) fn new(connection: &Connection, remainder: SharedRemainder) -> Self {
        Self { connection: connection.clone(), remainder: Some(remainder) }
    }

    /// About 1 MiB of rows, or more if another call on the connection has had the query run to its end. None after
    /// the last. It waits for the mesh only to confirm an error or a late snapshot, or before a function of the program's runs.
    ///
    /// # Errors
    /// The query's, after which every fetch gives that error again.
    pub fn fetch(&self) -> Result<Option<Values>> {
        let Some(shared) = &self.remainder else { return Ok(None) };
        loop {
            match &mut *lock(shared) {
                QueryRemainder { rows, .. } if !rows.is_empty() => {
                    return Ok(Some(std::mem::take(rows)));
                }
                QueryRemainder { outcome: Some(outcome), .. } => {
                    return outcome.clone().map(|()| None);
                }
                _ => {}
            }
            // A call that has the connection ends the query, and may then keep this one out.
            if let Err(refusal) = self.connection.resume(shared)
                && lock(shared).outcome.is_none()
            {
                return Err(refusal);
            }
        }
    }
}

impl Drop for MoreRows {
    fn drop(&mut self) {
        self.remainder = None;
        // Otherwise its snapshot would last until the connection's next call.
        self.connection.shared.tidy_if_idle();
    }
}
