//! What the file server and the first process say to each other.

use serde::{Deserialize, Serialize};

/// From the file server.
#[derive(Debug, Serialize, Deserialize)]
pub enum EnclosureOrder {
    /// It is answered by [`ProgramStarted`].
    Start,
    /// It is answered by [`InnerSocket`].
    LendSocket,
    Terminate,
    Interrupt,
}

/// Comes with the reading end of the program's output, which ends once the whole enclosure has, and with
/// the mounted directory.
#[derive(Debug, Serialize, Deserialize)]
pub struct ProgramStarted;

/// Comes with a new TCP socket. It stays in the enclosure's network, wherever it is connected from.
#[derive(Debug, Serialize, Deserialize)]
pub struct InnerSocket;
