//! How many connections a gate or a proxy takes, so that they leave the process its other descriptors.

use std::sync::Arc;
use std::time::Duration;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, watch};
use tokio::time::sleep;

/// Callers that have shown no key get one descriptor in this many.
const SHARES_FOR_ARRIVALS: usize = 10;
const DESCRIPTORS_OF_A_TUNNEL: usize = 2;
/// How long a caller has to say what it wants, while others wait for its place.
const TURN_IN_A_CROWD: Duration = Duration::from_secs(2);

pub(crate) struct ConnectionRoom {
    arrivals: Arc<Semaphore>,
    tunnels: Arc<Semaphore>,
    /// How many listeners wait for an arrival's place.
    waiting: watch::Sender<usize>,
}

/// The place of a connection that has yet to be admitted.
pub(crate) struct NewCaller {
    room: Arc<ConnectionRoom>,
    _place: OwnedSemaphorePermit,
}

impl ConnectionRoom {
    pub fn new(descriptors: u64) -> Arc<Self> {
        let descriptors = descriptors.min(i32::MAX as u64) as usize;
        let arrivals = descriptors.div_ceil(SHARES_FOR_ARRIVALS);
        let tunnels = (descriptors - arrivals) / DESCRIPTORS_OF_A_TUNNEL;
        let [arrivals, tunnels] = [arrivals, tunnels].map(|count| Arc::new(Semaphore::new(count)));
        Arc::new(Self { arrivals, tunnels, waiting: watch::Sender::new(0) })
    }

    /// Later callers wait in the listener's backlog meanwhile.
    pub async fn arrive(self: &Arc<Self>) -> NewCaller {
        let place = match self.arrivals.clone().try_acquire_owned() {
            Ok(place) => place,
            Err(_) => {
                self.waiting.send_modify(|count| *count += 1);
                let place = self.arrivals.clone().acquire_owned().await;
                self.waiting.send_modify(|count| *count -= 1);
                place.expect("it is never closed")
            }
        };
        NewCaller { room: self.clone(), _place: place }
    }
}

impl NewCaller {
    /// Returns once it has had its turn, and another caller needs its place.
    pub async fn must_give_way(&self) {
        sleep(TURN_IN_A_CROWD).await;
        let _ = self.room.waiting.subscribe().wait_for(|&count| count > 0).await;
    }

    /// A place for as long as the connection lasts, unless all are taken.
    pub fn lasting_place(&self) -> Option<OwnedSemaphorePermit> {
        self.room.tunnels.clone().try_acquire_owned().ok()
    }
}

/// The soft limit.
pub fn limit_on_open_files() -> u64 {
    rustix::process::getrlimit(rustix::process::Resource::Nofile).current.unwrap_or(u64::MAX)
}
