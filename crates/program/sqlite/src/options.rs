//! What a program can choose for a connection.

use std::time::Duration;

/// How a connection is opened.
#[derive(Debug, Clone)]
pub struct ConnectionOptions {
    /// How long a call waits for the write lock, or for a closure on its connection. 5 s by default.
    pub busy_timeout: Duration,
    /// Whether foreign keys are enforced, as they are by default.
    pub foreign_keys: bool,
    /// A result that takes more memory is `too_large`. 1 GiB by default.
    pub max_result_bytes: usize,
    /// For SQL from a client. It cannot then corrupt the database, as by `writable_schema`, or see
    /// addresses by `EXPLAIN`. A write that fails keeps no row, even under `OR FAIL`.
    pub for_untrusted_sql: bool,
}

impl Default for ConnectionOptions {
    fn default() -> Self {
        Self {
            busy_timeout: Duration::from_secs(5),
            foreign_keys: true,
            max_result_bytes: 1 << 30,
            for_untrusted_sql: false,
        }
    }
}
