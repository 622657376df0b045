//! SQLite databases that their host can neither read, roll back nor fork, through [`rusqlite`].
//!
//! A commit returns once it is acked, and each query starts by asking the mesh whether this
//! instance still owns the volume. `docs/write/sqlite.md` has the details and the limits.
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
//! let error = tallyguard_sqlite::Error::from(read.unwrap_err());
//! assert_eq!(error.code(), tallyguard_sdk::Code::Fenced);
//! # Ok::<(), tallyguard_sqlite::Error>(())
//! ```
#![forbid(unsafe_code)]
#![warn(missing_docs)]

mod error;
mod withheld;

pub use error::Error;
pub use rusqlite;
pub use tallyguard_vfs::{Vfs, is_about_rows};
pub use withheld::{Pipelined, Withheld, transact};

use rusqlite::{Connection, OpenFlags};
use tallyguard_sdk::Volume;
use tallyguard_vfs::Library;

/// Opens the database called `name` in `volume`. It is empty until its first commit.
///
/// A volume may hold many databases, and each may have many connections.
pub fn open(volume: &Volume, name: &str) -> Result<Connection, Error> {
    tallyguard_vfs::check_name(name.as_bytes())?;
    // SQLite would take it for a URI, which could open a database that is not sealed.
    if name.starts_with("file:") {
        let why = format!("{name:?} cannot be the name of a sealed database");
        return Err(tallyguard_sdk::Error::BadRequest(why).into());
    }
    let vfs = register(volume)?;
    Ok(Connection::open_with_flags_and_vfs(name, OpenFlags::default(), vfs.name())?)
}

/// The volume's VFS, for deleting a database, or for opening one with other flags or from a pool.
pub fn register(volume: &Volume) -> Result<Vfs, Error> {
    Ok(Vfs::register(Library::LINKED, volume)?)
}
