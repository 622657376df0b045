//! Telling the operator's tools that a member is parked here, even while the seat has no node.

use crate::node::{NodeJob, Ports, listen_address};
use anyhow::{Context, Result};
use std::net::UdpSocket;
use std::sync::{Arc, Weak};
use std::thread;
use std::time::Duration;
use tallyguard_ops::MeshDir;
use tallyguard_ops::asking::parked_sign::{ANSWER, QUESTION};

/// How often a sign checks that it is still wanted, or tries again to bind.
const PERIOD: Duration = Duration::from_millis(200);

/// It answers until it is dropped. It has a thread, since a name's lookup must not hold up the keeper.
pub(crate) struct ParkedSign {
    _is_wanted: Arc<()>,
}

impl ParkedSign {
    pub fn put_up(job: &NodeJob) -> Self {
        let is_wanted = Arc::new(());
        let (job, wanted) = (job.clone(), Arc::downgrade(&is_wanted));
        if let Err(why) = thread::Builder::new().spawn(move || show(&job, &wanted)) {
            tracing::warn!(%why, "the tools cannot see that a member is parked here");
        }
        Self { _is_wanted: is_wanted }
    }
}

fn show(job: &NodeJob, wanted: &Weak<()>) {
    let mut failures = 0;
    while wanted.strong_count() > 0
        && let Err(why) = answer(job, wanted)
    {
        // The sign before this one may have had the address for one more period.
        failures += 1;
        if failures == 3 {
            let why = format!("{why:#}");
            tracing::warn!(why, "the tools cannot see that a member is parked here");
        }
        thread::sleep(PERIOD);
    }
}

fn answer(job: &NodeJob, wanted: &Weak<()>) -> Result<()> {
    let Ports::Configured(bind) = job.ports else { return Ok(()) };
    let cell = MeshDir::open(&job.mesh)?.cell(Some(&job.cell))?;
    let address = listen_address(&cell.seat(job.seat)?.client, bind)?;
    let socket = UdpSocket::bind(address).with_context(|| format!("cannot bind {address}"))?;
    socket.set_read_timeout(Some(PERIOD))?;
    let mut question = [0; 2 * QUESTION.len()];
    loop {
        let received = socket.recv_from(&mut question);
        if wanted.strong_count() == 0 {
            return Ok(());
        } else if let Ok((length, asker)) = received
            && question[..length] == *QUESTION
        {
            socket.send_to(ANSWER, asker).ok();
        }
    }
}
