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

#[test]
fn a_tagged_name_meets_its_twins_and_reads_no_shard_of_plain_names() {
    let dir = tempfile::tempdir().unwrap();
    let tagged = |stem: &str| format!("{stem}@0123456789abcdef");
    let check = |name: &String| open(dir.path()).check_spelling_of_volumes(&[name]);
    let version = || crate::files::document::version_of(&dir.path().join(REGISTER)).unwrap();
    Register::create(dir.path()).unwrap();
    place(dir.path(), "plain");
    let plain = fs::read_dir(dir.path().join("volumes")).unwrap().next().unwrap().unwrap();
    place(dir.path(), "\u{435}arly");
    assert_eq!(version(), 1, "release 0.4 can still read it");
    place(dir.path(), &tagged("first"));
    assert_eq!(version(), 2);
    place(dir.path(), &tagged("lat\u{435}"));

    fs::write(plain.path(), "d\u{e4}maged").unwrap();
    check(&tagged("second")).unwrap();
    for twin in ["early".into(), tagged("late")] {
        assert!(check(&twin).unwrap_err().to_string().contains("looks like"), "{twin}");
    }
}

#[test]
fn with_no_tags_a_merge_takes_a_later_move_and_undoes_none_of_an_earlier_release() {
    let [own, other] = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let (own, other) = (own.path(), other.path());
    [own, other].into_iter().for_each(|dir| Register::create(dir).unwrap());
    place(own, "v");
    for (from, to) in [(OLD, NEW), (NEW, OLD), (OLD, NEW)] {
        send(own, from, to, false);
        assert_eq!([merge(own, other), merge(other, own)], [to; 2]);
    }
    assert_eq!(open(own).get("v").unwrap().unwrap().moved_at, None, "release 0.4 can read it");

    send(own, NEW, OLD, true);
    assert_eq!(merge(own, other), OLD);
}

/// Moves the volume `v`. An earlier release leaves the times of moves as they were.
fn send(dir: &Path, from: Lineage, kept_by: Lineage, by_earlier_release: bool) {
    let times = dir.join("volumes/move-times.json");
    let (untouched, mut register) = (fs::read(&times), open(dir));
    let entry = RegisterEntry::new(Home { born_in: OLD, kept_by });
    register.set("v", RegisterEntry { came_from: Some(from), ..entry }).unwrap();
    register.0.save().unwrap();
    if by_earlier_release {
        untouched.map_or_else(|_| fs::remove_file(&times), |it| fs::write(&times, it)).unwrap();
    }
}

/// The cell that keeps `v` after the merge.
fn merge(dir: &Path, from: &Path) -> Lineage {
    let mut register = open(dir);
    register.unite(&open(from), |own, _| own.copies).unwrap();
    register.0.save().unwrap();
    open(dir).get("v").unwrap().unwrap().home.kept_by
}

/// Two directories that agree that `v` has moved to `NEW`.
fn moved_once(by_earlier_release: bool) -> [tempfile::TempDir; 2] {
    let [own, other] = [(); 2].map(|()| tempfile::tempdir().unwrap());
    [&own, &other].into_iter().for_each(|dir| Register::create(dir.path()).unwrap());
    place(own.path(), "v");
    send(own.path(), OLD, NEW, by_earlier_release);
    assert_eq!(merge(other.path(), own.path()), NEW);
    [own, other]
}

#[test]
#[should_panic = "the later move was left out"]
fn known_issue_a_merge_takes_a_move_that_follows_one_of_an_earlier_release() {
    let [own, other] = moved_once(true);
    send(other.path(), NEW, OLD, false);
    assert_eq!(merge(own.path(), other.path()), OLD, "the later move was left out");
}

#[test]
#[should_panic = "the latest move was undone"]
fn known_issue_a_merge_keeps_a_move_that_an_earlier_release_repeated() {
    let [own, other] = moved_once(false);
    send(other.path(), NEW, OLD, false);
    send(own.path(), OLD, NEW, true);
    assert_eq!(merge(own.path(), other.path()), NEW, "the latest move was undone");
}
