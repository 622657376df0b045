//! Hashing a large file on several cores. On one, that is the longest step in creating a volume.

use crate::waiting::in_parallel;
use blake3::Hasher;
use blake3::hazmat::{self, ChainingValue, HasherExt, Mode};
use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::Path;
use tallyguard_platform::MAX_IMAGE;
use tallyguard_protocol::ids::Hash;

/// The most bytes for one thread.
const PART: u64 = 8 << 20;
const READ_SIZE: usize = 64 << 10;

/// What [`tallyguard_platform::measure`] gives.
pub(crate) fn measure(path: &Path) -> io::Result<Hash> {
    let file = File::open(path)?;
    let length = file.metadata()?.len();
    if length <= PART || length > MAX_IMAGE {
        return tallyguard_platform::measure(path);
    }
    let [left, right] = halves(&file, 0..length)?;
    Ok(Hash(hazmat::merge_subtrees_root(&left, &right, Mode::Hash).into()))
}

fn halves(file: &File, Range { start, end }: Range<u64>) -> io::Result<[ChainingValue; 2]> {
    let middle = start + hazmat::left_subtree_len(end - start);
    let mut hashed = in_parallel([start..middle, middle..end], |half| subtree(file, half));
    Ok([hashed.remove(0)?, hashed.remove(0)?])
}

fn subtree(file: &File, bytes: Range<u64>) -> io::Result<ChainingValue> {
    if bytes.end - bytes.start > PART {
        let [left, right] = halves(file, bytes)?;
        return Ok(hazmat::merge_subtrees_non_root(&left, &right, Mode::Hash));
    }
    let (mut hasher, mut buffer) = (Hasher::new(), vec![0; READ_SIZE]);
    hasher.set_input_offset(bytes.start);
    for at in bytes.clone().step_by(READ_SIZE) {
        let piece = &mut buffer[..READ_SIZE.min((bytes.end - at) as usize)];
        file.read_exact_at(piece, at)?;
        hasher.update(piece);
    }
    Ok(hasher.finalize_non_root())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_file_of_any_length_gets_the_platforms_hash() {
        let file = tempfile::NamedTempFile::new().unwrap();
        let mut bytes = vec![0; 5 * PART as usize];
        Hasher::new().finalize_xof().fill(&mut bytes);
        std::fs::write(&file, bytes).unwrap();
        for length in [5 * PART - 77, 4 * PART, 2 * PART + 1024, 2 * PART, PART + 1, PART, 0] {
            file.as_file().set_len(length).unwrap();
            let expected = tallyguard_platform::measure(file.path()).unwrap();
            assert_eq!(measure(file.path()).unwrap(), expected, "{length}");
        }
    }
}
