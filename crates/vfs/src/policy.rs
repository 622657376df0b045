//! The SQL that a sealed database refuses, because it would get round the mesh.

use tallyguard_sdk::Error;

pub fn refused<T>(why: &str) -> Result<T, Error> {
    Err(Error::BadRequest(why.into()))
}

/// Why a pragma is refused, if it is.
pub fn refused_pragma(name: &[u8], value: &[u8]) -> Option<&'static str> {
    let is = |pragma: &str| name.eq_ignore_ascii_case(pragma.as_bytes());
    // SQLite takes any beginning of a journal mode's name for that mode.
    let means_off = !value.is_empty() && b"off".starts_with(&value.to_ascii_lowercase());
    if is("locking_mode") && value.eq_ignore_ascii_case(b"exclusive") {
        Some("a sealed database refuses exclusive locking, whose reads the mesh could not confirm")
    } else if is("journal_mode") && means_off {
        Some("a sealed database needs its journal, which is in memory, to undo a failed statement")
    } else if is("count_changes") {
        Some("a sealed database refuses count_changes, whose row would come before the ack")
    } else {
        None
    }
}

/// Whether setting a pragma has no effect. This one would leave `temp` with no file to guard.
pub fn is_ignored_pragma(name: &[u8]) -> bool {
    name.eq_ignore_ascii_case(b"temp_store")
}

/// Whether setting a pragma has no effect on a side database, whose cache the guard has sized.
pub fn is_ignored_side_pragma(name: &[u8]) -> bool {
    name.eq_ignore_ascii_case(b"cache_size") || name.eq_ignore_ascii_case(b"default_cache_size")
}

/// Whether `ATTACH` may open `file`, which is `None` if it is not a literal. `VACUUM` attaches `''`.
pub fn may_attach(file: Option<&[u8]>) -> bool {
    file == Some(b"")
}

pub const ATTACH_REFUSED: &str = "a sealed database shares a connection with no other file; open a \
    connection for each, or use ATTACH '' for a database in memory";

pub const UNWATCHED_REFUSED: &str = "a sealed database shares a connection with no other file, and \
    with no database whose backup it could not confirm; detach that, and keep temp_store = FILE";

pub const RETURNING_REFUSED: &str = "RETURNING gives its rows before the write is acked; \
    put the statement between BEGIN and COMMIT, and use the rows after that";

pub const BLOB_REFUSED: &str = "a blob is committed only when it is closed, where drivers drop the \
    error; open it for writing between BEGIN and COMMIT";

pub const OVERLAP_REFUSED: &str = "an earlier statement that writes has not finished, and has not \
    been committed; step it to its end, or reset it";

pub const CLOSURE_END_REFUSED: &str = "a closure is one transaction, and cannot commit it or roll it \
    back by itself; return or fail instead, or use a savepoint";

pub const TRANSACTION_ENDED: &str =
    "an earlier statement of this transaction failed, and made SQLite roll back";

pub const OUTDATED_REFUSED: &str = "an unfinished query holds this connection on an old state, which \
    another connection has changed since; step that query to its end, or reset it";

pub const SPOILT_REFUSED: &str = "an unfinished query holds this connection on a transaction that \
    the volume has failed; reset it";

pub const SNAPSHOT_LOST: &str = "SQLite has ended this call's snapshot halfway; repeat the call";

pub const CLOSURE_LEFT_OPEN: &str = "a closure has failed, and could not end its transaction";

pub const HOOKS_REFUSED: &str = "the connection's trace callback or progress handler was replaced, \
    and a sealed database needs both to confirm each statement; open a new connection";

pub const MMAP_REFUSED: &str = "this SQLite has memory mapping turned off, and a sealed database \
    needs its callback to confirm a backup; allow an mmap_size above zero";
