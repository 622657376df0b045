//! What a host keeps for a program: the files of its volume.

use crate::Target;
use crate::fixture::FIXTURE;
use std::sync::LazyLock;
use tallyguard_layout::{LogScanner, verify};
use tallyguard_protocol::frame::Caller;
use tallyguard_protocol::ids::{Digest, VolumeId};
use tallyguard_protocol::keys::Secret;
use tallyguard_protocol::record::VolumeState;
use tallyguard_protocol::testbed::Testbed;
use tallyguard_protocol::wire::Format;
use tallyguard_sdk::instance::{Instance, Launch, Output, Purpose};
use tallyguard_sdk::testbed::{Files, MemoryCell};
use tallyguard_sdk::{FileKind, FileName, Options, TICK};

/// Each file's counter, whether it is a log, and its bytes.
type Directory = Vec<(u64, bool, Vec<u8>)>;

const DIRECTORY: Format = Format::new("directory", 1);
const WRITES: [(&str, &[u8]); 3] = [("a", &[1; 200]), ("b", b"logged"), ("c", b"")];

/// A cell that has acked [`WRITES`], and the checkpoint and log that hold them.
static WRITTEN: LazyLock<(MemoryCell, Files)> = LazyLock::new(|| {
    let (mut cell, mut files) = (MemoryCell::new(&Testbed::new(1)), Files::default());
    let mut instance = launch(&cell, 1);
    for (key, value) in WRITES {
        run(&mut instance, &mut cell, &mut files);
        instance.transact(|tx| tx.put(key, value)).unwrap().0.unwrap();
    }
    run(&mut instance, &mut cell, &mut files);
    (cell, files)
});

pub const VOLUME_FILES: Target = Target {
    name: "volume_files",
    samples: directories,
    feed: |bytes| {
        let Some(mut files) = files_in(bytes) else { return false };
        let mut cell = WRITTEN.0.clone();
        let mut instance = launch(&cell, 2);
        run(&mut instance, &mut cell, &mut files);
        // A boot looks again a little later before it refuses a disk.
        let mut ticks = 0..Options::default().timeout.div_duration_f64(TICK) as u32;
        while instance.booted().is_none() {
            ticks.next().expect("a boot ends within its timeout");
            instance.tick();
            run(&mut instance, &mut cell, &mut files);
        }
        let exact = instance.read(|view| view.scan("").eq(WRITES.map(|(k, v)| (k.as_bytes(), v))));
        match exact {
            Ok((exact, _)) => assert!(exact, "a volume booted on another state"),
            Err(ref refusal) => assert_eq!(refusal.code().exit_code(), 5, "{refusal}"),
        }
        exact.is_ok()
    },
};

/// Any bytes as the last log, whole and in small pieces.
pub const LOG_SCANNER: Target = Target {
    name: "log_scanner",
    samples: || vec![last_log().1.clone()],
    feed: |bytes| {
        let ((volume, head), (log, genuine)) = (volume_and_head(), last_log());
        let scan = |piece_length: usize| {
            let (mut scanner, mut found) = (LogScanner::new(volume, log), Vec::new());
            for mut piece in bytes.chunks(piece_length) {
                while let Ok(Some(record)) = scanner.next_record(&mut piece) {
                    found.push((record.digest, record.log.length));
                }
            }
            (found, scanner.next_record(&mut &[][..]))
        };
        let whole = scan(usize::MAX);
        assert_eq!(whole, scan(1 + bytes.len() % 17), "the pieces made a difference");
        let has_head = whole.0.iter().any(|(digest, _)| *digest == head);
        assert_eq!(has_head, bytes.starts_with(genuine), "only the true log has the head");
        has_head
    },
};

pub const KEYLESS_COPY: Target = Target {
    name: "keyless_copy",
    samples: directories,
    feed: |bytes| {
        let (Some(files), (volume, head)) = (files_in(bytes), volume_and_head()) else {
            return false;
        };
        let names = Vec::from_iter(files.0.keys().copied());
        let is_whole = verify(volume, head, &names, |file| Ok(&files.0[&file][..])).is_ok();
        let has = |(file, genuine): (_, &Vec<u8>)| files.0[file].starts_with(genuine);
        assert!(!is_whole || WRITTEN.1.0.iter().all(has), "a wrong copy was verified");
        is_whole
    },
};

fn directories() -> Vec<Vec<u8>> {
    let file = |(name, bytes): (FileName, _)| (name.counter, name.kind == FileKind::Log, bytes);
    vec![DIRECTORY.encode(&WRITTEN.1.0.clone().into_iter().map(file).collect::<Directory>())]
}

fn files_in(bytes: &[u8]) -> Option<Files> {
    let kind = |log| if log { FileKind::Log } else { FileKind::Checkpoint };
    let file = |(counter, log, bytes)| (FileName { counter, kind: kind(log) }, bytes);
    Some(Files(DIRECTORY.decode::<Directory>(bytes).ok()?.into_iter().map(file).collect()))
}

fn last_log() -> (FileName, &'static Vec<u8>) {
    WRITTEN.1.0.last_key_value().map(|(file, bytes)| (*file, bytes)).unwrap()
}

fn volume_and_head() -> (VolumeId, Digest) {
    match WRITTEN.0.volumes.first_key_value() {
        Some((volume, VolumeState::Live(record))) => (*volume, record.digest),
        other => panic!("the volume is {other:?}"),
    }
}

/// Instances differ in `number`, which also stands in for their entropy.
fn launch(cell: &MemoryCell, number: u8) -> Instance {
    launch_with(cell, number, Options { checkpoint_after: 100, ..Options::default() })
}

pub(crate) fn launch_with(cell: &MemoryCell, number: u8, options: Options) -> Instance {
    let launch = Launch {
        cell: cell.charter.reference(),
        entropy: Secret::from_bytes([number; 32]),
        ..Launch::new(&FIXTURE.program, Purpose::Serve).unwrap()
    };
    let mut instance = Instance::new(launch, options);
    let mut caller =
        Caller::new(&FIXTURE.program.attested(), FIXTURE.certificate().lineage).unwrap();
    caller.sender.owner.0 = [number; 16];
    instance.handshake_done(cell.charter.reference(), Ok(cell.sessions.session(caller)));
    instance
}

pub(crate) fn run(instance: &mut Instance, cell: &mut MemoryCell, files: &mut Files) {
    loop {
        if let Some(job) = instance.next_job() {
            instance.job_done(job.run(files));
            continue;
        }
        let Some(output) = instance.next_output() else { return };
        match output {
            Output::Handshake(_) | Output::Complaint { .. } => {}
            Output::Request { frame, .. } => instance.receive(&cell.apply(&frame).unwrap()),
            Output::Disk(lane, op) => instance.disk_done(lane, files.perform(op)),
        }
    }
}
