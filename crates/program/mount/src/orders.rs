//! What the file server and the first process say to each other.

use serde::{Deserialize, Serialize};

/// From the file server.
#[derive(Debug, Serialize, Deserialize)]
pub enum EnclosureOrder {
    /// It is answered by [`ProgramStarted`], and then by [`ProgramRuns`] unless the enclosure ends.
    Start,
    /// It is answered by [`InnerSocket`].
    LendSocket,
    /// Of the program's main thread. It is answered by [`WrittenBytes`].
    ReadWrite {
        offset: u64,
    },
    Terminate,
    Interrupt,
}

/// Comes with the program's pidfd, since the two processes have different numbers for it.
#[derive(Debug, Serialize, Deserialize)]
pub struct ProgramRuns;

/// Comes with a file, which holds the bytes if they were read.
#[derive(Debug, Serialize, Deserialize)]
pub enum WrittenBytes {
    Read,
    /// The call is not one that stays whole.
    LeftAlone,
    Unreadable,
}

/// Comes with the reading end of the program's output, which ends once the whole enclosure has, and with
/// the mounted directory.
#[derive(Debug, Serialize, Deserialize)]
pub struct ProgramStarted;

/// Comes with a new TCP socket. It stays in the enclosure's network, wherever it is connected from.
#[derive(Debug, Serialize, Deserialize)]
pub struct InnerSocket;
