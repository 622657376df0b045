//! The keys that a release stored for a directory open in every later one. Never remake the fixture.

use crate::{Site, create};
use std::time::{Duration, UNIX_EPOCH};
use tallyguard_files::{CommitPace, FileOwner, InodeKind, OwnerNumber, ROOT};

pub const KINDS: [(&str, InodeKind); 7] = [
    ("file", InodeKind::File),
    ("directory", InodeKind::Directory { parent: ROOT }),
    ("link", InodeKind::Link),
    ("pipe", InodeKind::Pipe),
    ("socket", InodeKind::Socket),
    ("terminal", InodeKind::CharacterDevice(300)),
    ("disk", InodeKind::BlockDevice(400)),
];
pub const LONG_AGO: Duration = Duration::new(1000, 7);

#[test]
fn a_directory_of_release_0_7_opens_whole_and_its_removals_are_finished() {
    let site = Site::new();
    let volume = site.volume();
    for line in include_str!("../release-0.7/keys.txt").lines() {
        let mut parts = line.split(' ').map(|part| hex::decode(part).unwrap());
        volume.put(parts.next().unwrap(), parts.next().unwrap_or_default()).unwrap();
    }
    let files = site.boot(CommitPace::default()).unwrap();
    let find = |directory, name: &str| files.look_up((directory, name.as_bytes())).unwrap();
    let read = |name| files.read(find(ROOT, name).0, 0, 1 << 20).unwrap();

    let listed = files.list(ROOT).unwrap();
    assert_eq!(listed.len(), KINDS.len() + 1);
    for (name, kind) in KINDS {
        assert_eq!(find(ROOT, name).1.kind, kind);
        assert!(listed.iter().any(|it| it.name == name.as_bytes() && it.kind == kind));
    }
    let (number, file) = find(ROOT, "file");
    assert_eq!(find(find(ROOT, "directory").0, "second").0, number);
    let owner = FileOwner { user: OwnerNumber::Other(70_000), group: OwnerNumber::Launch };
    assert_eq!((file.permissions, file.owner, file.links), (0o4751, owner, 2));
    let modified = UNIX_EPOCH + Duration::new(1_800_000_000, 5);
    assert_eq!((file.accessed, file.modified), (UNIX_EPOCH - LONG_AGO, modified));
    assert!(read("file") == [&b"start"[..], &[0; 12_285], b"end", &[0; 7707]].concat());
    assert_eq!(read("link"), b"directory/second");
    assert_eq!(files.record("output").unwrap(), b"last words");

    let cut = find(ROOT, "cut").0;
    assert!(files.attributes(cut - 1).is_err(), "the file with no name has stayed");
    files.allocate(cut, 0, 100_000).unwrap();
    assert!(read("cut") == [&b"ol"[..], &[0; 99_998]].concat());
    assert_eq!(create(&files, "new"), cut + 1);
}
