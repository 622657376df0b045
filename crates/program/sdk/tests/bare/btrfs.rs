//! Reserved room on a Btrfs that others fill.

use crate::{Site, append, load};
use std::fs::File;
use std::io::{Read, Write};
use std::process::{Command, Stdio};

/// Starts a log with a `header` of this length, fills the disk, and appends. None if no Btrfs can be mounted.
fn appends_on_a_full_disk(header: usize) -> Option<bool> {
    const MOUNT: &str = r#"truncate -s 120M "$0.image" && mkfs.btrfs -q "$0.image" >&2 &&
        mount -o loop "$0.image" "$0" && echo && cat"#;
    let (site, mut unshare) = (Site::new(), Command::new("unshare"));
    unshare.args(["-m", "sh", "-c", MOUNT]).arg(site.dir("btrfs"));
    let mut holder = unshare.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().ok()?;
    let outcome = holder.stdout.take()?.read_exact(&mut [0]).ok().map(|()| {
        let disk = format!("/proc/{}/root{}", holder.id(), site.dir("btrfs").display());
        let (owner, _) = site.mesh.boot_bare("notes", disk.as_ref()).unwrap().open(load).unwrap();
        let mut draft = owner.draft().unwrap();
        let mut log = draft.create("log").unwrap();
        log.reserve(1 << 20).and_then(|()| log.write_all(&vec![1; header])).unwrap();
        draft.sync(b"").unwrap().advance().unwrap();
        let mut filler = File::create(disk + "/filler").unwrap();
        for piece in [1 << 20, 4096, 4096] {
            while filler.write_all(&vec![0; piece]).is_ok() {}
            filler.sync_all().unwrap();
        }
        (0..20).all(|_| append(&owner, &log, &[2; 10_000]).is_ok())
    });
    holder.wait().unwrap();
    if outcome.is_none() {
        let note = b"SKIPPED a test of a full Btrfs: it needs root and mkfs.btrfs\n";
        std::io::stderr().write_all(note).unwrap();
    }
    outcome
}

#[test]
fn appends_go_on_into_reserved_room() {
    assert_ne!(appends_on_a_full_disk(5000), Some(false));
}

/// Btrfs keeps so short a file among its own records, and needs new room to move it out.
#[test]
#[should_panic = "no append was seen to succeed"]
fn known_issue_so_they_do_in_a_log_of_under_2_kib() {
    assert_eq!(appends_on_a_full_disk(100), Some(true), "no append was seen to succeed");
}
