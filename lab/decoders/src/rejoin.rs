//! A node that rejoins with whatever its host put on its disk. With shrunk limits, a few volumes
//! make files of records and a snapshot in patches.

use crate::Target;
use crate::instant_cell::{InstantCell, Recording};
use std::sync::LazyLock;
use tallyguard_node_core::{LogRecord, RecordCache, ReplayedLog};
use tallyguard_protocol::founding::Charter;
use tallyguard_protocol::frame::Caller;
use tallyguard_protocol::ids::{Digest, VolumeId};
use tallyguard_protocol::planted::Size;
use tallyguard_protocol::record::{Command, Record, VolumeState};
use tallyguard_protocol::wire;

const VOLUMES: usize = 7;

/// The input is a checkpoint after its files of records, as a leaked machine could seal them.
pub const RECORD_CACHE: Target = Target {
    name: "record_cache",
    samples: || REJOIN.checkpoints.values().map(|log| wire::NODE_LOG.encode(log)).collect(),
    feed: |bytes| {
        let Ok(records) = wire::NODE_LOG.decode::<Vec<LogRecord>>(bytes) else { return false };
        Size::shrink_all(|| {
            let Some(cache) = RecordCache::from_log(records) else { return false };
            SmallCell::new().rejoin(cache);
            true
        })
    },
};

/// Of a cell in which a node rejoined with its own disk.
pub static REJOIN: LazyLock<Recording> = LazyLock::new(|| {
    Size::shrink_all(|| {
        let small = SmallCell::new();
        let (restarted, _) = small.cell.nodes[0];
        let disk = small.cell.recording.checkpoints[&restarted.member].clone();
        assert!(disk.len() > VOLUMES / 2, "the checkpoint rests on no files of records");
        let mut recording = small.rejoin(RecordCache::from_log(disk).unwrap());
        let is_patch = |message| format!("{message:?}").contains("SnapshotPatch");
        assert!(recording.messages.iter().any(is_patch), "the disk was not used");
        // The joiner's first checkpoint was not split into files.
        recording.checkpoints.retain(|&member, _| member == restarted.member);
        recording
    })
});

struct SmallCell {
    cell: InstantCell,
    charter: Charter,
    records: Vec<(VolumeId, Record)>,
}

impl SmallCell {
    fn new() -> Self {
        let mut cell = InstantCell::new();
        cell.retention.on_disk = 0;
        let charter = cell.found();
        let claim = |number: usize| {
            let program = cell.bed.launch_program(&charter, &number.to_string());
            let caller = Caller::new(&program.attested(), cell.rules.lineage()).unwrap();
            cell.request(caller, Command::Claim { epoch: 0, digest: Digest::EMPTY });
            (caller.volume, cell.last_record)
        };
        let records = (0..VOLUMES).map(claim).collect();
        Self { cell, charter, records }
    }

    /// The new member's log must hold the cell's records, and no others.
    fn rejoin(self, cache: RecordCache) -> Recording {
        let Self { mut cell, charter, records } = self;
        cell.cache = Some(cache);
        cell.restart(0, &charter);
        let joiner = cell.nodes[2].0.member;
        let has_joined = (0..100).any(|_| {
            cell.run(50);
            cell.recording.logs.contains_key(&joiner)
        });
        assert!(has_joined, "a disk kept the node from joining");
        let log = ReplayedLog::replay(joiner, cell.recording.logs[&joiner].clone());
        let log = log.unwrap().unwrap();
        assert_eq!(log.summary().volumes, VOLUMES as u64);
        for (volume, record) in records {
            assert_eq!(log.volume_state(volume), VolumeState::Live(record));
        }
        cell.recording
    }
}
