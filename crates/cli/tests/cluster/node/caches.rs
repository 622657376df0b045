//! A node of a large cell restarts on its own disk, and on ones that its host has tampered with.

use super::restarts::replace;
use crate::support::{Load, Local, TIMEOUT};
use std::fs;
use std::sync::mpsc::channel;
use tallyguard_adversary::disk::Snapshot;
use tallyguard_dev::{CellPlan, LocalNode};
use tallyguard_enclave::Dir;
use tallyguard_node::log::{self, LogEvent, LogHandle, LogJob, LogKeys, RecordSource, SeatMarker};
use tallyguard_node_core::LogRecord;
use tallyguard_ops::orders;
use tallyguard_protocol::ids::{Lineage, MemberId, VolumeId};
use tallyguard_protocol::order::{Action, MAX_ORDER_VOLUMES};
use tallyguard_protocol::record::VolumeState;
use tallyguard_protocol::wire::NODE_LOG;

/// More than the parts that a leader sends before it hears of a cache.
const VOLUMES: usize = 100_000;

fn id(number: usize) -> VolumeId {
    VolumeId::new(Lineage([0; 32]), &number.to_string())
}

fn retire(mesh: &Local, numbers: impl Iterator<Item = usize>) {
    let (dir, ids) = (mesh.local.dir(), Vec::from_iter(numbers.map(id)));
    let order = |batch: &[VolumeId]| (dir.cell(None).unwrap(), Action::Destroy(batch.to_vec()));
    let orders = ids.chunks(MAX_ORDER_VOLUMES).map(order).collect();
    orders::give(dir, &dir.signer(None).unwrap(), orders, TIMEOUT).unwrap();
}

/// A cell whose first node has written all of these records to a checkpoint, as a joiner does.
fn cell_of(retired: impl Iterator<Item = usize>) -> Local {
    let mesh = Local::start(|options| options.cells = vec![CellPlan::new(3, 0)]);
    retire(&mesh, retired);
    replace(&mesh, node(&mesh), &Snapshot::default());
    mesh
}

fn node(mesh: &Local) -> &LocalNode {
    &mesh.local.nodes()[0]
}

struct Pieces(Vec<LogRecord>);

impl RecordSource<LogRecord> for Pieces {
    fn volumes(&self) -> usize {
        VOLUMES
    }

    fn changed(&self) -> Option<Vec<VolumeId>> {
        None
    }

    fn pieces<'a>(&'a self, _: Option<&'a [VolumeId]>) -> Box<dyn Iterator<Item = LogRecord> + 'a> {
        Box::new(self.0.iter().cloned())
    }
}

/// The records of `rival`, sealed as an earlier launch in `mesh` would have sealed its own.
fn forge(mesh: &Local, rival: &Local) -> Snapshot {
    let ((theirs, cell), dir) =
        (rival.first_nodes_secrets(), Dir::at(&node(rival).data_dir).unwrap());
    let (member, checkpoints) = log::members(&dir, cell).unwrap().pop_first().unwrap();
    let keys = LogKeys::new(&theirs.sealing_key, cell, member);
    let read = log::read::<LogRecord>(&dir, &keys, &checkpoints, NODE_LOG);
    // Its node still writes what follows the checkpoint.
    let (mut read, mut pieces) = (read.map(Result::unwrap), Vec::new());
    let checkpoint = loop {
        match read.next().unwrap() {
            record if record.is_checkpoint() => break record,
            piece => pieces.push(piece),
        }
    };

    let ((ours, cell), path, (tell, told)) =
        (mesh.first_nodes_secrets(), mesh.scratch("forged"), channel());
    fs::create_dir_all(&path).unwrap();
    let keys = LogKeys::new(&ours.sealing_key, cell, MemberId([7; 8]));
    let marker = SeatMarker::new(&ours.sealing_key, ours.identity().machine);
    let log = LogHandle::start(Dir::at(&path).unwrap(), keys, marker, move |event| {
        _ = tell.send(matches!(event, LogEvent::Synced { sequence_number: 2, .. }));
    });
    let (log, replace) = (log.unwrap(), |sequence_number| LogJob::Replace {
        sequence_number,
        record: checkpoint.clone(),
    });
    log.submit(vec![replace(1)]);
    told.recv().unwrap();
    let records = LogJob::StoreRecords(Box::new(Pieces(pieces)));
    log.submit(vec![replace(2), records, LogJob::Compact(checkpoint.clone())]);
    while !told.recv().unwrap() {}
    Snapshot::of_dir(&path).unwrap()
}

#[test]
fn an_old_forged_damaged_or_empty_disk_changes_no_record_of_the_node_that_restarts_on_it() {
    let mesh = cell_of(0..VOLUMES);
    let (node, (credentials, cell)) = (node(&mesh), mesh.first_nodes_secrets());
    let old = Snapshot::of_dir(&node.data_dir).unwrap();
    // It lacks a thousand of the cell's records, and has a thousand that the cell never made.
    let forged = forge(&mesh, &cell_of((1000..VOLUMES).chain(2 * VOLUMES..2 * VOLUMES + 1000)));
    let damaged = mesh.scratch("damaged");
    old.restore(&damaged).unwrap();
    let files = fs::read_dir(&damaged).unwrap().map(|file| file.unwrap().path());
    for file in files.filter(|file| file.extension().unwrap() == "records") {
        let mut bytes = fs::read(&file).unwrap();
        bytes[1000] ^= 1;
        fs::write(file, bytes).unwrap();
    }
    let damaged = Snapshot::of_dir(&damaged).unwrap();
    retire(&mesh, VOLUMES..VOLUMES + 3000);

    let load = Load::start([mesh.run_command("kv", "busy", &mesh.scratch("busy"))]);
    let caches_read =
        || fs::read_to_string(&node.log).unwrap().matches("earlier launch's records").count();
    for (disk, is_read) in
        [(old, true), (forged, true), (damaged, false), (Snapshot::default(), false)]
    {
        load.progress(10);
        let before = caches_read();
        replace(&mesh, node, &disk);
        assert_eq!(caches_read() > before, is_read);
        let dir = Dir::at(&node.data_dir).unwrap();
        let logs = tallyguard_node::read_logs(&dir, &credentials.sealing_key, cell).unwrap();
        assert_eq!(logs[0].summary().volumes as usize, VOLUMES + 3001);
        assert!(
            (0..VOLUMES + 3000).all(|at| logs[0].volume_state(id(at)) == VolumeState::Destroyed)
        );
    }
    load.stop_unharmed()[0].survives_in(mesh.kv("busy", &mesh.scratch("busy")));
    assert_eq!(node.crashes(), 0);
}
