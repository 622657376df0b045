//! A directory as one input. Files are only separated, so that any mutation is still a directory.

use std::sync::Arc;
use tallyguard_adversary::disk::Snapshot;

const SEPARATOR: &[u8] = b"\n====\n";

pub fn pack(files: &Snapshot) -> Vec<u8> {
    let parts = files.0.iter().flat_map(|(name, bytes)| [name.as_bytes(), bytes]);
    parts.collect::<Vec<_>>().join(SEPARATOR)
}

/// Keeps only the files whose name `is_ours`, which must rule out paths.
pub fn unpack(mut bytes: &[u8], is_ours: fn(&str) -> bool) -> Snapshot {
    let mut parts = Vec::new();
    while let Some(end) = bytes.windows(SEPARATOR.len()).position(|window| window == SEPARATOR) {
        parts.push(&bytes[..end]);
        bytes = &bytes[end + SEPARATOR.len()..];
    }
    parts.push(bytes);
    let files = parts.as_chunks().0.iter().filter_map(|[name, contents]| {
        let name = str::from_utf8(name).ok().filter(|name| is_ours(name))?;
        Some((name.to_owned(), Arc::new(contents.to_vec())))
    });
    Snapshot(files.collect())
}

/// Whether a file could have this name, and it is no path.
pub fn is_plain_name(name: &str) -> bool {
    (1..=255).contains(&name.len()) && !name.starts_with('.') && !name.contains(['/', '\0'])
}
