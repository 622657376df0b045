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
    let change = |dir: &Path, how: &dyn Fn(&mut Register)| {
        let mut register = open(dir);
        how(&mut register);
        register.0.save().unwrap();
    };
    let send = |dir, from, kept_by| {
        let entry = RegisterEntry::new(Home { born_in: OLD, kept_by });
        let entry = RegisterEntry { came_from: Some(from), ..entry };
        change(dir, &|it| it.set("v", entry.clone()).unwrap());
    };
    let merge = |dir, from| {
        change(dir, &|it| _ = it.unite(&open(from), |own, _| own.copies).unwrap());
        open(dir).get("v").unwrap().unwrap().home.kept_by
    };
    [own, other].into_iter().for_each(|dir| Register::create(dir).unwrap());
    place(own, "v");
    for (from, to) in [(OLD, NEW), (NEW, OLD), (OLD, NEW)] {
        send(own, from, to);
        assert_eq!([merge(own, other), merge(other, own)], [to; 2]);
    }
    assert_eq!(open(own).get("v").unwrap().unwrap().moved_at, None, "release 0.4 can read it");

    let times = own.join("volumes/move-times.json");
    let untouched = fs::read(&times).unwrap();
    send(own, NEW, OLD);
    fs::write(&times, untouched).unwrap();
    assert_eq!(merge(own, other), OLD);
}
