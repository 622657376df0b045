//! A node's data directory, as its host looks after it.

use crate::disk_history::HistoryFile;
use anyhow::{Context, Result};
use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use std::time::Duration;
use tallyguard_control::data_dir::check_writable;
use tallyguard_enclave::{Dir, FileId};
use tallyguard_ops::files::document::parent;

const ROOM_CHECK_PERIOD: Duration = Duration::from_millis(250);

/// Makes the directory if it is missing. Its parent must exist, so that a disk that is not mounted
/// is noticed.
pub(crate) fn open(path: &Path) -> Result<Dir> {
    match fs::create_dir(path) {
        Err(error) if error.kind() == ErrorKind::AlreadyExists => {}
        made => {
            made.with_context(|| format!("cannot create the directory {path:?}"))?;
            tallyguard_ops::files::document::sync_parent(path)?
        }
    }
    Dir::at(path).with_context(|| format!("cannot open the data directory {path:?}"))
}

/// Returns once the disk is not full. Any other trouble is for the launch to report.
pub fn wait_for_room(path: &Path) {
    let check = || anyhow::Ok(check_writable(&open(path)?)?);
    let is_full = |error: &anyhow::Error| {
        error.downcast_ref().is_some_and(|error: &io::Error| error.kind() == ErrorKind::StorageFull)
    };
    let mut has_said = false;
    while let Some(error) = check().err().filter(is_full) {
        if !std::mem::replace(&mut has_said, true) {
            tracing::error!(problem = format!("{error:#}"), "the node starts once there is room");
        }
        std::thread::sleep(ROOM_CHECK_PERIOD);
    }
}

/// Makes the directory's name durable, and each symbolic link on the way to it, or a power cut could
/// lead `path` back to an earlier directory. Those that this process cannot sync are passed over.
pub(crate) fn sync_path(path: &Path) -> io::Result<()> {
    let sync_parent = |path: &Path| match File::open(parent(path)).and_then(|it| it.sync_all()) {
        // EINVAL is the answer of a file system that has no sync.
        Err(why)
            if matches!(
                why.kind(),
                ErrorKind::PermissionDenied
                    | ErrorKind::InvalidInput
                    | ErrorKind::ReadOnlyFilesystem
            ) =>
        {
            Ok(())
        }
        synced => synced,
    };
    sync_parent(Dir::at(path)?.path())?;
    links_on(path)?.iter().try_for_each(|link| sync_parent(link))
}

/// The symbolic links that opening `path` follows. It must open, so that they make no circle.
fn links_on(path: &Path) -> io::Result<Vec<PathBuf>> {
    // A slash at the end would have the last link followed.
    let (path, mut links) = (PathBuf::from_iter(path.components()), Vec::new());
    for step in path.ancestors().filter(|step| step.file_name().is_some()) {
        if step.symlink_metadata()?.is_symlink() {
            links.push(step.into());
            links.extend(links_on(&parent(step).join(fs::read_link(step)?))?);
        }
    }
    Ok(links)
}

/// The directory that a running node was last given.
#[derive(Debug)]
pub(crate) struct GivenDir {
    path: PathBuf,
    dir: Dir,
    id: FileId,
    is_use_recorded: bool,
    has_warned_of_use: bool,
    history: Option<HistoryFile>,
}

impl GivenDir {
    pub fn new(path: &Path, dir: &Dir) -> io::Result<Self> {
        Ok(Self {
            path: path.into(),
            dir: dir.clone(),
            id: FileId::of(dir)?,
            is_use_recorded: false,
            has_warned_of_use: false,
            history: HistoryFile::beside(path, dir).inspect_err(warn_unrecorded).ok(),
        })
    }

    /// The directory that has taken this one's path, if any has.
    pub fn successor(&self) -> io::Result<Option<(Dir, Self)>> {
        let dir = Dir::at(&self.path)?;
        if FileId::of(&dir)? == self.id {
            return Ok(None);
        }
        Self::new(&self.path, &dir).map(|next| Some((dir, next)))
    }

    /// Call often, once the node holds its seat. Before that, the seat's true log may be elsewhere.
    pub fn record_any_use(&mut self) {
        let Some(history) = &self.history else { return };
        if !self.is_use_recorded && history.beside.is_written(&self.dir).unwrap_or(false) {
            // Until this succeeds, a recovery may prefer the directory that the node had before.
            match history.record_use(&self.dir) {
                Ok(()) => self.is_use_recorded = true,
                Err(_) if std::mem::replace(&mut self.has_warned_of_use, true) => {}
                Err(why) => warn_unrecorded(&why),
            }
        }
    }

    /// Whether only a move would make a log stale. If `next` holds a copy, staying does so too.
    pub fn would_leave_a_stale_log(&self, next: &Self) -> bool {
        let is_deleted = rustix::fs::fstat(&self.dir).is_ok_and(|it| it.st_nlink == 0);
        let is_checkpoint = |name: &String| name.ends_with(".checkpoint");
        !is_deleted && !next.dir.list().is_ok_and(|names| names.iter().any(is_checkpoint))
    }

    /// Returns whether this directory is sure not to pass for the node's own after a reboot.
    pub fn leave_for(&self, next: &Self, may_record: bool) -> io::Result<bool> {
        // This is not enough, since a link may be pointed back.
        sync_path(&self.path)?;
        // The two files are one, unless the new disk is mounted above the directory.
        Ok(may_record && (self.record_move(next, self) & self.record_move(next, next)))
    }

    /// Records the move to `next` in the file beside one of the two, and returns whether that worked.
    pub fn record_move(&self, next: &Self, beside: &Self) -> bool {
        let (Some(old), Some(new), Some(file)) = (&self.history, &next.history, &beside.history)
        else {
            return false;
        };
        file.record_move(&old.beside, &new.beside).inspect_err(warn_unrecorded).is_ok()
    }
}

fn warn_unrecorded(why: &anyhow::Error) {
    tracing::warn!(why = format!("{why:#}"), "cannot record which disk the node uses");
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::disk_history::check_is_not_left;
    use std::os::unix::fs::symlink;

    #[test]
    fn a_return_to_an_earlier_disk_is_recorded_once_the_record_can_be_written() {
        let scratch = tempfile::tempdir().unwrap();
        let at = |name: &str| scratch.path().join(name);
        let [first, second] = ["first", "second"].map(|name| open(&at(name)).unwrap());
        let launch = |dir: &Dir, segment| {
            let mut given = GivenDir::new(&at("data"), dir).unwrap();
            dir.create(segment).unwrap();
            given.record_any_use();
            given
        };
        launch(&first, "1.log");
        launch(&second, "2.log");
        let record = at(".data.disks.json");
        fs::rename(&record, at("aside")).unwrap();
        fs::create_dir(&record).unwrap();
        let mut given = launch(&first, "3.log");
        fs::remove_dir(&record).unwrap();
        fs::rename(at("aside"), &record).unwrap();
        given.record_any_use();
        check_is_not_left(&at("data"), &first).unwrap();
        check_is_not_left(&at("data"), &second).unwrap_err();
    }

    /// The node's use of the second directory is never recorded: it had no room for a segment there.
    #[test]
    fn a_directory_that_was_left_with_only_a_checkpoint_is_refused() {
        for was_handed_over in [true, false] {
            let scratch = tempfile::tempdir().unwrap();
            let at = |name: &str| scratch.path().join(name);
            let data = at("data");
            let dirs = ["first", "second", "third"].map(|name| open(&at(name)).unwrap());
            symlink("third", &data).unwrap();
            let mut given = dirs.each_ref().map(|dir| GivenDir::new(&data, dir).unwrap());
            dirs[0].create("1.log").unwrap();
            given[0].record_any_use();
            assert_eq!(given[0].leave_for(&given[1], was_handed_over).unwrap(), was_handed_over);
            dirs[1].create("2.checkpoint").unwrap();
            assert!(given[1].leave_for(&given[2], true).unwrap());
            dirs[2].create("3.log").unwrap();
            drop(given);

            check_is_not_left(&data, &dirs[1]).unwrap_err();
            check_is_not_left(&data, &dirs[2]).unwrap();
            check_is_not_left(&data, &dirs[1]).unwrap_err();
        }
    }

    /// With no room for a segment, a node acks on one checkpoint after another.
    #[test]
    fn a_checkpoint_alone_in_the_new_directory_keeps_the_old_one_refused() {
        for held_a_copy in [false, true] {
            let scratch = tempfile::tempdir().unwrap();
            let at = |name: &str| scratch.path().join(name);
            let (data, [old, new]) = (at("data"), ["old", "new"].map(|it| open(&at(it)).unwrap()));
            symlink("new", &data).unwrap();
            if held_a_copy {
                new.create("1.checkpoint").unwrap();
            }
            let given = [&old, &new].map(|dir| GivenDir::new(&data, dir).unwrap());
            assert!(given[0].leave_for(&given[1], true).unwrap());
            new.create("2.checkpoint").unwrap();
            drop(given);

            let refusal = |dir| check_is_not_left(&data, dir).err().map(|why| why.to_string());
            assert_eq!(refusal(&new).is_some(), held_a_copy);
            assert!(refusal(&old).is_some(), "the old log passes for the seat's own");
            if held_a_copy {
                assert!(refusal(&new).unwrap().contains("1.checkpoint"));
                new.remove("1.checkpoint").unwrap();
                assert_eq!(refusal(&new), None);
            }

            // As the operator does if that checkpoint turns out to be torn.
            new.remove("2.checkpoint").unwrap();
            assert_eq!([refusal(&new), refusal(&old)], [None, None]);
        }
    }

    /// The directories `old` and `new`, as a node at `data` is given them. It has written in the first.
    fn two_disks(scratch: &Path) -> (PathBuf, [Dir; 2], [GivenDir; 2]) {
        let (data, dirs) =
            (scratch.join("data"), ["old", "new"].map(|it| open(&scratch.join(it)).unwrap()));
        symlink("new", &data).unwrap();
        dirs[0].create("1.checkpoint").unwrap();
        let given = dirs.each_ref().map(|dir| GivenDir::new(&data, dir).unwrap());
        assert!(given[0].leave_for(&given[1], true).unwrap());
        (data, dirs, given)
    }

    #[test]
    fn a_start_beside_a_running_node_leaves_its_move_on_record() {
        let scratch = tempfile::tempdir().unwrap();
        let (data, [old, new], given) = two_disks(scratch.path());
        drop(given);
        let running = new.lock().unwrap();
        check_is_not_left(&data, &new).unwrap();
        new.create("2.checkpoint").unwrap();
        drop(running);
        assert!(check_is_not_left(&data, &old).is_err(), "the old log passes for the seat's own");
    }

    #[test]
    fn after_a_move_and_back_the_old_log_is_taken_once_the_other_disk_shows_none() {
        let scratch = tempfile::tempdir().unwrap();
        let (data, [old, new], [left, given]) = two_disks(scratch.path());
        drop((left, hand_over(given, &old)));
        old.create("2.checkpoint").unwrap();

        let refusal = check_is_not_left(&data, &old).unwrap_err().to_string();
        assert!(refusal.contains("keep them") && !refusal.contains("out of date"), "{refusal}");
        check_is_not_left(&data, &new).ok();
        check_is_not_left(&data, &old).unwrap();
    }

    fn hand_over(given: GivenDir, dir: &Dir) -> GivenDir {
        let next = GivenDir::new(&given.path, dir).unwrap();
        assert!(given.leave_for(&next, true).unwrap());
        next
    }

    /// It has been sent the new directory, and has not locked it yet.
    #[test]
    fn a_start_beside_a_paused_node_leaves_its_move_on_record() {
        let scratch = tempfile::tempdir().unwrap();
        let (data, [old, new], [left, given]) = two_disks(scratch.path());
        drop(left);
        check_is_not_left(&data, &new).unwrap();
        new.create("2.checkpoint").unwrap();
        drop(given);
        assert!(check_is_not_left(&data, &old).is_err(), "the old log passes for the seat's own");
    }

    #[test]
    fn a_log_that_the_node_left_and_came_back_to_is_not_called_out_of_date() {
        let scratch = tempfile::tempdir().unwrap();
        let (data, [old, new], [left, given]) = two_disks(scratch.path());
        new.create("2.checkpoint").unwrap();
        drop((left, hand_over(hand_over(given, &old), &new)));

        let refusal = check_is_not_left(&data, &new).unwrap_err().to_string();
        assert!(refusal.contains("may have written there"), "{refusal}");
        check_is_not_left(&data, &old).unwrap_err();
        check_is_not_left(&data, &new).unwrap();
    }

    #[test]
    fn a_return_that_was_cut_short_names_the_checkpoint_to_move_out() {
        let scratch = tempfile::tempdir().unwrap();
        let (data, [old, new], [left, given]) = two_disks(scratch.path());
        new.create("2.checkpoint").unwrap();
        drop((left, hand_over(given, &old)));
        old.create("3.checkpoint").unwrap();

        check_is_not_left(&data, &new).unwrap_err();
        let refusal = check_is_not_left(&data, &old).unwrap_err().to_string();
        assert!(refusal.contains(r#"["1.checkpoint"]"#), "{refusal}");
        old.remove("1.checkpoint").unwrap();
        check_is_not_left(&data, &old).unwrap();
    }

    /// A stay does not record which of two clones it was in.
    #[test]
    #[should_panic(expected = "the old clone is taken")]
    fn known_issue_an_old_clone_is_refused_after_an_unfinished_return_to_its_twin() {
        use rustix::fs::{XattrFlags, fsetxattr};
        let scratch = tempfile::tempdir().unwrap();
        let (data, [old, new], [mut left, given]) = two_disks(scratch.path());
        old.create("2.log").unwrap();
        left.record_any_use();
        assert!(left.leave_for(&given, true).unwrap());
        new.create("2.checkpoint").unwrap();
        drop((left, hand_over(given, &old)));

        fs::rename(old.path().join("2.log"), old.path().join("1.log")).unwrap();
        fsetxattr(&old, "user.tallyguard.mark", &[0; 8], XattrFlags::empty()).ok();
        assert!(check_is_not_left(&data, &old).is_err(), "the old clone is taken");
    }

    #[test]
    fn every_link_on_the_way_to_the_directory_is_found() {
        let scratch = tempfile::tempdir().unwrap();
        let at = |name: &str| scratch.path().canonicalize().unwrap().join(name);
        for dir in ["system", "disks/new"] {
            fs::create_dir_all(at(dir)).unwrap();
        }
        symlink("system", at("state")).unwrap();
        symlink(at("disks/current/"), at("system/data")).unwrap();
        symlink("new", at("disks/current")).unwrap();
        let expected = ["state/data", "disks/current", "state"].map(at);
        assert_eq!(links_on(&at("state/data/")).unwrap(), expected);
        sync_path(&at("state/data/")).unwrap();
    }
}
