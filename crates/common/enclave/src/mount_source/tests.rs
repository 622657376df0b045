//! On made-up tables. A file, like the kernel's table after a rename, changes with no event.

use super::*;
use std::fs;
use std::io::{Seek, Write};

const ROOT: &str = "1 0 8:1 / /\n";
const POOL: &str = "2 1 8:2 / /pool\n";
const BIND: &str = "3 1 8:2 /v /srv/v\n";

fn table(lines: &[&str]) -> File {
    let mut file = tempfile::tempfile().unwrap();
    // No real mount has such an id, so this process does not take the table for its own.
    let unreal = |line: &&str| format!("900000{}", line.replacen(' ', " 900000", 1));
    file.write_all(String::from_iter(lines.iter().map(unreal)).as_bytes()).unwrap();
    file
}

/// Of a directory that is `within` a container's mount of `8:2 /v`, which the machine really has at `real`.
fn watch(within: &str, real: &Path, at_first: &[&str]) -> MountSource {
    let tables = [table(&["9 8 8:2 /v /data\n"]), table(at_first)];
    let mount = MountLine::with_id(&tables[0], 9_000_009).unwrap().unwrap();
    let dir = BoundDirectory { id: look_up(CWD, real).unwrap().0, mount, within: within.into() };
    let origin = dir.narrow(dir.origin(&tables).unwrap());
    MountSource { tables, dir, origin, lines: EVERY_LINE.into() }
}

/// For a process that cannot follow the machine's paths.
fn has_left(within: &str, at_first: &[&str], now: &[&str]) -> bool {
    has_left_for(&watch(within, "/".as_ref(), at_first), now)
}

fn has_left_for(watch: &MountSource, now: &[&str]) -> bool {
    let tables = [watch.tables[0].try_clone().unwrap(), table(now)];
    watch.dir.has_left(&watch.origin, &tables).unwrap()
}

/// The machine had the directory at `/pool/v` and `/srv/v`, and now has these mounts.
fn is_replaced_beside(lines: &[&str]) -> bool {
    has_left("", &[ROOT, POOL, BIND], lines)
}

#[test]
fn another_disk_at_any_of_a_directorys_paths_replaces_it() {
    assert!(is_replaced_beside(&[ROOT, POOL, BIND, "4 3 8:3 / /srv/v\n"]));
    assert!(is_replaced_beside(&[ROOT, POOL, "4 1 8:3 / /srv/v\n"]));
    assert!(is_replaced_beside(&[ROOT, POOL, BIND, "4 2 8:3 / /pool/v\n"]));
    assert!(is_replaced_beside(&[ROOT, POOL, BIND, "4 1 8:3 / /srv\n"]));
    assert!(is_replaced_beside(&[ROOT, POOL, BIND, "4 3 8:2 /copy /srv/v\n"]));
}

#[test]
fn a_folder_is_replaced_by_a_disk_that_has_come_since_its_mount_was_first_seen() {
    let disk = "4 2 8:3 / /pool/v/second\n";
    let has_moved = |at_first: &[&str], folder| has_left(folder, at_first, &[ROOT, POOL, disk]);
    assert!(has_moved(&[ROOT, POOL], "second"));
    assert!(has_moved(&[ROOT, POOL, "4 2 8:4 / /pool/v/old\n"], "second"));
    assert!(!has_moved(&[ROOT, POOL], "first"));
    assert!(!has_moved(&[ROOT, POOL, disk], "second"));
}

#[test]
fn other_ids_for_the_same_mounts_replace_nothing() {
    let renumbered = ["11 10 8:1 / /\n", "12 11 8:2 / /pool\n", "13 11 8:2 /v /srv/v\n"];
    assert!(!is_replaced_beside(&renumbered));
    assert!(is_replaced_beside(&[ROOT, POOL, BIND, "4 1 8:1 / /\n"]));
}

#[test]
fn nor_does_a_recursive_bind_above_it_or_a_mount_beneath_it() {
    let again = ["4 1 8:1 /srv /srv\n", "5 4 8:2 /v /srv/v\n"];
    assert!(!is_replaced_beside(&[ROOT, POOL, BIND, again[0], again[1]]));
    assert!(!is_replaced_beside(&[ROOT, POOL, "3 4 8:2 /v /srv/v\n", "4 1 8:3 / /srv/v\n"]));
}

#[test]
fn renaming_a_folder_above_a_mount_point_moves_the_directory() {
    let watch = watch("", "/".as_ref(), &[ROOT, "2 1 8:2 /v /srv/app/data\n", "3 1 8:3 / /mnt\n"]);
    assert!(!watch.has_moved().unwrap());
    assert_eq!(*watch.lines.lock().unwrap(), 2, "later mounts cost a write nothing");
    let (mut machines, mut renamed) =
        (&watch.tables[1], table(&[ROOT, "2 1 8:2 /v /srv/old/data\n"]));
    machines.rewind().and_then(|()| renamed.rewind()).unwrap();
    io::copy(&mut renamed, &mut machines).unwrap();
    assert!(watch.has_moved().unwrap(), "the rename went unseen");
}

#[test]
fn renaming_the_source_of_a_mount_above_the_directory_replaces_nothing() {
    let with = |above| [ROOT, above, "3 2 8:2 /v /srv/v\n"];
    assert!(!has_left("", &with("2 1 8:1 /a /srv\n"), &with("2 1 8:1 /b /srv\n")));
}

#[test]
fn it_stays_in_place_while_one_of_them_is_mounted() {
    assert!(!is_replaced_beside(&[ROOT, BIND, "4 1 8:3 / /mnt\n"]));
    assert!(!is_replaced_beside(&[ROOT, POOL]));
    assert!(is_replaced_beside(&[ROOT]));
}

#[test]
fn what_can_be_seen_at_a_lost_path_decides_whether_it_is_a_rival() {
    let scratch = tempfile::tempdir().unwrap();
    let folder = scratch.path().canonicalize().unwrap();
    let path = folder.join("v");
    fs::create_dir(&path).unwrap();
    let at_the_path = format!("3 1 8:2 /v {}\n", path.display());
    let watch = watch("", &path, &[ROOT, POOL, &at_the_path]);
    let (moved, covered) =
        ([ROOT, POOL], [ROOT, POOL, &format!("3 1 8:3 / {}\n", folder.display())]);
    fs::rename(&path, folder.join("old")).unwrap();
    assert!(has_left_for(&watch, &covered), "what a process with other mounts sees proves nothing");
    let own_root = statx(CWD, "/", AtFlags::empty(), StatxFlags::MNT_ID).unwrap().stx_mnt_id;
    let has_left_for = |watch: &MountSource, lines: &[&str]| {
        let (mut made_up, mut own) = (table(lines), tempfile::tempfile().unwrap());
        let text = made_up.rewind().and_then(|()| io::read_to_string(made_up)).unwrap();
        own.write_all(text.replace("9000001 ", &format!("{own_root} ")).as_bytes()).unwrap();
        watch.dir.has_left(&watch.origin, &[watch.tables[0].try_clone().unwrap(), own]).unwrap()
    };
    assert!(!has_left_for(&watch, &moved) && !has_left_for(&watch, &covered));
    fs::create_dir(&path).unwrap();
    assert!(!has_left_for(&watch, &moved) && !has_left_for(&watch, &covered));
    fs::write(path.join("copied"), "").unwrap();
    assert!(has_left_for(&watch, &moved) && has_left_for(&watch, &covered));
}

#[test]
#[should_panic(expected = "the container never used it")]
fn known_issue_a_disk_at_an_unused_path_that_cannot_be_seen_replaces_nothing() {
    assert!(!is_replaced_beside(&[ROOT, BIND, "4 1 8:3 / /pool\n"]), "the container never used it");
}
