//! A cell whose records change a few at a time, and whose checkpoints rest on files of them.

use super::*;
use crate::log::format::{CheckpointPiece, Frame, FramePosition, RecordFile};
use std::collections::BTreeMap;
use tallyguard_protocol::ids::VolumeId;

const VOLUMES: u8 = 200;
/// The number of a log's record that is a piece. Its text has `VOLUME=TURN` for each volume.
const PIECE: u64 = u64::MAX;
/// The text of a checkpoint that still holds its records.
pub const WHOLE: &str = "whole";

/// Three busy volumes change in every turn. From turn 100 on, so do five dormant ones.
fn changed_in(turn: u64) -> Vec<u8> {
    let woken =
        (0..5).filter(|_| turn >= 100).map(|at| ((turn * 5 + at) % u64::from(VOLUMES)) as u8);
    (0..3).chain(woken).collect()
}

fn records_after(turn: u64) -> BTreeMap<u8, u64> {
    let changes =
        (1..=turn).flat_map(|turn| changed_in(turn).into_iter().map(move |it| (it, turn)));
    (0..VOLUMES).map(|volume| (volume, 0)).chain(changes).collect()
}

pub struct Turn {
    pub turn: u64,
    pub is_whole: bool,
}

impl RecordSource<Loggable> for Turn {
    fn volumes(&self) -> usize {
        VOLUMES.into()
    }

    fn changed(&self) -> Option<Vec<VolumeId>> {
        let changed = changed_in(self.turn).into_iter().map(|volume| VolumeId([volume; 16]));
        (!self.is_whole).then(|| changed.collect())
    }

    fn pieces<'a>(
        &'a self,
        only: Option<&'a [VolumeId]>,
    ) -> Box<dyn Iterator<Item = Loggable> + 'a> {
        let records = records_after(self.turn).into_iter();
        let wanted =
            records.filter(|&(it, _)| only.is_none_or(|only| only.contains(&VolumeId([it; 16]))));
        let texts: Vec<_> = wanted.map(|(volume, turn)| format!("{volume}={turn}")).collect();
        let pieces: Vec<_> = texts.chunks(20).map(|texts| (PIECE, texts.join(" "))).collect();
        Box::new(pieces.into_iter())
    }
}

/// One turn's record, its changes and a checkpoint, which the log may skip.
pub fn jobs_of(turn: u64) -> Vec<LogJob<Loggable>> {
    vec![
        LogJob::Append { sequence_number: turn, record: (turn, String::new()) },
        LogJob::StoreRecords(Box::new(Turn { turn, is_whole: false })),
        LogJob::Compact((turn, String::new())),
    ]
}

/// The last turn in the log. It must begin with just the records of its checkpoint's turn.
pub fn last_turn(dir: &Dir, keys: &LogKeys) -> Option<u64> {
    let read = read::<Loggable>(dir, keys, &(0..1000).collect(), NODE_LOG).map(Result::unwrap);
    let (pieces, turns): (Vec<_>, Vec<_>) = read.partition(|&(number, _)| number == PIECE);
    let records = pieces.iter().flat_map(|(_, text)| text.split(' ')).map(|record| {
        let (volume, turn) = record.split_once('=').unwrap();
        (volume.parse().unwrap(), turn.parse().unwrap())
    });
    let (first, last) = (turns.first()?.0, turns.last()?.0);
    assert_eq!(records.collect::<BTreeMap<u8, u64>>(), records_after(first));
    assert!(turns.iter().map(|&(turn, _)| turn).eq(first..=last));
    Some(last)
}

impl Written {
    pub(super) fn with_records(turn: u64) -> Self {
        let written = Self { last: turn, ..Self::honest() };
        written
            .commit(vec![LogJob::Replace { sequence_number: turn, record: (turn, WHOLE.into()) }]);
        written
    }

    fn files(&self, kind: LogFileKind) -> Vec<u64> {
        let files = LogFileName::list(&self.dir).unwrap().into_iter();
        files.filter(|file| file.kind == kind).map(|file| file.number).collect()
    }

    fn take_turn(&mut self) {
        self.last += 1;
        self.commit(jobs_of(self.last));
    }

    /// Takes turns until another checkpoint has taken the place of the present one.
    fn take_turns_until_checkpoint(&mut self) {
        let before = self.files(LogFileKind::Checkpoint)[0];
        while self.files(LogFileKind::Checkpoint).contains(&before) {
            self.take_turn();
        }
    }

    /// What is on the disk once the log's threads have finished with it.
    fn stop(self) -> (tempfile::TempDir, Dir, LogKeys) {
        let newest = || self.files(LogFileKind::Checkpoint);
        self.log.move_to(Dir::at(tempfile::tempdir().unwrap().path()).unwrap());
        self.hears([Told::Failed(ErrorKind::NotFound), Told::WantsCheckpoint]);
        assert_eq!(newest().len(), 1);
        (self.scratch, self.dir, self.keys)
    }
}

#[test]
fn dormant_records_are_written_again_only_once_many_others_have_changed() {
    let mut log = Written::with_records(0);
    let first = log.files(LogFileKind::Records)[0];
    while log.last < 99 {
        log.take_turn();
        let files = log.files(LogFileKind::Records);
        assert!(files.contains(&first) && files.len() <= 4, "{files:?}");
    }
    while log.files(LogFileKind::Records).contains(&first) {
        log.take_turn();
    }
    assert!(log.last >= 109, "a quarter of the records had not changed");
    let (last, (_scratch, dir, keys)) = (log.last, log.stop());
    assert_eq!(last_turn(&dir, &keys), Some(last));
}

#[test]
fn a_checkpoint_whose_records_are_missing_cut_or_swapped_is_not_read() {
    let mut log = Written::with_records(0);
    log.take_turns_until_checkpoint();
    let (last, (scratch, dir, keys)) = (log.last, log.stop());
    let files = LogFileName::list(&dir).unwrap().into_iter();
    let files = files.filter(|file| file.kind == LogFileKind::Records);
    let paths: Vec<_> = files.map(|file| scratch.path().join(file.to_string())).collect();
    let contents: Vec<_> = paths.iter().map(|path| fs::read(path).unwrap()).collect();
    assert!(paths.len() > 1);
    for (at, (path, whole)) in paths.iter().zip(&contents).enumerate() {
        let other = &contents[(at + 1) % contents.len()];
        let reordered = [&whole[BLOCK..], &whole[..BLOCK]].concat();
        let forgeries = [&whole[..whole.len() - BLOCK], &whole[BLOCK..], other, &reordered];
        for forged in forgeries.into_iter().filter(|&forged| forged != whole) {
            fs::write(path, forged).unwrap();
            assert_eq!(last_turn(&dir, &keys), None);
        }
        fs::remove_file(path).unwrap();
        assert_eq!(last_turn(&dir, &keys), None);
        fs::write(path, whole).unwrap();
    }
    assert_eq!(last_turn(&dir, &keys), Some(last));
}

#[test]
fn a_forged_checkpoint_cannot_have_one_file_read_again_and_again() {
    let log = Written::with_records(0);
    let number = log.files(LogFileKind::Records)[0];
    let (scratch, dir, keys) = log.stop();
    let name = keys.name(LogFileKind::Checkpoint, 999);
    for times in [1, 2] {
        let files = vec![RecordFile { number, frames: 1 }; times];
        let checkpoint = (FramePosition { frame: 999, ..<_>::default() }, files, (0_u64, ""));
        let bytes = tallyguard_protocol::wire::NODE_LOG_WITH_RECORD_FILES.encode(&checkpoint);
        let mut frame = Frame::default();
        frame.fill(&CheckpointPiece { is_last: true, bytes: bytes.into() });
        fs::write(scratch.path().join(name.to_string()), frame.seal(&keys.cipher(name), 0))
            .unwrap();
        let read: Result<Vec<Loggable>, _> = read(&dir, &keys, &[999].into(), NODE_LOG).collect();
        assert_eq!(read.map(|records| records.len()).ok(), (times == 1).then_some(2));
    }
}

#[test]
fn a_log_whose_file_of_records_is_deleted_reports_no_more_syncs() {
    let mut log = Written::with_records(0);
    fs::remove_file(log.path(LogFileKind::Records, log.files(LogFileKind::Records)[0])).unwrap();
    log.append_in_vain();
    log.hears([Told::Failed(ErrorKind::NotFound), Told::WantsCheckpoint]);
}
