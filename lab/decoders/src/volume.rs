//! What a host keeps for a program: the files of its volume.

use crate::Target;
use crate::fixture::FIXTURE;
use std::sync::LazyLock;
use tallyguard_protocol::frame::Caller;
use tallyguard_protocol::keys::Secret;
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
    samples: || {
        let file = |(name, bytes): (FileName, _)| (name.counter, name.kind == FileKind::Log, bytes);
        vec![DIRECTORY.encode(&WRITTEN.1.0.clone().into_iter().map(file).collect::<Directory>())]
    },
    feed: |bytes| {
        let Ok(directory) = DIRECTORY.decode::<Directory>(bytes) else { return false };
        let kind = |log| if log { FileKind::Log } else { FileKind::Checkpoint };
        let file = |(counter, log, bytes)| (FileName { counter, kind: kind(log) }, bytes);
        let mut files = Files(directory.into_iter().map(file).collect());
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

/// Instances differ in `number`, which also stands in for their entropy.
fn launch(cell: &MemoryCell, number: u8) -> Instance {
    let launch = Launch {
        cell: cell.charter.reference(),
        entropy: Secret::from_bytes([number; 32]),
        ..Launch::new(&FIXTURE.program, Purpose::Serve).unwrap()
    };
    let mut instance =
        Instance::new(launch, Options { checkpoint_after: 100, ..Options::default() });
    let mut caller =
        Caller::new(&FIXTURE.program.attested(), FIXTURE.certificate().lineage).unwrap();
    caller.sender.owner.0 = [number; 16];
    instance.handshake_done(cell.charter.reference(), Ok(cell.sessions.session(caller)));
    instance
}

fn run(instance: &mut Instance, cell: &mut MemoryCell, files: &mut Files) {
    while let Some(output) = instance.next_output() {
        match output {
            Output::Handshake(_) | Output::Complaint { .. } => {}
            Output::Request { frame, .. } => instance.receive(&cell.apply(&frame).unwrap()),
            Output::Disk(lane, op) => instance.disk_done(lane, files.perform(op)),
        }
    }
}
