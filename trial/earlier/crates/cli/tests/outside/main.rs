//! Checks the promises from outside, with only the `tallyguard` binary, signals and copies of
//! directories. It shares no code with the product or its lab, so that it shares no blind spot.
//!
//! Hosts drive and attack real programs while the mesh fails under them. Every request and answer
//! is recorded and judged. `OUTSIDE_SEED`, `OUTSIDE_VOLUMES` and `OUTSIDE_ROUNDS` shape the run.
//! `OUTSIDE_KV` lists, between semicolons, the words that make `run` launch other builds of `kv`.

mod disks;
mod fleet;
mod forgeries;
mod host;
mod instance;
mod judge;
mod links;
mod mesh;
mod model;
mod process;
mod record;

use fleet::Fleet;
use host::Host;
use mesh::Mesh;
use model::Program;
use rand::rngs::StdRng;
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};
use record::{Record, Volume};
use std::path::Path;
use std::sync::Arc;
use std::thread;

/// A busy owner's next write covers any that the mesh has lost. So this volume is written to just
/// before each fault, and then left alone until the fault is over.
const RESTING: (u64, Program) = (u64::MAX, Program::Kv);

#[test]
fn what_clients_see_keeps_every_promise_while_nodes_and_hosts_fail() {
    check(|site, mut rng| {
        let mut mesh = Mesh::found(site, StdRng::seed_from_u64(rng.random()));
        let programs = numbered([Program::Kv, Program::Limiter, Program::Kv, Program::Vault]);
        let volumes = play(site, rng, programs, mesh::Fault::ALL, |fault| mesh.suffer(fault));
        Record { volumes, outages: mesh.outages.clone(), recoveries: mesh.recoveries.clone() }
    });
}

#[test]
fn what_clients_see_keeps_every_promise_while_relays_fail_and_commands_are_cut_off() {
    check(|site, mut rng| {
        let mut fleet = Fleet::found(site, StdRng::seed_from_u64(rng.random()));
        let programs = numbered([Program::Kv, Program::Limiter, Program::Sql, Program::Vault]);
        for &(number, program) in programs.iter().chain([&RESTING]) {
            Host::volume_names(number)
                .iter()
                .for_each(|name| fleet.add_volume(name, program, number));
        }
        let volumes = play(site, rng, programs, fleet::Fault::ALL, |fault| fleet.suffer(fault));
        Record { volumes, outages: fleet.outages.clone(), recoveries: fleet.recoveries.clone() }
    });
}

fn check(run: impl FnOnce(&Path, StdRng) -> Record) {
    let (seed, mut site) = (setting("OUTSIDE_SEED", 1), tempfile::tempdir().unwrap());
    println!("seed {seed}, in {:?}, which is kept if the check fails", site.path());
    site.disable_cleanup(true);
    let record = run(site.path(), StdRng::seed_from_u64(seed));
    println!("{:#?}", record.tally());

    let broken = judge::judge(&record);
    let (first, leaks) =
        (&broken[..broken.len().min(20)], disks::holding(site.path(), model::CANARY));
    assert!(first.is_empty() && leaks.is_empty(), "{first:#?}; plain text in {leaks:?}");
    site.disable_cleanup(false);
    forgeries::assert_each_is_caught(record);
}

fn setting(name: &str, default: u64) -> u64 {
    std::env::var(name).map_or(default, |text| text.parse().expect(name))
}

/// Each volume's number and program.
fn numbered(programs: [Program; 4]) -> Vec<(u64, Program)> {
    let volumes = setting("OUTSIDE_VOLUMES", 6);
    assert!(volumes >= 4, "the forgeries need a volume of each program");
    (0..volumes).zip(programs.into_iter().cycle()).collect()
}

/// Each round has every fault once. The hosts go on until the last is over.
fn play<F: Copy, const N: usize>(
    site: &Path,
    mut rng: StdRng,
    programs: Vec<(u64, Program)>,
    faults: [F; N],
    mut suffer: impl FnMut(F),
) -> Vec<Volume> {
    let host = |(number, program)| Host::new(site, number, program, rng.random());
    let hosts: Vec<Host> = programs.into_iter().map(host).collect();
    let mut resting = Host::new(site, RESTING.0, RESTING.1, 0);
    thread::scope(|scope| {
        // Dropped by a panic too, which an ordinary flag would outlast.
        let chaos = Arc::new(());
        let drive = |host: Host| {
            let chaos = Arc::downgrade(&chaos);
            scope.spawn(move || host.run(|| chaos.strong_count() > 0))
        };
        let hosts: Vec<_> = hosts.into_iter().map(drive).collect();
        for _ in 0..setting("OUTSIDE_ROUNDS", 1) {
            let mut faults = faults;
            faults.shuffle(&mut rng);
            for fault in faults {
                resting.serve_once();
                suffer(fault);
            }
        }
        drop(chaos);
        hosts.into_iter().map(|host| host.join().unwrap()).chain([resting.finish()]).collect()
    })
}
