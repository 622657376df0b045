//! Release 0.4 let a node ack beside a log that it could not delete, once a file beside the data
//! directory named that log's directory as left. Such a log is whole, out of date, and has no marks.
//! So a recovery still reads that file. Nothing writes it.

use anyhow::Result;
use rustix::io::Errno;
use serde::{Deserialize, Serialize};
use std::fs::File;
use std::os::fd::AsFd;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::SystemTime;
use tallyguard_enclave::Dir;
use tallyguard_ops::files::document::{Document, parent};

#[derive(PartialEq, Serialize, Deserialize)]
struct DirId {
    inode: u64,
    created: SystemTime,
}

#[derive(Serialize, Deserialize)]
struct HandedDir {
    id: DirId,
    checkpoints: Vec<String>,
}

#[derive(Serialize, Deserialize)]
struct DiskHistory {
    /// Where the node was last known to have written.
    current: Option<DirId>,
    /// That directory has at least this in an extended attribute, which an old clone has not.
    #[serde(default)]
    mark: u64,
    /// What it was given since, in order.
    handed: Vec<HandedDir>,
    left: Vec<DirId>,
}

impl Document for DiskHistory {
    const FORMAT: &'static str = "history of a node's disks";
}

/// Whether a node of 0.4 may have acked elsewhere after it wrote a log in `dir`.
pub(crate) fn may_be_left(data_dir: &Path, dir: &Dir) -> bool {
    let name = data_dir.file_name().unwrap_or_default().display();
    let record = parent(data_dir).join(format!(".{name}.disks.json"));
    let verdict = is_left(&record, dir);
    let why = verdict.as_ref().err().map(|why| format!("{why:#}"));
    let may_be_left = verdict.unwrap_or(true);
    if may_be_left {
        tracing::warn!(
            ?record,
            why,
            "by this record the node may have left this disk for another, so a log that release \
             0.4 wrote here counts as damaged; look for that other disk"
        );
    }
    may_be_left
}

fn is_left(record: &Path, dir: &Dir) -> Result<bool> {
    let Some(history) = DiskHistory::load_if_there(record)? else { return Ok(false) };
    let found = File::from(dir.as_fd().try_clone_to_owned()?).metadata()?;
    // A directory with no birth time was never recorded.
    let Ok(created) = found.created() else { return Ok(false) };
    let id = DirId { inode: found.ino(), created };
    let is_current = history.current.as_ref() == Some(&id);
    Ok(match history.handed.split_last() {
        Some((last, _)) if last.id == id => !last.checkpoints.is_empty(),
        Some((_, earlier)) if is_current || earlier.iter().any(|it| it.id == id) => true,
        None if is_current => history.mark > 0 && mark_of(dir)? < history.mark,
        _ => history.left.contains(&id),
    })
}

fn mark_of(dir: &Dir) -> Result<u64> {
    let mut mark = [0; 8];
    match rustix::fs::fgetxattr(dir, "user.tallyguard.mark", &mut mark) {
        Ok(_) | Err(Errno::NODATA) => Ok(u64::from_le_bytes(mark)),
        Err(why) => Err(why.into()),
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use serde_json::{Value, json};
    use std::fs;

    #[test]
    fn only_the_last_directory_of_a_record_and_those_that_it_lacks_are_believed() {
        let scratch = tempfile::tempdir().unwrap();
        let (data, record) = (scratch.path().join("data"), scratch.path().join(".data.disks.json"));
        let dir = crate::data_dir::open(&data).unwrap();
        assert!(!may_be_left(&data, &dir));
        fs::write(&record, "{").unwrap();
        assert!(may_be_left(&data, &dir));

        let found = data.metadata().unwrap();
        let this = json!({"inode": found.ino(), "created": found.created().unwrap()});
        let other = json!({"inode": found.ino(), "created": SystemTime::UNIX_EPOCH});
        let empty = |id: &Value| json!({"id": id, "segments": [], "checkpoints": []});
        let with_a_copy = json!({"id": this, "segments": [], "checkpoints": ["1.checkpoint"]});
        for (current, mark, handed, left, expected) in [
            (&this, 0, json!([]), json!([other]), false),
            (&other, 1, json!([]), json!([]), false),
            (&other, 1, json!([empty(&this)]), json!([this]), false),
            (&other, 1, json!([]), json!([this]), true),
            (&this, 1, json!([]), json!([]), true),
            (&this, 0, json!([empty(&other)]), json!([]), true),
            (&other, 1, json!([with_a_copy]), json!([]), true),
            (&other, 1, json!([empty(&this), empty(&other)]), json!([]), true),
        ] {
            let body = json!({"current": current, "mark": mark, "handed": handed, "left": left});
            let document = json!({"format": DiskHistory::FORMAT, "version": 1, "body": body});
            fs::write(&record, document.to_string()).unwrap();
            assert_eq!(is_left(&record, &dir).unwrap(), expected, "{body}");
        }
        let with_no_birth_time = Dir::at(Path::new("/proc")).unwrap();
        assert!(!is_left(&record, &with_no_birth_time).unwrap());
    }
}
