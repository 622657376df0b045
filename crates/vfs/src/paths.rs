//! The paths by which SQLite knows a sealed database.
//!
//! ```text
//! NAME                      as a program gives it
//! tallyguard:sealed/NAME    in a URI that a framework is given; no other VFS opens this
//! tallyguard:7:PATH         the full path of either, which differs for each connection
//! ```
//!
//! No name starts with `tallyguard:`, so no path stands for two databases.
//!
//! A URI spells an unusual byte as `~` and two hex digits. It has no `%`, which SQLAlchemy decodes
//! before SQLite does, so that the names `a%2Db` and `a-b` would open one database.

use std::sync::atomic::{AtomicU64, Ordering};
use tallyguard_sdk::Error;

const MAX_NAME: usize = 255;
/// Room for a name, with what this module and SQLite add to it.
pub const MAX_PATH: usize = 1024;
const RESERVED: &str = "tallyguard:";
const SEALED: &str = "tallyguard:sealed/";

/// Refuses what cannot be the name of a sealed database.
pub fn check_name(name: &[u8]) -> Result<(), Error> {
    let is_journal = name.ends_with(b"-journal") || name.ends_with(b"-wal");
    let is_reserved = name.starts_with(RESERVED.as_bytes()) || name == b":memory:";
    if (1..=MAX_NAME).contains(&name.len()) && !name.contains(&0) && !is_journal && !is_reserved {
        return Ok(());
    }
    Err(Error::BadRequest(format!(
        "a database's name has 1 to {MAX_NAME} bytes, none of them zero, does not start with \
         {RESERVED} or end in -journal or -wal, and is not :memory:"
    )))
}

/// A URI that opens the database `name` through the VFS `vfs`, and cannot open a plain file.
pub fn uri(vfs: &str, name: &[u8]) -> Result<String, Error> {
    check_name(name)?;
    // A framework that takes it for a path would resolve the names `.` and `..`.
    let marks: &[u8] = if name.starts_with(b".") { b"_-" } else { b"._-" };
    let escape = |&byte: &u8| match byte.is_ascii_alphanumeric() || marks.contains(&byte) {
        true => char::from(byte).to_string(),
        false => format!("~{byte:02X}"),
    };
    Ok(format!("file:{SEALED}{}?vfs={vfs}", name.iter().map(escape).collect::<String>()))
}

/// The name in the path of a [`uri`], if it is one.
fn name_in_uri(path: &[u8]) -> Option<Vec<u8>> {
    let mut parts = path.strip_prefix(SEALED.as_bytes())?.split(|&byte| byte == b'~');
    let mut name = parts.next()?.to_vec();
    for part in parts {
        let (digits, rest) = part.split_at_checked(2)?;
        name.push(u8::from_str_radix(str::from_utf8(digits).ok()?, 16).ok()?);
        name.extend(rest);
    }
    Some(name)
}

/// Whether `path` was made from a [`uri`], whatever a framework has put before it.
pub fn is_from_uri(path: &[u8]) -> bool {
    path.windows(SEALED.len()).any(|part| part == SEALED.as_bytes())
}

/// A path for `path`'s database that no other connection has.
///
/// Connections with equal paths could share a cache, and one could then read under a lock that
/// another took long ago.
pub fn full_path(path: &[u8]) -> Result<Vec<u8>, Error> {
    static NEXT: AtomicU64 = AtomicU64::new(1);
    check_name(name_in_uri(path).as_deref().unwrap_or(path))?;
    Ok([format!("{RESERVED}{}:", NEXT.fetch_add(1, Ordering::Relaxed)).as_bytes(), path].concat())
}

/// The name in a full path, or a name itself. `is_uri` says that the path came in a URI.
pub fn database_name(path: &[u8], is_uri: bool) -> Result<Vec<u8>, Error> {
    let unnumbered = path.strip_prefix(RESERVED.as_bytes()).and_then(|numbered| {
        let digits = numbered.iter().take_while(|byte| byte.is_ascii_digit()).count();
        numbered[digits..].strip_prefix(b":")
    });
    let path = unnumbered.unwrap_or(path);
    let name = name_in_uri(path).filter(|_| is_uri).unwrap_or_else(|| path.to_vec());
    check_name(&name).map(|()| name)
}
