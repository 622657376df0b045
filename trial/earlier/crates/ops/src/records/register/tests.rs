use super::*;
use std::fs;

const OLD: Lineage = Lineage([1; 32]);
const NEW: Lineage = Lineage([2; 32]);

/// As release 0.1 wrote it: `a` and `b` in the old cell, and `moved` gone to the new one.
fn released_file() -> String {
    format!(
        r#"{{"format": "volume register", "version": 1, "body": [
            {{"home": {{"born_in": "{OLD}", "kept_by": "{OLD}"}}, "volumes": ["a", "b"]}},
            {{"home": {{"born_in": "{OLD}", "kept_by": "{NEW}"}}, "volumes": ["moved"]}}]}}"#
    )
}

fn open(dir: &Path) -> Register {
    Register(RegisterFiles::open(dir).unwrap())
}

fn place(dir: &Path, name: &str) {
    let mut register = open(dir);
    register.set(name, RegisterEntry::new(register.emptiest(&[OLD, NEW]))).unwrap();
    register.0.save().unwrap();
}

#[test]
fn the_single_file_of_release_0_1_opens_whole_and_is_split_at_the_first_change() {
    let dir = tempfile::tempdir().unwrap();
    let index = dir.path().join("volumes.json");
    fs::write(&index, released_file()).unwrap();
    let homes = |names: &[&str]| -> Vec<_> {
        let home = |name: &&str| open(dir.path()).get(name).unwrap().unwrap().home;
        names.iter().map(home).map(|home| (home.born_in, home.kept_by)).collect()
    };
    let released = [(OLD, OLD), (OLD, OLD), (OLD, NEW)];
    assert_eq!(homes(&["a", "b", "moved"]), released);
    assert_eq!(fs::read_to_string(&index).unwrap(), released_file(), "reading changes nothing");

    place(dir.path(), "new");
    assert!(fs::read_to_string(&index).unwrap().contains("volume register index"));
    assert_eq!(homes(&["a", "b", "moved"]), released);
    assert_eq!(homes(&["new"]), [(NEW, NEW)], "it goes to the cell that keeps the fewest");

    // A crash before the index was written, or an old copy of that one file, loses nothing.
    fs::write(&index, released_file()).unwrap();
    place(dir.path(), "newer");
    assert_eq!(open(dir.path()).count(|_| true).unwrap(), 5);
}

#[test]
fn one_name_needs_one_shard_and_a_lost_shard_is_an_error() {
    let dir = tempfile::tempdir().unwrap();
    Register::create(dir.path()).unwrap();
    place(dir.path(), "lost");
    let shard = fs::read_dir(dir.path().join("volumes")).unwrap().next().unwrap().unwrap();
    fs::remove_file(shard.path()).unwrap();

    place(dir.path(), "other");
    let error = format!("{:#}", open(dir.path()).get("lost").unwrap_err());
    assert!(error.contains(shard.file_name().to_str().unwrap()), "{error}");
    assert!(open(dir.path()).count(|_| true).is_err());
}
