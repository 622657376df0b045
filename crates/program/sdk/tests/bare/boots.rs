use crate::site::{await_proof, proofs_and_files};
use crate::{Site, files, load, save, stage};
use std::fs;
use std::io::Write;
use std::path::Path;
use std::time::{Duration, Instant};
use tallyguard_protocol::record::VolumeState;
use tallyguard_sdk::{Code, Error};

#[test]
fn a_wrong_disk_is_refused_with_its_reason_and_the_owner_goes_on() {
    let site = Site::new();
    let (owner, _) = site.open("disk").unwrap();
    save(&owner, "old").unwrap();
    site.copy("disk", "old");
    save(&owner, "new").unwrap();
    ["flipped", "swapped", "renamed"].iter().for_each(|copy| site.copy("disk", copy));
    let only_file = |dir| files(&site.dir(dir)).remove(0);
    let mut bytes = fs::read(only_file("flipped")).unwrap();
    bytes[34] ^= 1;
    fs::write(only_file("flipped"), bytes).unwrap();
    // The old note opens with the volume's key, so only the head can give it away.
    fs::copy(only_file("old"), only_file("swapped")).unwrap();
    fs::rename(only_file("renamed"), only_file("renamed").with_extension("other")).unwrap();

    for (dir, reason) in [
        ("old", Code::Stale),
        ("empty", Code::Missing),
        ("flipped", Code::Corrupt),
        ("swapped", Code::Corrupt),
        ("renamed", Code::Corrupt),
    ] {
        let before = files(&site.dir(dir));
        assert_eq!(site.open(dir).unwrap_err().code(), reason, "{dir}");
        assert_eq!(files(&site.dir(dir)), before);
        owner.confirm().unwrap();
    }
}

#[test]
fn a_program_cannot_start_empty_or_claim_with_an_old_proof_once_a_state_is_acked() {
    let site = Site::new();
    let mut early = site.mesh.boot_bare("notes", &site.dir("disk")).unwrap();
    let empty_head = early.head().unwrap();
    let (owner, _) = site.open("disk").unwrap();
    save(&owner, "note").unwrap();

    assert!(early.claim(empty_head.verify_empty()).unwrap().is_none());
    assert_eq!(early.head().unwrap().verify_empty().unwrap_err().code(), Code::Missing);
    assert_eq!(early.claim(empty_head.verify_empty()).unwrap_err().code(), Code::BadRequest);
    owner.confirm().unwrap();
}

#[test]
fn a_boot_whose_file_is_replaced_under_it_looks_again_and_raises_no_alarm() {
    let site = Site::new();
    let (owner, _) = site.open("disk").unwrap();
    save(&owner, "first").unwrap();
    let mut looks = 0;
    let opened = site.mesh.boot_bare("notes", &site.dir("disk")).unwrap().open(|head| {
        looks += 1;
        if looks == 1 {
            save(&owner, "second").unwrap();
        }
        load(head)
    });
    assert_eq!((opened.unwrap().1.as_str(), looks), ("second", 2));
}

#[test]
fn a_takeover_ends_though_the_owner_writes_before_every_claim() {
    let site = Site::new();
    let (owner, _) = site.open("disk").unwrap();
    let mut acked = 0;
    save(&owner, "0").unwrap();
    let opened = site.mesh.boot_bare("notes", &site.dir("disk")).unwrap().open(|head| {
        let loaded = load(head);
        acked += u32::from(save(&owner, &(acked + 1).to_string()).is_ok());
        loaded
    });
    assert_eq!(opened.unwrap().1, acked.to_string());
    assert_eq!(owner.confirm(), Err(Error::Fenced));
}

/// A link moves a file's change time, just as a copy over it does.
#[test]
fn a_takeover_ends_though_a_file_is_linked_during_every_load() {
    let site = Site::new();
    let (owner, _) = site.open("disk").unwrap();
    save(&owner, "note").unwrap();
    let (note, link) = (files(&site.dir("disk")).remove(0), site.dir("backup").join("note"));
    let opened = site.mesh.boot_bare("notes", &site.dir("disk")).unwrap().open(|head| {
        fs::hard_link(&note, &link).and_then(|()| fs::remove_file(&link))?;
        load(head)
    });
    assert_eq!(owner.confirm().is_err(), opened.is_ok());
    assert!(site.open("disk").is_ok_and(|(_, note)| note == "note"));
    opened.unwrap();
}

#[test]
fn a_boot_whose_file_is_linked_during_every_load_fences_nobody_in_vain() {
    let site = Site::new();
    let (owner, _) = site.open("disk").unwrap();
    save(&owner, "note").unwrap();
    let link = site.dir("backup").join("note");
    let opened = site.mesh.boot_bare("notes", &site.dir("disk")).unwrap().open(|head| {
        let loaded = load(head);
        save(&owner, "note").ok();
        for file in files(&site.dir("disk")) {
            fs::hard_link(file, &link).and_then(|()| fs::remove_file(&link))?;
        }
        loaded
    });
    assert!(opened.is_ok() || owner.confirm().is_ok(), "no instance is left");
}

#[test]
#[should_panic = "Unavailable(Contested)"]
fn known_issue_a_boot_ends_though_a_large_file_is_linked_during_every_load() {
    let site = Site::new();
    let (owner, _) = site.open("disk").unwrap();
    let (born, _) = crate::start_log(&owner, b"record");
    owner.close().unwrap();
    site.hosts_file("disk", "log").set_len(129 << 20).unwrap();
    let (log, link) = (files(&site.dir("disk")).remove(0), site.dir("backup").join("log"));
    let opened = site.mesh.boot_bare("notes", &site.dir("disk")).unwrap().open(|head| {
        fs::hard_link(&log, &link).and_then(|()| fs::remove_file(&link))?;
        Ok((head.verify(b"")?, head.open(born, "log")?))
    });
    opened.unwrap();
}

/// The file has its length and its bytes of before the load again, as when the cache has lost a copy over it.
#[test]
fn no_claim_rests_on_bytes_that_a_file_had_only_during_the_load() {
    let site = Site::new();
    let (owner, _) = site.open("disk").unwrap();
    save(&owner, "note").unwrap();
    site.copy("disk", "copy");
    let note = files(&site.dir("copy")).remove(0);
    let sound = fs::read(&note).unwrap();
    let damaged = Vec::from_iter(sound.iter().map(|byte| !byte));
    fs::write(&note, &damaged).unwrap();
    let opened = site.mesh.boot_bare("notes", &site.dir("copy")).unwrap().open(|head| {
        fs::write(&note, &sound)?;
        let loaded = load(head);
        fs::write(&note, &damaged)?;
        loaded
    });
    assert_eq!(opened.unwrap_err().code(), Code::Unavailable);
    owner.confirm().unwrap();
}

#[test]
fn a_takeover_ends_though_the_owner_replaces_the_heads_file_before_every_load() {
    let site = Site::new();
    let (owner, _) = site.open("disk").unwrap();
    let mut acked = 0;
    save(&owner, "0").unwrap();
    let opened = site.mesh.boot_bare("notes", &site.dir("disk")).unwrap().open(|head| {
        acked += u32::from(save(&owner, &(acked + 1).to_string()).is_ok());
        load(head)
    });
    assert_eq!(opened.unwrap().1, acked.to_string());
    assert_eq!(owner.confirm(), Err(Error::Fenced));
}

#[test]
fn a_takeover_ends_though_the_heads_file_goes_before_the_mesh_has_answered() {
    let site = Site::new();
    let (owner, _) = site.open("disk").unwrap();
    save(&owner, "note").unwrap();
    let dir = site.dir("disk").canonicalize().unwrap();
    let is_held = |file: &Path| {
        let mut targets = fs::read_dir("/proc/self/fd").unwrap().flatten();
        targets.any(|it| it.path().read_link().is_ok_and(|target| target == file))
    };
    let mut boot = site.mesh.boot_bare("notes", &dir).unwrap();
    let mut head = boot.head().unwrap();
    while save(&owner, "note").is_ok() {
        let checked = load(&head).map(|it| it.0);
        let note = files(&dir).remove(0);
        let aside = site.dir("aside").join("note");
        let silent_mesh = site.mesh.cell();
        let has_ended = std::thread::scope(|threads| {
            let round = threads.spawn(|| boot.claim(checked).and_then(|_| boot.head()));
            // The boot looks at the directory for a second, in every round but its first.
            let start = Instant::now();
            while !is_held(&note) && start.elapsed() < Duration::from_secs(2) {
                std::thread::yield_now();
            }
            fs::rename(&note, &aside).unwrap();
            drop(silent_mesh);
            round.join().unwrap()
        });
        fs::rename(&aside, &note).unwrap();
        head = has_ended.unwrap();
    }
    assert_eq!(owner.confirm(), Err(Error::Fenced));
    assert_eq!(boot.open(load).unwrap().1, "note");
}

#[test]
fn an_owner_keeps_just_the_files_that_a_boot_is_to_load_and_only_while_that_lasts() {
    let site = Site::new();
    let (owner, _) = site.open("disk").unwrap();
    save(&owner, "missed").unwrap();
    let mut boot = site.mesh.boot_bare("notes", &site.dir("disk")).unwrap();
    let missed = boot.head().unwrap();
    save(&owner, "kept").unwrap();
    assert!(boot.claim(load(&missed).map(|it| it.0)).unwrap().is_none());
    let head = boot.head().unwrap();
    (0..5).for_each(|_| _ = save(&owner, "later").unwrap());
    assert_eq!((load(&head).unwrap().1.as_str(), owner.files().len()), ("kept", 1));
    assert_eq!(files(&site.dir("disk")).len(), 3, "two notes, and a list");
    drop(boot);
    save(&owner, "last").unwrap();
    assert_eq!(files(&site.dir("disk")).len(), 1);
}

#[test]
fn a_boot_that_finds_damage_behind_a_busy_owners_newest_file_fences_nobody() {
    let site = Site::new();
    let (owner, _) = site.open("disk").unwrap();
    save(&owner, "note").unwrap();
    let refused = site.mesh.boot_bare("notes", &site.dir("disk")).unwrap().open(|head| {
        save(&owner, "note").unwrap();
        load(head).and_then(|_| head.verify(b"damaged")).map(|verified| (verified, ()))
    });
    assert!(refused.is_err());
    owner.confirm().unwrap();
}

#[test]
fn no_claim_rests_on_a_file_that_the_boot_held_and_that_was_deleted() {
    let site = Site::new();
    let (owner, _) = site.open("disk").unwrap();
    save(&owner, "first").unwrap();
    let mut looks = 0;
    let refused = site.mesh.boot_bare("notes", &site.dir("disk")).unwrap().open(|head| {
        looks += 1;
        match looks {
            // Beside its owner, a boot holds files from its second miss on.
            1 | 2 => {
                return save(&owner, "later").and_then(|_| head.verify(b"missed")).and(load(head));
            }
            3 => files(&site.dir("disk")).iter().try_for_each(fs::remove_file)?,
            _ => {}
        }
        load(head)
    });
    assert_eq!(refused.unwrap_err().code(), Code::Missing);
    owner.confirm().unwrap();
}

#[test]
fn a_copy_that_keeps_up_but_lacks_a_file_that_the_loader_needs_fences_nobody() {
    let site = Site::new();
    let (owner, _) = site.open("disk").unwrap();
    let mut draft = owner.draft().unwrap();
    draft.create("page").unwrap();
    let born = draft.sync(b"").unwrap().advance().unwrap();
    let keep_up = || {
        save(&owner, "note").unwrap();
        files(&site.dir("copy")).iter().for_each(|file| fs::remove_file(file).unwrap());
        site.copy("disk", "copy");
        fs::remove_file(&files(&site.dir("copy"))[0]).unwrap();
    };
    keep_up();
    let refused = site.mesh.boot_bare("notes", &site.dir("copy")).unwrap().open(|head| {
        keep_up();
        head.open(born, "page").and_then(|_| load(head))
    });
    assert!(refused.is_err());
    owner.confirm().unwrap();
}

#[test]
fn a_copy_that_lags_and_lacks_a_file_that_the_loader_needs_fences_nobody() {
    let site = Site::new();
    let (owner, _) = site.open("disk").unwrap();
    let mut draft = owner.draft().unwrap();
    draft.create("page").unwrap();
    let born = draft.sync(b"").unwrap().advance().unwrap();
    let follow = || {
        site.copy("disk", "copy");
        fs::remove_file(&files(&site.dir("copy"))[0]).unwrap();
        save(&owner, "note").ok();
    };
    (0..2).for_each(|_| follow());
    let refused = site.mesh.boot_bare("notes", &site.dir("copy")).unwrap().open(|head| {
        follow();
        load(head).and_then(|loaded| head.open(born, "page").map(|_| loaded))
    });
    assert!(refused.is_err());
    owner.confirm().unwrap();
}

/// After each load, the owner saves `writes` notes. The copy has just the files of `lag` loads ago.
fn take_over_on_a_mirror(lag: usize, writes: usize) -> Result<(), Error> {
    let site = Site::new();
    let (owner, _) = site.open("disk").unwrap();
    let mut passes = 0_usize;
    let mut follow = || {
        (0..writes).for_each(|_| drop(save(&owner, "note")));
        site.copy("disk", &passes.to_string());
        let due = passes.saturating_sub(lag).to_string();
        if !site.dir("copy").join(files(&site.dir(&due))[0].file_name().unwrap()).exists() {
            files(&site.dir("copy")).iter().for_each(|file| fs::remove_file(file).unwrap());
            site.copy(&due, "copy");
        }
        passes += 1;
        // The next head is not one of the copy's states.
        (1..writes).for_each(|_| drop(save(&owner, "note")));
    };
    (0..=lag).for_each(|_| follow());
    let opened = site.mesh.boot_bare("notes", &site.dir("copy")).unwrap().open(|head| {
        let loaded = load(head);
        follow();
        loaded
    });
    assert_eq!(owner.confirm().is_err(), opened.is_ok());
    opened.map(drop)
}

#[test]
fn a_whole_copy_that_lags_is_refused_and_fences_nobody() {
    for (lag, writes) in [(1, 1), (18, 1), (0, 2)] {
        take_over_on_a_mirror(lag, writes).unwrap_err();
    }
}

/// The first looks find a whole head, since the copy took each log before any append.
#[test]
fn a_copy_that_takes_each_file_once_boots_or_fences_nobody() {
    let site = Site::new();
    let (owner, _) = site.open("disk").unwrap();
    let write = || {
        let mut first = owner.draft()?;
        let mut log = first.replace("log")?;
        first.sync(b"")?.advance()?;
        // The log is the only new file.
        let new = files(&site.dir("disk")).pop().unwrap();
        fs::copy(&new, site.dir("copy").join(new.file_name().unwrap()))?;
        log.write_all(b"entry")?;
        Ok::<_, Error>(log)
    };
    let (mut log, mut loads) = (write().unwrap(), 0);
    let opened = site.mesh.boot_bare("notes", &site.dir("copy")).unwrap().open(|head| {
        let newest = head.files().into_iter().rfind(|it| Some(it.0) <= head.counter()).unwrap();
        let text = std::io::read_to_string(head.open(newest.0, "log")?)?;
        loads += 1;
        if loads <= 3 {
            let mut append = owner.draft()?;
            append.include(&log)?;
            append.sync(b"entry")?.advance()?;
        }
        if loads < 3 {
            log = write()?;
        }
        Ok((head.verify(text.as_bytes())?, ()))
    });
    assert!(opened.is_ok() || owner.confirm().is_ok(), "no instance is left");
}

#[test]
fn no_claim_rests_on_a_load_that_went_without_its_sync_to_keep_up() {
    let site = Site::new();
    let (owner, _) = site.open("disk").unwrap();
    save(&owner, "note").unwrap();
    let mut looks = 0;
    let opened = site.mesh.boot_bare("notes", &site.dir("disk")).unwrap().open(|head| {
        looks += 1;
        if looks <= 2 {
            save(&owner, "note").unwrap();
            return head.verify(b"outrun").map(|verified| (verified, String::new()));
        }
        load(head)
    });
    assert_eq!((opened.unwrap().1.as_str(), looks), ("note", 4));
}

#[test]
fn a_disk_that_proves_a_later_ack_or_claim_shows_that_the_mesh_is_behind() {
    let site = Site::new();
    let mut records = vec![site.mesh.cell().volumes.clone()];
    for notes in [&["1", "2"][..], &["3"]] {
        let (owner, _) = site.open("disk").unwrap();
        for note in notes {
            save(&owner, note).unwrap();
            records.push(site.mesh.cell().volumes.clone());
        }
    }
    let latest = records.pop().unwrap();
    for lost in records {
        site.mesh.cell().volumes = lost;
        assert_eq!(site.open("disk").unwrap_err().code(), Code::MeshBehind);
    }
    site.mesh.cell().volumes = latest;
    assert_eq!(site.open("disk").unwrap().1, "3");
}

#[test]
fn an_owner_that_closes_or_idles_leaves_one_proof_of_its_last_ack() {
    let site = Site::new();
    let (dir, open) = (site.dir("disk"), || site.open("disk"));
    for closes in [true, false, true] {
        let (owner, _) = open().unwrap();
        save(&owner, "live").unwrap();
        let before = site.mesh.cell().volumes.clone();
        let acked = save(&owner, "deleted").unwrap();
        if closes {
            owner.close().unwrap();
            assert_eq!(proofs_and_files(&dir).0.len(), 1);
        }
        let proof = await_proof(&dir, acked);
        let latest = std::mem::replace(&mut site.mesh.cell().volumes, before);
        assert_eq!(open().unwrap_err().code(), Code::MeshBehind);
        site.mesh.cell().volumes = latest;

        // A host cannot make a proof of its own.
        let [own, later] = [acked, acked + 1].map(|it| format!("{it:016x}"));
        let forged = proof.to_str().unwrap().replace(&own, &later);
        fs::write(&forged, "").unwrap();
        assert_eq!(open().unwrap().1, "deleted");
        fs::remove_file(forged).unwrap();
    }
    open().unwrap().0.destroy().unwrap();
    assert_eq!(proofs_and_files(&dir), (vec![], vec![]));
}

#[test]
fn a_later_launch_that_only_reads_proves_an_ack_that_had_no_proof() {
    for closes in [true, false] {
        let site = Site::new();
        let (dir, (first, _)) = (site.dir("disk"), site.open("disk").unwrap());
        save(&first, "live").unwrap();
        let before = site.mesh.cell().volumes.clone();
        let acked = save(&first, "deleted").unwrap();
        first.close().unwrap();
        fs::remove_file(await_proof(&dir, acked)).unwrap();

        let (reader, _) = site.open("disk").unwrap();
        if closes {
            reader.close().unwrap();
        }
        await_proof(&dir, acked);
        site.mesh.cell().volumes = before;
        assert_eq!(site.open("disk").unwrap_err().code(), Code::MeshBehind);
    }
}

#[test]
fn a_proof_that_could_not_be_left_is_tried_again() {
    let site = Site::new();
    let (dir, (first, _)) = (site.dir("disk"), site.open("disk").unwrap());
    let acked = save(&first, "deleted").unwrap();
    first.close().unwrap();
    let proof = await_proof(&dir, acked);
    fs::remove_file(&proof).unwrap();

    let (_reader, _) = site.open("disk").unwrap();
    // On a slow machine the first attempt may come before this, or after the pause, and succeed.
    if fs::create_dir(&proof).is_ok() {
        std::thread::sleep(std::time::Duration::from_secs(2));
        fs::remove_dir(&proof).unwrap();
    }
    await_proof(&dir, acked);
}

#[test]
fn volumes_in_one_directory_remove_only_their_own_files() {
    let site = Site::new();
    let (other, _) = site.mesh.boot_bare("other", &site.dir("disk")).unwrap().open(load).unwrap();
    save(&other, "precious").unwrap();
    let theirs = files(&site.dir("disk"));

    std::mem::forget(stage(&site.open("disk").unwrap().0, "never acked").unwrap());
    let (owner, note) = site.open("disk").unwrap();
    assert_eq!((note.as_str(), files(&site.dir("disk"))), ("", theirs.clone()));
    assert_ne!(owner.key("note").unwrap().expose(), other.key("note").unwrap().expose());
    save(&owner, "own").unwrap();
    owner.destroy().unwrap();
    assert_eq!(files(&site.dir("disk")), theirs);
    assert_eq!(site.open("disk").unwrap_err().code(), Code::Destroyed);
    assert!(site.mesh.cell().volumes.values().any(|it| *it == VolumeState::Destroyed));
}

#[test]
fn racing_launches_in_one_directory_lose_no_ack_repeat_none_and_raise_no_alarm() {
    let site = Site::new();
    let race = || {
        let mut acked = Vec::new();
        for _ in 0..60 {
            let counted = site.open("disk").and_then(|(owner, note)| {
                let first = note.parse().unwrap_or(0_u32) + 1;
                (first..first + 5).try_for_each(|count| {
                    save(&owner, &count.to_string()).map(|counter| acked.push((counter, count)))
                })
            });
            let code = counted.as_ref().err().map(Error::code);
            assert!(matches!(code, None | Some(Code::Fenced | Code::Unavailable)), "{counted:?}");
        }
        acked
    };
    let mut acked = std::thread::scope(|threads| {
        [(); 4].map(|()| threads.spawn(race)).map(|it| it.join().unwrap()).concat()
    });
    acked.sort_unstable();
    assert!(acked.is_sorted_by(|a, b| a.0 < b.0 && a.1 < b.1), "{acked:?}");
    assert!(site.open("disk").unwrap().1.parse::<u32>().unwrap() >= acked.last().unwrap().1);
}
