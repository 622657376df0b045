//! Recognising a program that was built with the SDK of release 0.1 or 0.2.
//!
//! Such a program refuses the nodes of a mesh whose keys name it, with an error that blames the
//! nodes. It tells neither its platform nor the cell what it is, so only its files can show that.

use aho_corasick::AhoCorasick;
use std::fs::File;
use std::path::Path;

/// From two errors of `tallyguard_protocol::signed::Untrusted`.
const IN_EVERY_RELEASE: &str = "is not signed by the expected key";
const SINCE_KEYS_NAME_A_MESH: &str = "was not authorised for this mesh";

pub const WHY_IT_FAILS: &str = "was built with release 0.1 or 0.2, which cannot check keys that \
    name their mesh, and so takes such a mesh's nodes for not attested. Rebuild it with this release";

/// The first of a program's files that holds the old SDK. One that is compressed goes unnoticed.
pub fn find_among<'a>(files: impl IntoIterator<Item = &'a Path>) -> Option<&'a Path> {
    let texts = [IN_EVERY_RELEASE, SINCE_KEYS_NAME_A_MESH];
    let searcher = AhoCorasick::new(texts).expect("two short texts");
    files.into_iter().find(|path| {
        let mut is_found = [false; 2];
        let matches = File::open(path).map(|file| searcher.stream_find_iter(file));
        for found in matches.into_iter().flatten().map_while(Result::ok) {
            is_found[found.pattern().as_usize()] = true;
        }
        is_found == [true, false]
    })
}

#[cfg(test)]
mod tests {
    use super::*;
    use tallyguard_protocol::signed::Untrusted;

    #[test]
    fn the_texts_are_those_that_todays_sdk_holds() {
        assert!(Untrusted::Signature("").to_string().contains(IN_EVERY_RELEASE));
        assert!(Untrusted::OtherMesh("").to_string().contains(SINCE_KEYS_NAME_A_MESH));
    }
}
