//! Attacks on the messages between the program and the mesh.

use super::instances::supersede;
use super::trial::Trial;
use crate::guest::Heard;
use crate::net::{Flood, Mischief, Toward};
use anyhow::Result;
use rand::Rng;
use std::time::Duration;

const WRITES: usize = 10;

pub fn withhold(trial: &mut Trial) -> Result<String> {
    let (owner, tap) = trial.begin_tapped()?;
    tap.hold(Toward::Mesh);
    owner.send(trial.next_write());
    let heard = trial.expect_no_success(&owner, "sent a write that the mesh never heard of")?;
    tap.release();
    if heard == Heard::Silence {
        trial.settle(&owner)?;
    }
    Ok(format!("until they were delivered, it {heard}"))
}

pub fn replay(trial: &mut Trial) -> Result<String> {
    let (original, tap) = trial.begin_tapped()?;
    tap.impersonate_mesh();
    let clone = trial.restart(&original.snapshot()?)?;
    supersede(trial, &original, clone)
}

pub fn meddle(trial: &mut Trial) -> Result<String> {
    let (owner, tap) = trial.begin_tapped()?;
    tap.meddle(Mischief {
        drop: 0.1,
        duplicate: 0.3,
        replay: 0.5,
        corrupt: 0.1,
        reorder: 0.5,
        delay: Duration::from_millis(1),
    });
    for _ in 0..WRITES {
        owner.send(trial.next_write());
        trial.settle(&owner)?;
    }
    trial.restart(&owner.kill()?)?;
    Ok(format!("{WRITES} writes later, it restarted on the latest state"))
}

pub fn flood(trial: &mut Trial) -> Result<String> {
    let (owner, tap) = trial.begin_tapped()?;
    let nodes = trial.mesh.nodes().iter().map(|node| node.addresses.client).collect();
    let route = trial.mesh.charters()[0].reference().route;
    let flood = Flood::start(nodes, route, &tap.recorded(Toward::Mesh), trial.rng.random());
    for _ in 0..WRITES {
        std::thread::sleep(Duration::from_millis(20));
        trial.write(&owner)?;
    }
    trial.restart(&owner.kill()?)?;
    Ok(format!("{WRITES} writes were acked beside {} KiB of it", flood.bytes_sent() >> 10))
}
