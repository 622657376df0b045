//! Made `keys.txt`, as a module of release 0.7's test `files`. Each line has a key and its value, in hex.
//! The volume was read after one file had lost its name, and while another was being truncated.

use crate::stored_format::{KINDS, LONG_AGO};
use crate::{Site, create, new_file};
use std::time::{Duration, UNIX_EPOCH};
use tallyguard_files::{AttributeChanges, CommitPace, InodeKind, OwnerNumber, ROOT};

#[test]
fn dump_keys() {
    let volume = Site::new().volume();
    let pace = CommitPace { bytes: 1, unacked_bytes: 1, blocks_in_a_step: 1, ..Default::default() };
    let files = tallyguard_files::FileSystem::open(volume.pipelined().clone(), pace).unwrap();
    for (name, kind) in KINDS {
        let target = if kind == InodeKind::Link { &b"directory/second"[..] } else { &[] };
        files.make((ROOT, name.as_bytes()), new_file(kind, target)).unwrap();
    }
    let [file, directory] =
        ["file", "directory"].map(|name| files.look_up((ROOT, name.as_bytes())).unwrap().0);
    files.link(file, (directory, b"second")).unwrap();
    files.write(file, 0, b"start").unwrap();
    files.write(file, 3 * 4096 + 2, b"end").unwrap();
    let changes = AttributeChanges {
        size: Some(20_000),
        permissions: Some(0o4751),
        user: Some(OwnerNumber::Other(70_000)),
        group: None,
        accessed: Some(UNIX_EPOCH - LONG_AGO),
        modified: Some(UNIX_EPOCH + Duration::new(1_800_000_000, 5)),
    };
    files.set_attributes(file, changes).unwrap();
    files.set_record("output", b"last words".into()).unwrap();
    files.write(create(&files, "removed"), 0, b"orphan").unwrap();
    files.remove_file((ROOT, b"removed")).unwrap();
    let cut = create(&files, "cut");
    (0..20).for_each(|block| files.write(cut, block * 4096, b"old").unwrap());
    files.acks().wait().unwrap();

    let pairs = std::thread::scope(|scope| {
        let to = AttributeChanges { size: Some(2), ..AttributeChanges::default() };
        scope.spawn(move || files.set_attributes(cut, to).unwrap());
        let mut dumps = std::iter::repeat_with(|| volume.scan("").unwrap());
        dumps.find(|pairs| pairs.iter().any(|(key, _)| key.starts_with(b"fs/t"))).unwrap()
    });
    let line = |(key, value)| format!("{} {}\n", hex::encode(key), hex::encode(value));
    let text: String = pairs.into_iter().map(line).collect();
    std::fs::write(std::env::var("DUMP").unwrap(), text).unwrap();
}
