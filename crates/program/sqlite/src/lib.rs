//! SQLite databases that their host can neither read, roll back nor fork.
//!
//! This engine owns a private SQLite, and serves Rust, C and Python by five rules:
//!
//! 1. No handle of SQLite's escapes.
//! 2. Each statement runs to its end before the next begins, and its rows are copied out.
//! 3. Each result, error and callback passes one gate, which asks the mesh.
//! 4. No commit reports success before its ack. It frees the write lock first, so commits share syncs.
//! 5. Only a [closure](transact)'s `tx` gives results without waiting.
//!
//! `docs/write/sqlite.md` has the program's duties and the limits.
//!
//! ```
//! # use tallyguard_sdk::testbed::{MemoryDisk, MemoryMesh};
//! # let (mesh, disk) = (MemoryMesh::new(1), MemoryDisk::default());
//! # let volume = mesh.open("keys", &disk)?;
//! let db = tallyguard_sqlite::open(volume.pipelined(), "keys.db")?;
//! db.execute_batch("CREATE TABLE keys (name TEXT); INSERT INTO keys VALUES ('first')")?;
//!
//! // Once a clone has taken over, this instance can no longer read.
//! let _clone = mesh.open("keys", &disk.snapshot())?;
//! let read = db.query_one("SELECT name FROM keys", [], |row| row.get::<_, String>(0));
//! assert_eq!(read.unwrap_err().code(), tallyguard_sdk::Code::Fenced);
//! # Ok::<(), tallyguard_sqlite::Error>(())
//! ```
#![warn(missing_docs)]

mod access;
mod closure;
mod code;
mod connection;
mod error;
mod functions;
mod gate;
mod mutex;
mod nesting;
mod options;
mod patience;
mod policy;
mod queue;
#[allow(unsafe_code)]
mod raw;
mod remainder;
mod review;
mod session;
mod settings;
mod storage;
mod text;
mod typed;
mod value;
mod whole;

pub use closure::{Closure, transact};
pub use connection::{Connection, MoreRows, Outside, Streamed};
pub use error::{Error, OptionalExtension, Result, SqlError, SqlErrorKind};
pub use functions::{Aggregate, CallbackResult, Collation, Function, NewAggregate, Scalar};
pub use gate::Withheld;
pub use options::ConnectionOptions;
pub use raw::{is_complete, real_to_text, sqlite_version};
#[doc(hidden)]
pub use settings::SettingsRule;
pub use text::{StatementKind, parameter_names};
pub use typed::*;
pub use value::{BlobPlace, Column, Output, Value, ValueRef, Values};

use storage::Namespace;
use tallyguard_sdk::Volume;
use value::ChangeCounts;

/// Opens the database called `name` in `volume`. It is empty until its first commit.
///
/// A volume may hold many databases, and each may have many connections.
pub fn open(volume: &Volume, name: &str) -> Result<Connection> {
    // It is no URI here, and a program that meant one would get another database than it expects.
    if name.starts_with("file:") {
        return Err(Error::refusal(&format!("{name:?} cannot be the name of a sealed database")));
    }
    Connection::open(volume, name.as_bytes(), ConnectionOptions::default())
}

/// Whether `volume` has a database of this name with a commit.
pub fn database_exists(volume: &Volume, name: impl AsRef<[u8]>) -> Result<bool> {
    Ok(Namespace::of(volume)?.exists(name.as_ref())?)
}

/// Removes a database from `volume`, if it is there. No connection may have it open.
pub fn delete_database(volume: &Volume, name: impl AsRef<[u8]>) -> Result<()> {
    Ok(Namespace::of(volume)?.delete(name.as_ref())?)
}
