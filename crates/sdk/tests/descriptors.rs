//! This uses up its process's descriptors, so it has a process to itself.

use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tallyguard_sdk::enclave::Dir;
use tallyguard_sdk::{Directory, DiskOp, DiskReply, Ends, FileKind, FileName};

#[test]
fn an_append_needs_no_descriptor_even_after_a_backup_by_hard_links() {
    let scratch = tempfile::tempdir().unwrap();
    let owner = Directory::new(Dir::at(scratch.path()).unwrap());
    let file = FileName { counter: 1, kind: FileKind::Log };
    let append = |offset| {
        owner.perform(DiskOp::Append { file, offset, bytes: vec![1; 64], ends: Ends::Nothing })
    };
    append(0).unwrap();
    std::fs::hard_link(scratch.path().join(file.to_string()), scratch.path().join("backup"))
        .unwrap();
    let limit = getrlimit(Resource::Nofile);
    setrlimit(Resource::Nofile, Rlimit { current: Some(0), ..limit }).unwrap();
    let appended = append(64);
    setrlimit(Resource::Nofile, limit).unwrap();
    assert_eq!(appended.unwrap(), DiskReply::Done);
}
