//! The SQL that a sealed database refuses.

/// Why a pragma may not be given this value, if it may not.
pub fn refused_pragma(name: &[u8], value: &[u8]) -> Option<&'static str> {
    let is = |pragma: &str| name.eq_ignore_ascii_case(pragma.as_bytes());
    // SQLite takes any beginning of a journal mode's name for that mode.
    let means_off = !value.is_empty() && b"off".starts_with(&value.to_ascii_lowercase());
    if is("locking_mode") && value.eq_ignore_ascii_case(b"exclusive") {
        Some(
            "a sealed database refuses exclusive locking, which would keep a connection on an old state",
        )
    } else if is("journal_mode") && means_off {
        Some("a sealed database needs its journal, which is in memory, to undo a failed statement")
    } else {
        None
    }
}

/// Why `ATTACH` may not open `file`, which is `None` if it is not a literal. `VACUUM` attaches `''`.
pub fn refused_attachment(file: Option<&[u8]>) -> Option<&'static str> {
    (!matches!(file, Some(b"" | b":memory:"))).then_some(
        "a sealed database shares a connection with no other file; open a connection for each, or \
         use ATTACH '' for a database in memory",
    )
}
