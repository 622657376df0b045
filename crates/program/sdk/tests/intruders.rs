//! Other processes that change a bare program's new bytes before their sync, or that only seem to.
//!
//! These tests have a process of their own, since each child holds every thread's locks until its `exec`.

#[allow(dead_code, reason = "the tests of `bare` use the rest")]
#[path = "bare/site.rs"]
mod site;

use site::{Site, append, files, save, start_log};
use std::io::{BufRead, BufReader, Write};
use std::process::{Child, Command, Stdio};
use tallyguard_sdk::Code;

/// Python that has the file as `path`, and open as `file`. Its new bytes are the last 10,000.
fn start(site: &Site, script: &str) -> Child {
    let path = files(&site.dir("disk")).into_iter().find(|it| it.extension().unwrap() == "log");
    let script = format!(
        "import mmap, os, shutil, sys
path = sys.argv[1]; file = os.open(path, os.O_RDWR); end = os.path.getsize(path)
{script}
print('done', flush=True); sys.stdin.read()"
    );
    let mut python = Command::new("python3");
    python.args(["-c", &script]).arg(path.unwrap()).current_dir(&site.scratch);
    let mut child = python.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
    let said = BufReader::new(child.stdout.take().unwrap()).lines().next();
    assert_eq!(said.unwrap().unwrap(), "done");
    child
}

/// Runs `script` between a write and its sync, in each way that a draft can come to have the bytes.
fn assert_outcome(script: &str, outcome: Option<Code>) {
    for case in 0..8 {
        let [is_a_log, stays_open, writes_on] = [1, 2, 4].map(|bit| case & bit != 0);
        let site = Site::new();
        let (owner, _) = site.open("disk").unwrap();
        let log = is_a_log.then(|| start_log(&owner, b"acked").1);
        save(&owner, "old").unwrap();
        let mut draft = owner.draft().unwrap();
        log.iter().for_each(|log| draft.include(log).unwrap());
        let mut file = log.unwrap_or_else(|| draft.create("log").unwrap());
        file.write_all(&[1; 10_000]).unwrap();

        let mut other = start(&site, script);
        if !stays_open {
            other.wait().unwrap();
        }
        if writes_on {
            file.write_all(b"x").unwrap();
        }
        draft.replace("note").unwrap().write_all(&owner.key("note").unwrap().seal(b"new")).unwrap();
        let written = draft.sync(b"new").and_then(|it| it.advance());
        other.wait().unwrap();
        assert_eq!(written.err().map(|it| it.code()), outcome, "case {case} of {script}");
        assert_eq!(append(&owner, &file, b"more").err().map(|it| it.code()), outcome);
        if outcome.is_some() {
            assert_eq!(site.open("disk").unwrap().1, "old");
        }
    }
}

#[test]
fn no_bytes_are_acked_that_another_has_written_over() {
    assert_outcome("os.pwrite(file, b'x', end - 5000)", Some(Code::Io));
}

#[test]
fn nor_if_that_came_through_a_mapping() {
    assert_outcome("view = mmap.mmap(file, 0); view[end - 5000] = 0", Some(Code::Io));
}

#[test]
fn nor_if_they_were_cut_off_by_name() {
    assert_outcome("os.truncate(path, end - 1)", Some(Code::Io));
    assert_outcome("os.truncate(path, end - 5000); os.truncate(path, end)", Some(Code::Io));
}

#[test]
fn nor_if_they_came_through_a_hard_link_whose_date_was_put_back() {
    let script = "os.link(path, 'link'); old = os.stat(path)
os.pwrite(os.open('link', os.O_WRONLY), b'x', end - 5000)
os.utime(path, ns=(old.st_atime_ns, old.st_mtime_ns))";
    assert_outcome(script, Some(Code::Io));
}

#[test]
fn nor_if_another_has_added_to_them() {
    assert_outcome("os.pwrite(file, b'more', end)", Some(Code::Io));
    assert_outcome("os.truncate(path, end + 100)", Some(Code::Io));
}

#[test]
fn nor_if_their_file_has_been_replaced_by_a_copy_or_removed() {
    assert_outcome("shutil.copy(path, 'copy'); os.rename('copy', path)", Some(Code::Io));
    assert_outcome("os.remove(path)", Some(Code::Io));
}

#[test]
fn a_backup_a_new_date_or_a_write_of_the_same_bytes_stops_nothing() {
    assert_outcome("shutil.copy(path, 'copy'); os.link(path, 'link')", None);
    assert_outcome("os.utime(path, (0, 0)); os.chmod(path, 0o600)", None);
    assert_outcome("os.pwrite(file, os.pread(file, end, 0), 0)", None);
}
