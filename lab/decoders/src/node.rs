//! What a node reads from its peer port, and from its disk in a recovery.

use crate::fixture::FIXTURE;
use crate::{Target, archive, masked};
use serde::Serialize;
use std::collections::VecDeque;
use std::io::{self, Read, Write};
use std::sync::mpsc::{Receiver, Sender, channel};
use std::sync::{Arc, LazyLock};
use tallyguard_adversary::disk::Snapshot;
use tallyguard_enclave::Dir;
use tallyguard_node::log::{
    self, LogEvent, LogFileName, LogHandle, LogJob, LogKeys, Loggable, RecordSource, SeatMarker,
};
use tallyguard_node::peers::attest::Attestor;
use tallyguard_protocol::ids::{MemberId, VolumeId};
use tallyguard_protocol::wire;
use tempfile::TempDir;

const RECORDS: u64 = 4;
/// For each log its checkpoint, which above zero rests on a file of records, and the first record
/// that is written in blocks. So some have only trailers, some only blocks, and one has both.
const LOGS: [(u8, u64); 5] = [(0, RECORDS + 1), (2, RECORDS + 1), (0, 0), (2, 2), (0, 3)];
/// Longer than all that one side sends in a handshake.
const HANDSHAKE_BYTES: usize = 1024;

/// The input's first bit picks the role. The rest is a mask over all that an honest peer sends.
pub const PEER_HANDSHAKE: Target = Target {
    name: "peer_handshake",
    samples: || [0, 1].map(|role| [vec![role], vec![0; HANDSHAKE_BYTES]].concat()).into(),
    feed: |bytes| {
        let Some((role, mask)) = bytes.split_first() else { return false };
        let [ours, theirs] = [0, 1].map(|seat| Attestor {
            credentials: Arc::new(FIXTURE.node(seat)),
            cell: FIXTURE.certificate().id(),
        });
        let shake = |side: &Attestor, end: &mut End| {
            if end.its_turn { side.respond(end) } else { side.initiate(end) }
        };
        let (mut near, mut far) = End::pair(role & 1 == 0, mask);
        std::thread::scope(|scope| {
            scope.spawn(move || drop(shake(&theirs, &mut far)));
            let attested = shake(&ours, &mut near).is_ok();
            assert!(!(attested && near.was_altered), "an altered handshake passed");
            drop(near);
            attested
        })
    },
};

/// One end of a link. Reading past the other side's turn is an end of file, never a wait.
struct End {
    outgoing: Sender<Vec<u8>>,
    incoming: Receiver<Vec<u8>>,
    unread: VecDeque<u8>,
    its_turn: bool,
    mask: Vec<u8>,
    was_altered: bool,
}

impl End {
    /// The first end reads through `mask`.
    fn pair(first_listens: bool, mask: &[u8]) -> (Self, Self) {
        let ((there, arrived), (back, returned)) = (channel(), channel());
        let end = |outgoing, incoming, its_turn, mask| Self {
            outgoing,
            incoming,
            unread: VecDeque::new(),
            its_turn,
            mask,
            was_altered: false,
        };
        let far = end(back, arrived, !first_listens, vec![0; HANDSHAKE_BYTES]);
        (end(there, returned, first_listens, mask.to_vec()), far)
    }
}

impl Read for End {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        if std::mem::take(&mut self.its_turn) {
            let genuine = self.incoming.recv().unwrap_or_default();
            let mask: Vec<u8> = self.mask.drain(..genuine.len().min(self.mask.len())).collect();
            let offered = masked(&genuine, &mask);
            self.was_altered |= offered != genuine;
            self.unread.extend(offered);
        }
        self.unread.read(buffer)
    }
}

impl Write for End {
    fn write(&mut self, message: &[u8]) -> io::Result<usize> {
        self.its_turn = true;
        self.outgoing.send(message.to_vec()).map_err(io::Error::other)?;
        Ok(message.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

pub const NODE_LOG: Target = Target {
    name: "node_log",
    samples: || GENUINE_LOGS.iter().map(archive::pack).collect(),
    feed: |bytes| {
        let (_scratch, dir) = restore_logs(bytes);
        let mut whole = false;
        for (member, checkpoints) in log::members(&dir, FIXTURE.certificate()).unwrap() {
            let keys = log_keys(member);
            let read = log::read(&dir, &keys, &checkpoints, wire::NODE_LOG);
            let before_damage = read.take_while(|it| !matches!(it, Err(log::CutShort::Damaged(_))));
            let records: Vec<u64> = before_damage.map(Result::unwrap).collect();
            assert!(
                Vec::from_iter(0..=RECORDS).starts_with(&records),
                "{records:?} was never held"
            );
            let rests_on = usize::from(member.0[1]);
            assert!(records.is_empty() || records.len() > rests_on, "records with no checkpoint");
            whole |= records.last() == Some(&RECORDS);
        }
        whole
    },
};

/// A resume reads a log in the same way, by its keeper's note.
pub const ENDED_LOG: Target = Target {
    name: "ended_log",
    samples: || {
        let in_blocks =
            LOGS.into_iter().filter(|&(checkpoint, first)| first == u64::from(checkpoint));
        in_blocks.map(|log| archive::pack(&write_log(log))).collect()
    },
    feed: |bytes| {
        let (_scratch, dir) = restore_logs(bytes);
        let members = log::members(&dir, FIXTURE.certificate()).unwrap();
        let vouched = members.into_keys().map(log_keys).filter_map(|keys| {
            let end = log::read_end(&dir, &keys).unwrap()?;
            log::read_vouched(&dir, &keys, end, |all| all.collect::<Vec<u64>>()).ok()
        });
        vouched.inspect(|records| assert_eq!(*records, Vec::from_iter(0..=RECORDS))).count() > 0
    },
};

fn restore_logs(bytes: &[u8]) -> (TempDir, Dir) {
    let scratch = tempfile::tempdir().unwrap();
    let files = archive::unpack(bytes, |name| LogFileName::parse(name).is_some());
    files.restore(scratch.path()).unwrap();
    let dir = Dir::at(scratch.path()).unwrap();
    (scratch, dir)
}

fn log_keys(member: MemberId) -> LogKeys {
    LogKeys::new(&FIXTURE.cell.nodes[0].sealing_key, FIXTURE.certificate(), member)
}

/// As a checkpoint, it rests on a file of all the lower numbers.
#[derive(Clone, Copy, Serialize, serde::Deserialize)]
struct Numbered(u64);

impl Loggable for Numbered {
    fn take_records(&mut self) -> Option<Box<dyn RecordSource<Self>>> {
        (self.0 > 0).then(|| Box::new(*self) as _)
    }
}

impl RecordSource<Self> for Numbered {
    fn volumes(&self) -> usize {
        self.0 as usize
    }

    fn changed(&self) -> Option<Vec<VolumeId>> {
        None
    }

    fn pieces<'a>(&'a self, _: Option<&'a [VolumeId]>) -> Box<dyn Iterator<Item = Self> + 'a> {
        Box::new((0..self.0).map(Self))
    }
}

static GENUINE_LOGS: LazyLock<[Snapshot; 5]> = LazyLock::new(|| LOGS.map(write_log));

/// The checkpoint, whose number is in the member's id, and then each record in a frame of its own.
fn write_log((checkpoint, first_in_blocks): (u8, u64)) -> Snapshot {
    let (member, checkpoint) = (MemberId([1, checkpoint, 0, 0, 0, 0, 0, 0]), checkpoint.into());
    let (scratch, (report, synced)) = (tempfile::tempdir().unwrap(), channel());
    let (dir, keys) = (Dir::at(scratch.path()).unwrap(), log_keys(member));
    let node = &FIXTURE.cell.nodes[0];
    let marker = SeatMarker::new(&node.sealing_key, node.identity().machine);
    let tell = move |event: LogEvent<Numbered>| {
        if let LogEvent::Synced { .. } = event {
            report.send(()).unwrap();
        }
    };
    let log = LogHandle::start(dir, keys, marker, tell).unwrap();
    let appends = (checkpoint + 1..=RECORDS)
        .map(|it| LogJob::Append { sequence_number: it, record: Numbered(it) });
    let first = LogJob::Replace { sequence_number: checkpoint, record: Numbered(checkpoint) };
    for (number, job) in (checkpoint..).zip([first].into_iter().chain(appends)) {
        if number == first_in_blocks {
            log.use_blocks();
        }
        log.submit(vec![job]);
        synced.recv().unwrap();
    }
    let mut files = Snapshot::of_dir(scratch.path()).unwrap();
    // Without the space that was written ahead, most mutations land on something.
    for bytes in files.0.values_mut().map(Arc::make_mut) {
        bytes.truncate(log::SEGMENT_SIZE as usize / 2);
        let data = bytes.iter().rposition(|&byte| byte != 0).unwrap_or(0);
        bytes.truncate(data + 64);
    }
    if let Some((noted, _)) = log.note().close().synced.as_ref() {
        let sealer = log::EndSealer::new(&log_keys(member));
        files.0.insert(sealer.name.clone(), Arc::new(sealer.seal(*noted).into()));
    }
    files
}
