//! Others that write to an owner's files, or that only seem to.
//!
//! These tests have a process of their own, since each child holds every thread's locks until its `exec`.

mod container;
#[path = "../bare/site.rs"]
mod site;

use container::{with_and_without_fanotify, without_fanotify};
use site::{Site, bytes_read, files, save};
use std::fs;
use std::io::{Read, Write};
use std::os::unix::fs::FileExt;
use std::process::{Command, Stdio};
use std::time::Duration;
use tallyguard_sdk::bare::{Draft, Owner};
use tallyguard_sdk::{Code, Error};

#[derive(PartialEq)]
enum FileUse {
    Open,
    Closed,
    Inherited,
}

/// Another puts `byte` in the middle of a file of ones.
fn write_after_another(file_use: FileUse, byte: u8) -> Result<u64, Code> {
    let site = Site::new();
    let (mut owner, _) = site.open("disk").unwrap();
    let add = |owner: &Owner| {
        let mut draft = owner.draft()?;
        let file = draft.create("data")?;
        file.write_all_at(&[1; 100], 0)?;
        Ok::<_, Error>((draft.sync(b"")?.advance()?, (file_use == FileUse::Open).then_some(file)))
    };
    let made = [add(&owner).unwrap(), add(&owner).unwrap()];
    if file_use == FileUse::Inherited {
        let boot = site.mesh.boot_bare("notes", &site.dir("disk")).unwrap();
        owner = boot.open(|head| Ok((head.verify(b"")?, head.open(made[1].0, "data")?))).unwrap().0;
    }
    // Before Linux 6.13, writes within one tick leave the same time.
    std::thread::sleep(std::time::Duration::from_millis(30));
    let damaged = fs::File::options().write(true).open(&files(&site.dir("disk"))[1]).unwrap();
    // `cp -a` puts the time back.
    let modified = damaged.metadata().unwrap().modified().unwrap();
    damaged.write_all_at(&[byte], 50).and_then(|()| damaged.set_modified(modified)).unwrap();
    add(&owner).map(|it| it.0).map_err(|error| error.code())
}

#[test]
fn nothing_is_acked_after_damage_to_the_middle_of_a_closed_file() {
    for byte in [0, 1] {
        for file_use in [FileUse::Closed, FileUse::Inherited] {
            assert_eq!(write_after_another(file_use, byte).err(), (byte == 0).then_some(Code::Io));
        }
    }
}

#[test]
fn nothing_is_acked_after_damage_to_the_middle_of_a_file_that_is_still_open() {
    assert_eq!(write_after_another(FileUse::Open, 0), Err(Code::Io), "it was acked");
}

/// `$0` is the volume's first file.
fn shell(site: &Site, script: &str) -> Command {
    let mut shell = Command::new("sh");
    shell.args(["-c", script]).arg(&files(&site.dir("disk"))[0]).current_dir(&site.scratch);
    shell
}

fn run(command: &mut Command) {
    assert!(command.status().unwrap().success());
}

/// Other processes may have all of the user's groups for a while.
fn owner_with_fanotify(site: &Site) -> Owner {
    let (owner, _) = site.open("disk").unwrap();
    for _ in 0..1200 {
        if owner.hears_of_foreign_writes() {
            return owner;
        }
        std::thread::sleep(Duration::from_millis(100));
    }
    panic!("this test needs fanotify");
}

/// A draft with an empty file, which is new or a log of the last state.
fn draft_with_a_file(owner: &Owner, is_a_log: bool) -> (Draft, fs::File) {
    let mut draft = owner.draft().unwrap();
    let file = draft.create("data").unwrap();
    if is_a_log {
        draft.sync(b"").unwrap().advance().unwrap();
        draft = owner.draft().unwrap();
        draft.include(&file).unwrap();
    }
    (draft, file)
}

fn refusal(draft: Draft) -> Option<Code> {
    draft.sync(b"").and_then(|it| it.advance()).err().map(|it| it.code())
}

#[test]
fn nothing_is_acked_after_another_process_has_damaged_a_long_log_that_is_still_open() {
    for (byte, has_successor) in ["x", "y"].into_iter().flat_map(|it| [(it, false), (it, true)]) {
        with_and_without_fanotify(|| {
            let site = Site::new();
            let (mut owner, _) = site.open("disk").unwrap();
            let (draft, mut log) = draft_with_a_file(&owner, false);
            log.write_all(&vec![b'x'; 1 << 20]).unwrap();
            let born = draft.sync(b"").unwrap().advance().unwrap();
            if has_successor {
                let boot = site.mesh.boot_bare("notes", &site.dir("disk")).unwrap();
                owner = boot.open(|it| Ok((it.verify(b"")?, it.open(born, "data")?))).unwrap().0;
            }
            // Before Linux 6.13, writes within one tick leave the same time.
            let write = r#"dd of="$0" bs=1 seek=900000 conv=notrunc status=none"#;
            run(&mut shell(&site, &format!("sleep 0.03; printf {byte} | {write}")));
            let refused = save(&owner, "next").err().map(|it| it.code());
            assert_eq!(refused, (byte == "y").then_some(Code::Io));
        });
    }
}

#[test]
fn no_bytes_are_acked_that_an_intruder_wrote_before_their_sync_but_a_childs_are() {
    for (script, outcome) in [
        (r#"printf x >>"$0""#, Some(Code::Io)),
        (r#"exec 3<>"$0"; env printf x >&3; exec 3>&-"#, Some(Code::Io)),
        ("printf x", None),
    ] {
        for is_a_log in [false, true] {
            let site = Site::new();
            let (draft, file) = draft_with_a_file(&owner_with_fanotify(&site), is_a_log);
            run(shell(&site, script).stdout(file.try_clone().unwrap()));
            assert_eq!(refusal(draft), outcome);
        }
    }
}

#[test]
fn nothing_is_acked_after_damage_to_an_idle_log_through_a_mapping_that_stays() {
    const MAP: &str = "import mmap, sys
file = open(sys.argv[1], 'r+b'); view = mmap.mmap(file.fileno(), 0)
view[900000] = 0; print(flush=True); sys.stdin.read()";
    with_and_without_fanotify(|| {
        let site = Site::new();
        let (owner, _) = site.open("disk").unwrap();
        let (draft, mut log) = draft_with_a_file(&owner, false);
        log.write_all(&vec![b'x'; 1 << 20]).unwrap();
        assert_eq!(refusal(draft), None);
        let mut damage =
            in_two_steps(&site, "sleep 0.03", &format!(r#"exec python3 -c "{MAP}" "$0""#));
        damage();
        let mut draft = owner.draft().unwrap();
        log.write_all(b"record").unwrap();
        draft.include(&log).unwrap();
        assert_eq!(refusal(draft), Some(Code::Io));
    });
}

/// Runs `before`, and then `after` once the result is called. The process stays until the test ends.
fn in_two_steps(site: &Site, before: &str, after: &str) -> impl FnMut() + use<> {
    let mut shell = shell(site, &format!("{before}; echo; read go; {after}; echo; read end"));
    let child = shell.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn();
    let (mut orders, mut done) = child.map(|it| it.stdin.zip(it.stdout)).unwrap().unwrap();
    done.read_exact(&mut [0]).unwrap();
    move || orders.write_all(b"\n").and_then(|()| done.read_exact(&mut [0])).unwrap()
}

#[test]
fn nor_are_they_if_the_draft_began_a_second_file_between_the_intruders_open_and_its_write() {
    for is_a_log in [false, true] {
        let site = Site::new();
        let (mut draft, mut file) = draft_with_a_file(&owner_with_fanotify(&site), is_a_log);
        file.write_all(b"sound").unwrap();
        let mut damage = in_two_steps(&site, r#"exec 3<>"$0""#, "printf x >&3");
        draft.create("second").unwrap();
        damage();
        assert_eq!(refusal(draft), Some(Code::Io));
    }
}

#[test]
fn nor_is_an_append_that_an_intruder_cut_off_before_its_draft_began() {
    let site = Site::new();
    let owner = owner_with_fanotify(&site);
    let (_, mut log) = draft_with_a_file(&owner, true);
    log.write_all(b"record").unwrap();
    run(&mut shell(&site, r#": >"$0""#));
    let mut draft = owner.draft().unwrap();
    draft.include(&log).unwrap();
    assert_eq!(refusal(draft), Some(Code::Io));
}

/// Expected to fail: the file is just as if the program had written those bytes.
#[test]
#[should_panic = "they are acked"]
fn known_issue_an_intruders_bytes_are_refused_without_fanotify_too() {
    without_fanotify(|| {
        let site = Site::new();
        let (draft, _file) = draft_with_a_file(&site.open("disk").unwrap().0, false);
        run(&mut shell(&site, r#"printf x >>"$0""#));
        assert_eq!(refusal(draft), Some(Code::Io), "they are acked");
    });
}

#[test]
fn an_owner_whose_child_writes_goes_on_during_a_backup_and_after_it() {
    let site = Site::new();
    let owner = owner_with_fanotify(&site);
    let (_, log) = draft_with_a_file(&owner, true);
    let append = || {
        let mut draft = owner.draft().unwrap();
        run(shell(&site, "printf x").stdout(log.try_clone().unwrap()));
        draft.include(&log).unwrap();
        assert_eq!(refusal(draft), None);
    };
    let mut end_backup = in_two_steps(&site, r#"exec 3<"$0""#, "cat <&3 >backup; exec 3<&-");
    append();
    end_backup();
    append();
    site.copy("disk", "the program's own backup");
    append();
}

#[test]
fn an_owner_goes_on_when_just_the_date_of_its_open_log_is_set() {
    let site = Site::new();
    let owner = owner_with_fanotify(&site);
    let (draft, mut log) = draft_with_a_file(&owner, false);
    let touch = || run(&mut shell(&site, r#"touch -m "$0""#));
    touch();
    assert_eq!(refusal(draft), None);
    for _ in 0..2 {
        touch();
        let mut draft = owner.draft().unwrap();
        log.write_all(b"record").unwrap();
        draft.include(&log).unwrap();
        assert_eq!(refusal(draft), None);
    }
}

/// Expected to fail: the kernel reports that exactly as it does a write over those bytes.
#[test]
#[should_panic = "it ends"]
fn known_issue_an_owner_goes_on_when_the_date_of_unsynced_bytes_is_set() {
    let site = Site::new();
    let (draft, mut log) = draft_with_a_file(&owner_with_fanotify(&site), true);
    log.write_all(b"record").unwrap();
    run(&mut shell(&site, r#"touch -m "$0""#));
    assert_eq!(refusal(draft), None, "it ends");
}

/// Expected to fail: the kernel reports that exactly as it does a plain `touch`.
#[test]
#[should_panic = "they are acked"]
fn known_issue_an_intruders_bytes_are_refused_if_they_came_through_a_mapping() {
    const MAP: &str = "import mmap, os, sys; mmap.mmap(os.open(sys.argv[1], os.O_RDWR), 0)[0] = 0";
    let site = Site::new();
    let (draft, mut file) = draft_with_a_file(&owner_with_fanotify(&site), false);
    file.write_all(b"sound").unwrap();
    run(&mut shell(&site, &format!(r#"python3 -c "{MAP}" "$0""#)));
    assert_eq!(refusal(draft), Some(Code::Io), "they are acked");
}

/// Expected to fail: the kernel reports that exactly as it does a shell's redirection.
#[test]
#[should_panic = "it ends"]
fn known_issue_a_child_may_write_beside_a_reader_that_opens_for_writing() {
    let site = Site::new();
    let (draft, log) = draft_with_a_file(&owner_with_fanotify(&site), true);
    run(shell(&site, "printf x").stdout(log.try_clone().unwrap()));
    run(&mut shell(&site, r#": <>"$0""#));
    assert_eq!(refusal(draft), None, "it ends");
}

#[test]
fn no_hole_is_read_by_a_sync_a_boot_or_the_write_after_a_backup_by_hard_links() {
    let (site, before) = (Site::new(), bytes_read());
    let mut draft = site.open("disk").unwrap().0.draft().unwrap();
    draft.create("image").unwrap().write_all_at(b"end", 1 << 30).unwrap();
    let born = draft.sync(b"").unwrap().advance().unwrap();
    let boot = site.mesh.boot_bare("notes", &site.dir("disk")).unwrap();
    let (owner, _) = boot.open(|it| Ok((it.verify(b"")?, it.open(born, "image")?))).unwrap();
    run(&mut shell(&site, "sleep 0.03; cp -al disk backup"));
    save(&owner, "next").unwrap();
    assert!(bytes_read() - before < 256 << 20);
}

#[test]
fn an_owner_goes_on_when_an_earlier_launchs_huge_file_is_touched() {
    let site = Site::new();
    let mut draft = site.open("disk").unwrap().0.draft().unwrap();
    draft.create("huge").unwrap().write_all_at(b"end", 64 << 20).unwrap();
    let counter = draft.sync(b"").unwrap().advance().unwrap();
    let boot = site.mesh.boot_bare("notes", &site.dir("disk")).unwrap();
    let (owner, huge) = boot.open(|it| Ok((it.verify(b"")?, it.open(counter, "huge")?))).unwrap();
    huge.set_modified(std::time::UNIX_EPOCH).unwrap();
    save(&owner, "next").unwrap();
    std::thread::sleep(Duration::from_millis(30));
    let damaged = fs::File::options().write(true).open(&files(&site.dir("disk"))[0]).unwrap();
    damaged.write_all_at(b"x", 50).and_then(|()| huge.set_modified(std::time::UNIX_EPOCH)).unwrap();
    assert_eq!(save(&owner, "lost").unwrap_err().code(), Code::Io);
}
