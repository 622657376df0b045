use crate::{Site, files, load, save, stage, start_log};
use std::fs;
use std::io::Write;
use std::time::Duration;
use tallyguard_protocol::record::WINDOW;
use tallyguard_sdk::bare::{Boot, Draft, Owner};
use tallyguard_sdk::enclave::Dir;
use tallyguard_sdk::{Code, Error, Options, Stall};

#[test]
fn the_old_state_stays_until_the_new_one_is_acked() {
    let site = Site::new();
    let options = Options { timeout: Duration::from_secs(2), ..Options::default() };
    let dir = Dir::at(site.dir("disk")).unwrap();
    let boot = Boot::new(site.mesh.launch("notes"), dir, site.mesh.link(), options);
    let (owner, _) = boot.unwrap().open(load).unwrap();
    save(&owner, "old").unwrap();

    let silent_mesh = site.mesh.cell();
    assert!(save(&owner, "new").unwrap_err().in_doubt());
    drop(owner.draft().unwrap());
    let kinds: Vec<_> = files(&site.dir("disk")).iter().map(|it| is_a_list(it)).collect();
    assert_eq!(kinds, [false, false, true], "both notes, and the list that retires the old one");
    drop(silent_mesh);
    owner.close().unwrap();
    assert_eq!(files(&site.dir("disk")).len(), 1);
    assert_eq!(site.open("disk").unwrap().1, "new");
}

#[test]
fn no_counter_is_given_out_past_the_window_and_a_successor_starts_beyond_it() {
    let site = Site::new();
    let (owner, _) = site.open("disk").unwrap();
    let start = || Ok::<_, Error>(owner.draft()?.assume_durable(b"")?.start_advance());
    let silent_mesh = site.mesh.cell();
    let mut advances: Vec<_> = (0..WINDOW).map(|_| start().unwrap()).collect();
    assert_eq!(owner.draft().unwrap_err(), Error::Unavailable(Stall::Backlog));
    drop(silent_mesh);
    assert_eq!(advances.pop().unwrap().wait(), Ok(owner.epoch() + WINDOW));

    let last = (0..WINDOW).map(|_| owner.draft().unwrap().counter()).max().unwrap();
    assert_eq!(owner.draft().unwrap_err().code(), Code::BadRequest);
    let boot = site.mesh.boot_bare("notes", &site.dir("disk")).unwrap();
    assert!(boot.open(|head| Ok((head.verify(b"")?, ()))).unwrap().0.epoch() > last);
}

#[test]
fn a_draft_that_is_dropped_superseded_or_empty_changes_nothing() {
    let site = Site::new();
    let (owner, _) = site.open("disk").unwrap();
    save(&owner, "kept").unwrap();
    let before = files(&site.dir("disk"));

    let superseded = stage(&owner, "superseded").unwrap();
    drop(stage(&owner, "dropped").unwrap());
    assert_eq!(superseded.advance().unwrap_err().code(), Code::BadRequest);
    let mut draft = owner.draft().unwrap();
    for label in ["", "../outside", "é", &"x".repeat(65)] {
        assert_eq!(draft.create(label).unwrap_err().code(), Code::BadRequest);
    }
    let (_, stranger) = start_log(&Site::new().open("disk").unwrap().0, b"");
    assert_eq!(draft.include(&stranger).unwrap_err().code(), Code::BadRequest);
    assert_eq!(draft.sync(b"no files").unwrap_err().code(), Code::BadRequest);
    owner.close().unwrap();
    let mut after = files(&site.dir("disk"));
    assert_eq!(after.pop().unwrap().extension().unwrap(), "gaps");
    assert_eq!(after, before);
    assert_eq!(site.open("disk").unwrap().1, "kept");
}

#[test]
fn later_states_can_append_to_a_log_that_this_instance_created() {
    let site = Site::new();
    let (owner, _) = site.open("disk").unwrap();
    let mut first = owner.draft().unwrap();
    let mut log = first.create("log").unwrap();
    let created_at = first.sync(b"").unwrap().advance().unwrap();
    let mut second = owner.draft().unwrap();
    log.write_all(b"entry").unwrap();
    second.include(&log).unwrap();
    second.sync(b"entry").unwrap().advance().unwrap();

    let opened = site.mesh.boot_bare("notes", &site.dir("disk")).unwrap().open(|head| {
        let mut log = head.open(created_at, "log")?;
        assert!(log.write_all(b"a successor only reads").is_err());
        Ok((head.verify(std::io::read_to_string(log)?.as_bytes())?, ()))
    });
    opened.unwrap();
}

#[test]
fn only_this_instances_writers_can_be_included_and_no_other_file_stays_open() {
    let site = Site::new();
    let mut draft = site.open("disk").unwrap().0.draft().unwrap();
    let predecessors = draft.create("log").unwrap();
    let born = draft.sync(b"").unwrap().advance().unwrap();
    let owner = site.open_on(born, "log");
    let include = |file| owner.draft()?.include(file);
    assert_eq!(include(&predecessors).unwrap_err().code(), Code::BadRequest);

    let (_, open) = start_log(&owner, b"");
    for _ in 0..200 {
        start_log(&owner, b"closed");
    }
    include(&open).unwrap();

    let targets = fs::read_dir("/proc/self/fd").unwrap().flat_map(|it| it?.path().read_link());
    let dir = site.dir("disk").canonicalize().unwrap();
    let held = targets.filter(|target| target.parent() == Some(&dir)).count();
    assert_eq!(held, 2, "one for each writer");
}

#[test]
fn a_superseded_instance_can_neither_write_nor_read_nor_derive_keys() {
    let site = Site::new();
    for successors_dir in ["disk", "copy"] {
        let (old, _) = site.open("disk").unwrap();
        save(&old, "shared").unwrap();
        let in_flight = stage(&old, "late").unwrap();
        let half_written = old.draft().map(|mut draft| (draft.create("note"), draft).1).unwrap();
        site.copy("disk", "copy");
        let (_new, note) = site.open(successors_dir).unwrap();
        assert_eq!(note, "shared");

        drop(in_flight);
        let refused = half_written.sync(b"late").and_then(|synced| synced.advance());
        assert_eq!(refused.unwrap_err().code(), Code::Fenced);
        assert_eq!(old.confirm(), Err(Error::Fenced));
        assert_eq!(old.key("note").unwrap_err(), Error::Fenced);
        assert_eq!(old.attest("nonce").unwrap_err(), Error::Fenced);
    }
}

#[test]
fn an_idle_owner_is_told_that_it_is_fenced() {
    let site = Site::new();
    let (old, _) = site.open("disk").unwrap();
    let watcher = std::thread::spawn(move || old.ended().wait());
    let _new = site.open("disk").unwrap();
    assert_eq!(watcher.join().unwrap(), Error::Fenced);
}

#[test]
fn nothing_is_acked_once_the_directory_or_a_file_in_use_has_gone() {
    for whole_directory in [false, true] {
        let site = Site::new();
        let (owner, _) = site.open("disk").unwrap();
        save(&owner, "acked").unwrap();
        let (head, dir) = (site.mesh.cell().volumes.clone(), site.dir("disk"));
        if whole_directory {
            fs::rename(&dir, dir.with_extension("moved")).unwrap();
        } else {
            fs::remove_file(&files(&dir)[0]).unwrap();
        }
        let error = save(&owner, "lost").unwrap_err();
        assert!(error.to_string().contains("has been deleted"), "{error}");
        assert_eq!(owner.confirm(), Err(error));
        assert_eq!(site.mesh.cell().volumes, head);
    }
}

#[test]
fn sealing_hides_the_plaintext_never_repeats_and_opens_only_whole_and_with_its_key() {
    let site = Site::new();
    let (owner, _) = site.open("disk").unwrap();
    let [key, other] = ["a", "b"].map(|purpose| owner.key(purpose).unwrap());
    let sealed = key.seal(b"a secret");
    assert!(sealed != key.seal(b"a secret") && !sealed.windows(6).any(|it| it == b"secret"));
    assert_eq!(*key.open(&sealed).unwrap(), b"a secret");
    assert!(other.open(&sealed).is_err());
    for at in 0..sealed.len() {
        let mut flipped = sealed.clone();
        flipped[at] ^= 1;
        assert!(key.open(&flipped).is_err() && key.open(&sealed[..at]).is_err());
    }
}

#[test]
fn no_state_is_acked_with_a_file_that_is_about_to_be_removed() {
    let site = Site::new();
    let (owner, _) = site.open("disk").unwrap();
    let with_log = || {
        let mut draft = owner.draft().unwrap();
        (draft.counter(), draft.create("log").unwrap(), draft.sync(b"").unwrap())
    };
    let refusal = |result: Result<(), Error>| result.unwrap_err().code();

    let (_, log, _never_advanced) = with_log();
    assert_eq!(refusal(owner.draft().unwrap().include(&log)), Code::BadRequest);

    let (born, log, synced) = with_log();
    synced.advance().unwrap();
    let retirements: [fn(&mut Draft, u64); 4] = [
        |draft, born| draft.retire(born, "log"),
        |draft, _| drop(draft.replace("log")),
        |draft, _| draft.retire(draft.counter(), "its-own"),
        |draft, _| draft.retire(draft.counter() + 1, "a-later-drafts"),
    ];
    for retire in retirements {
        let mut draft = owner.draft().unwrap();
        draft.include(&log).unwrap();
        retire(&mut draft, born);
        assert_eq!(refusal(draft.sync(b"").map(drop)), Code::BadRequest);
    }

    let silent_mesh = site.mesh.cell();
    let mut retiring = owner.draft().unwrap();
    retiring.retire(born, "log");
    let in_flight = retiring.assume_durable(b"").unwrap().start_advance();
    assert_eq!(refusal(owner.draft().unwrap().include(&log)), Code::BadRequest);
    drop(silent_mesh);
    in_flight.wait().unwrap();
}

#[test]
fn an_old_instance_that_removes_what_it_had_retired_does_not_stop_its_successor() {
    write_after_the_old_instance_has_removed_a_file(|_, old| save(old, "retired").unwrap());
}

#[test]
fn the_removal_of_a_file_that_could_not_be_listed_stops_no_successor() {
    write_after_the_old_instance_has_removed_a_file(save_and_block_the_next_list);
}

fn write_after_the_old_instance_has_removed_a_file(save_first: fn(&Site, &Owner) -> u64) {
    let site = Site::new();
    let (old, _) = site.open("disk").unwrap();
    let retired = save_first(&site, &old);
    stage(&old, "acked").unwrap().start_advance().wait().unwrap();
    let boot = site.mesh.boot_bare("notes", &site.dir("disk")).unwrap();
    let (new, _) = boot.open(|head| head.open(retired, "note").and_then(|_| load(head))).unwrap();
    assert_eq!(save(&old, "late").unwrap_err().code(), Code::Fenced);
    let mut draft = new.draft().unwrap();
    draft.create("other").unwrap();
    draft.sync(b"").expect("the successor is stopped").advance().unwrap();
}

#[test]
fn a_file_is_still_checked_if_the_state_that_retired_it_never_landed() {
    for launches in [1, 2] {
        let site = Site::new();
        let (old, _) = site.open("disk").unwrap();
        let born = save(&old, "needed").unwrap();
        let never_lands = stage(&old, "lost").unwrap();
        let open = || {
            let boot = site.mesh.boot_bare("notes", &site.dir("disk")).unwrap();
            boot.open(|head| Ok((head.verify(b"needed")?, head.open(born, "note")?))).unwrap().0
        };
        let add = |owner: &Owner| {
            let mut draft = owner.draft()?;
            draft.create("other")?;
            draft.sync(b"needed")?.advance()
        };
        let mut owner = open();
        assert_eq!(never_lands.advance().unwrap_err().code(), Code::Fenced);
        // The mark's state is past the head at the first of these boots, and in a gap at the second.
        for launch in 1..=launches {
            if launch == 2 {
                add(&owner).unwrap();
            }
            owner = open();
        }
        fs::remove_file(&files(&site.dir("disk"))[0]).unwrap();
        assert_eq!(add(&owner).unwrap_err().code(), Code::Io);
    }
}

/// Opens `retired` at a boot, has it removed as an old instance would, and then writes.
fn write_after_the_removal_of(site: &Site, retired: u64) -> Result<u64, Error> {
    let boot = site.mesh.boot_bare("notes", &site.dir("disk")).unwrap();
    let (new, _) = boot.open(|head| head.open(retired, "note").and_then(|_| load(head))).unwrap();
    fs::remove_file(&files(&site.dir("disk"))[0]).unwrap();
    save(&new, "goes on")
}

#[test]
fn a_state_that_never_lands_does_not_take_the_mark_of_one_that_was_acked() {
    for is_late_state_the_older in [false, true] {
        let site = Site::new();
        let (first, _) = site.open("disk").unwrap();
        let retired = save(&first, "retired").unwrap();
        let retire = |owner: &Owner| stage(owner, "acked").unwrap().start_advance().wait().unwrap();
        let never_lands = if is_late_state_the_older {
            let never_lands = stage(&first, "lost").unwrap();
            retire(&site.open("disk").unwrap().0);
            never_lands
        } else {
            retire(&first);
            let never_lands = stage(&site.open("disk").unwrap().0, "lost").unwrap();
            site.open("disk").unwrap();
            never_lands
        };
        assert_eq!(never_lands.advance().unwrap_err().code(), Code::Fenced);
        write_after_the_removal_of(&site, retired).unwrap();
    }
}

#[test]
fn a_list_of_retired_files_stays_for_every_successor_until_the_last_of_them_has_gone() {
    let site = Site::new();
    let lists = || files(&site.dir("disk")).into_iter().filter(|it| is_a_list(it)).count();
    let (old, _) = site.open("disk").unwrap();
    let old_key = old.key("note").unwrap();
    let retired = save(&old, "retired").unwrap();
    stage(&old, "acked").unwrap().start_advance().wait().unwrap();
    site.open("disk").unwrap();
    let mut draft = site.open("disk").unwrap().0.draft().unwrap();
    draft.create("note").unwrap().write_all(&old_key.seal(b"later")).unwrap();
    draft.sync(b"later").unwrap().advance().unwrap();
    assert_eq!(lists(), 1);
    write_after_the_removal_of(&site, retired).unwrap();
    site.open("disk").unwrap();
    assert_eq!(lists(), 0);
}

fn is_a_list(path: &std::path::Path) -> bool {
    path.extension().is_some_and(|it| it == "list")
}

/// Returns the saved state's counter. The next state can write no list, as on a full disk.
fn save_and_block_the_next_list(site: &Site, owner: &Owner) -> u64 {
    save(owner, "first").unwrap();
    let second = stage(owner, "second").unwrap().start_advance().wait().unwrap();
    let list = files(&site.dir("disk")).into_iter().find(|it| is_a_list(it)).unwrap();
    // Both counters in the next list's name are one higher.
    let name = list.file_name().unwrap().to_str().unwrap();
    let next = [second, second - 1 + WINDOW].iter().fold(name.to_owned(), |name, counter| {
        name.replace(&format!("{counter:016x}"), &format!("{:016x}", counter + 1))
    });
    fs::create_dir(list.with_file_name(next)).unwrap();
    second
}

#[test]
fn a_retired_file_goes_even_if_its_list_cannot_be_written() {
    let site = Site::new();
    let (owner, _) = site.open("disk").unwrap();
    save_and_block_the_next_list(&site, &owner);
    let third = stage(&owner, "third").unwrap().start_advance().wait().unwrap();
    let lists = files(&site.dir("disk")).into_iter().filter(|it| is_a_list(it) && it.is_file());
    assert_eq!(lists.count(), 0);
    drop(owner.draft().unwrap());
    assert_eq!(owner.files(), [(third, "note".into())]);
}

#[test]
fn the_list_of_a_state_that_never_landed_does_not_count_where_no_gap_was_recorded() {
    let site = Site::new();
    let (old, _) = site.open("disk").unwrap();
    let born = save(&old, "needed").unwrap();
    let open = || {
        let boot = site.mesh.boot_bare("notes", &site.dir("disk")).unwrap();
        boot.open(|head| Ok((head.verify(b"needed")?, head.open(born, "note")?))).unwrap().0
    };
    let add = |owner: &Owner| {
        let mut draft = owner.draft()?;
        draft.create("other")?;
        draft.sync(b"needed")?.advance()
    };
    let acked = site.mesh.cell().volumes.clone();
    let lost = stage(&old, "lost").unwrap().start_advance().wait().unwrap();
    fs::remove_file(crate::site::await_proof(&site.dir("disk"), lost)).unwrap();
    site.mesh.cell().volumes = acked;
    site.copy("disk", "before");
    let counter = add(&open()).unwrap();
    // Release 0.3 neither removes the list nor records its gap.
    site.copy("before", "disk");
    crate::strays::pass_for_release_0_3(&site, counter, b"needed");
    assert!(is_a_list(files(&site.dir("disk")).last().unwrap()));
    let owner = open();
    fs::remove_file(&files(&site.dir("disk"))[0]).unwrap();
    assert_eq!(add(&owner).unwrap_err().code(), Code::Io);
}
