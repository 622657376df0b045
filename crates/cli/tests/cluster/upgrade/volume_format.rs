//! A volume of release 0.6's real `kv`, which today's takes over in place and writes in version 4.

use super::running::binary_of;
use crate::support::{Dev, Program, run};
use std::fs::{self, File};
use std::io::BufReader;
use std::path::Path;
use tallyguard_adversary::disk::Snapshot;
use tallyguard_layout::{Damage, FileKind, FileName, Needs, Unverified};

/// It knows only what `volume inspect` prints, and what is in the directory.
fn verify(mesh: &Dev, disk: &Path) -> Result<Needs, Unverified> {
    let head = run(&mut mesh.command(&["volume", "inspect", "v", "--json"])).ok().json();
    let [volume, digest] = ["id", "digest"].map(|field| head[field].as_str().unwrap());
    let names = fs::read_dir(disk).unwrap().map(|entry| entry.unwrap().file_name());
    let files = Vec::from_iter(names.filter_map(|name| FileName::parse(name.to_str()?)));
    let open = |file: FileName| File::open(disk.join(file.to_string())).map(BufReader::new);
    tallyguard_layout::verify(volume.parse().unwrap(), digest.parse().unwrap(), &files, open)
}

#[test]
fn one_write_lets_a_party_with_no_key_verify_it_and_bars_the_old_release() {
    let Some(release) = binary_of("0.6") else { return };
    let mesh = Dev::start(&["--nodes", "3"]);
    let (disk, value) = (mesh.scratch("disk"), "x".repeat(400 << 10));
    let old_kv = || {
        let mut kv = tallyguard_platform::tied_command(&release);
        kv.args(["run", "kv", "--volume", "v", "--mesh"]).arg(&mesh.dir).arg("--disk").arg(&disk);
        Program::start(&mut kv)
    };
    let mut kv = old_kv().booted();
    (0..26).for_each(|write| _ = kv.put(&(write % 8).to_string(), &value));
    assert_eq!(kv.finish(), Some(0));
    assert!(matches!(verify(&mesh, &disk), Err(Unverified::Damaged(_, Damage::Keyed(3)))));

    // A launch that only reads changes nothing, so the old release still boots.
    let mut kv = mesh.kv("v", &disk).booted();
    assert_eq!((kv.get("7").as_ref(), kv.finish()), (Some(&value), Some(0)));
    let mut kv = old_kv().booted();
    kv.put("old", "1");
    assert_eq!(kv.finish(), Some(0));

    let before = Snapshot::of_dir(&disk).unwrap();
    for launch in ["1", "2"] {
        let mut kv = mesh.kv("v", &disk).booted();
        kv.put("new", launch);
        verify(&mesh, &disk).unwrap();
    }
    let (needs, after) = (verify(&mesh, &disk).unwrap(), Snapshot::of_dir(&disk).unwrap());
    let kinds = Vec::from_iter(needs.files().map(|listed| listed.file.kind));
    assert_eq!(kinds, [&[FileKind::Checkpoint][..], &[FileKind::Log; 4]].concat());
    assert!(before.0.iter().all(|(name, bytes)| after.0[name] == *bytes));

    for listed in needs.files() {
        let (path, length) = (disk.join(listed.file.to_string()), listed.length as usize);
        let bytes = fs::read(&path).unwrap();
        for at in [8, 50, length / 2, length - 1] {
            fs::write(&path, [&bytes[..at], &[!bytes[at]], &bytes[at + 1..]].concat()).unwrap();
            assert!(
                matches!(verify(&mesh, &disk), Err(Unverified::Damaged(it, _)) if it == listed.file)
            );
        }
        fs::write(path, bytes).unwrap();
    }

    let refused = old_kv();
    assert!(refused.boot.to_string().contains("format version 4"), "{}", refused.boot);
    refused.refused("corrupt", 5);
    assert!(Snapshot::of_dir(&disk).unwrap() == after);
    let mut kv = mesh.kv("v", &disk).booted();
    assert_eq!(["0", "old", "new"].map(|key| kv.get(key).unwrap()), [&value, "1", "2"]);
}
