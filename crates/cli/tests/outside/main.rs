//! Checks the promises from outside, with only the `tallyguard` binary, signals and copies of
//! directories. It shares no code with the product or its lab, so that it shares no blind spot.
//!
//! Hosts drive and attack real programs while the mesh fails under them. Every request and answer
//! is recorded and judged. `OUTSIDE_SEED`, `OUTSIDE_VOLUMES` and `OUTSIDE_ROUNDS` shape the run.

mod disks;
mod forgeries;
mod host;
mod instance;
mod judge;
mod mesh;
mod model;
mod process;
mod record;

use host::Host;
use mesh::{Fault, Mesh};
use model::Program;
use rand::rngs::StdRng;
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};
use record::Record;
use std::path::Path;
use std::sync::Arc;
use std::thread;

#[test]
fn what_clients_see_keeps_every_promise_while_nodes_and_hosts_fail() {
    let seed = setting("OUTSIDE_SEED", 1);
    let (volumes, rounds) = (setting("OUTSIDE_VOLUMES", 6), setting("OUTSIDE_ROUNDS", 1));
    assert!(volumes >= 4, "the forgeries need a volume of each program");
    let site = tempfile::tempdir().unwrap();
    let record = play(site.path(), StdRng::seed_from_u64(seed), volumes, rounds);
    println!("seed {seed}: {:#?}", record.tally());

    let broken = judge::judge(&record);
    let leaks = disks::holding(site.path(), model::CANARY);
    if !broken.is_empty() || !leaks.is_empty() {
        let first = &broken[..broken.len().min(20)];
        panic!("in {:?}: {first:#?}; plain text in {leaks:?}", site.keep());
    }
    forgeries::assert_each_is_caught(record);
}

fn setting(name: &str, default: u64) -> u64 {
    std::env::var(name).map_or(default, |text| text.parse().expect(name))
}

/// Each round has every fault of the mesh once. The hosts go on until the last is over.
fn play(site: &Path, mut dice: StdRng, volumes: u64, rounds: u64) -> Record {
    let mut mesh = Mesh::found(site, StdRng::seed_from_u64(dice.random()));
    let programs = [Program::Kv, Program::Limiter, Program::Kv, Program::Vault].into_iter().cycle();
    let hosts: Vec<Host> = (0..volumes)
        .zip(programs)
        .map(|(number, program)| Host::new(site, number, program, dice.random()))
        .collect();
    thread::scope(|scope| {
        // Dropped by a panic too, which an ordinary flag would outlast.
        let chaos = Arc::new(());
        let drive = |host: Host| {
            let chaos = Arc::downgrade(&chaos);
            scope.spawn(move || host.run(|| chaos.strong_count() > 0))
        };
        let hosts: Vec<_> = hosts.into_iter().map(drive).collect();
        for _ in 0..rounds {
            let mut faults = Fault::ALL;
            faults.shuffle(&mut dice);
            faults.into_iter().for_each(|fault| mesh.suffer(fault));
        }
        drop(chaos);
        let volumes = hosts.into_iter().map(|host| host.join().unwrap()).collect();
        Record { volumes, outages: mesh.outages.clone(), recoveries: mesh.recoveries.clone() }
    })
}
