//! The stores in `status`.

use crate::table::{or_dash, table};
use serde::Serialize;
use std::path::PathBuf;
use std::time::Duration;
use tallyguard_ops::files::config::{Address, Name};
use tallyguard_ops::records::floor_records;
use tallyguard_ops::stores::hosts::StoreHost;
use tallyguard_ops::stores::visit::StoreVisit;
use tallyguard_ops::{MeshDir, in_parallel};

const TIMEOUT: Duration = Duration::from_secs(3);
/// A longer table shows only the stores that are down.
const MOST_ROWS: usize = 24;

#[derive(Serialize)]
pub struct StoreReport {
    machine: Name,
    zone: String,
    /// `up` once it has proved itself and answered, unless it is revoked or retired, and `down` otherwise.
    state: &'static str,
    address: Address,
    pid: Option<u32>,
    data_dir: Option<PathBuf>,
    /// Why it counts as down.
    note: Option<String>,
}

pub fn of_mesh(mesh: &MeshDir, timeout: Option<Duration>) -> Vec<StoreReport> {
    if mesh.config.hosts.is_empty() {
        return Vec::new();
    }
    // The rest of `status` says what is wrong with the floors' files.
    let floors = floor_records::all_on_file(&mesh.path).unwrap_or_default();
    in_parallel(&mesh.config.hosts, |config| {
        let visit = |host| {
            StoreVisit::open_if_believed(
                &mesh.authority,
                &floors,
                &host,
                timeout.unwrap_or(TIMEOUT),
            )
        };
        let note = StoreHost::of(mesh, config).and_then(visit).err();
        let (data_dir, pid) = tallyguard_dev::local_store(mesh, &config.machine).unzip();
        StoreReport {
            machine: config.machine.clone(),
            zone: config.zone.clone(),
            state: if note.is_none() { "up" } else { "down" },
            address: config.store.clone(),
            pid: pid.flatten(),
            data_dir,
            note: note.map(|why| format!("{why:#}")),
        }
    })
}

/// None if the mesh has no stores.
pub fn describe(stores: &[StoreReport]) -> Option<String> {
    let up = stores.iter().filter(|store| store.note.is_none()).count();
    let mut text = format!("{up} of {} stores are up", stores.len());
    let shown =
        Vec::from_iter(stores.iter().filter(|it| stores.len() <= MOST_ROWS || it.note.is_some()));
    let row = |store: &&StoreReport| {
        [
            store.machine.to_string(),
            store.zone.clone(),
            store.state.into(),
            store.address.to_string(),
            or_dash(store.pid),
            store.note.clone().unwrap_or_default(),
        ]
    };
    if !shown.is_empty() {
        let heading = ["MACHINE", "ZONE", "STATE", "ADDRESS", "PID", "NOTE"];
        text = format!("{text}\n{}", table(heading, shown.iter().map(row)));
    }
    (!stores.is_empty()).then_some(text)
}
