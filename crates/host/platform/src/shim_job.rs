//! What the platform tells a shim of the launch that it is to start.

use crate::isolation::Isolation;
use serde::{Deserialize, Serialize};

/// Comes with the launch's seven open files.
#[derive(Serialize, Deserialize)]
pub(crate) struct ShimJob {
    pub isolation: Isolation,
    /// A limited key signed the manifest.
    pub is_limited: bool,
    /// A node or a keeper stays in the platform's cgroup, where no stop of its host's unit can
    /// cut its parking short.
    pub is_program: bool,
    pub args: Vec<String>,
    /// A `FurtherFile` follows for each.
    pub file_names: Vec<String>,
}
