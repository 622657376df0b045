//! Bounds what hosts can make the platform hold by starting requests that they never finish.

use std::collections::VecDeque;
use std::net::Shutdown;
use std::os::unix::net::UnixStream;
use std::sync::{Arc, Condvar, Mutex, MutexGuard};

/// Each may hold a thread, a few files and one message of 1 MiB.
const MAX_UNREAD: usize = 32;

/// The connections whose request has not been read in full, oldest first.
#[derive(Default)]
pub(crate) struct Unread {
    hosts: Mutex<VecDeque<Arc<UnixStream>>>,
    has_room: Condvar,
}

/// One connection's place among the [`Unread`], until it is dropped.
pub(crate) struct Place {
    unread: Arc<Unread>,
    host: Arc<UnixStream>,
}

impl Unread {
    /// Cuts the oldest if there is no room, so that hosts which dawdle keep nobody out.
    /// An honest host that is cut asks again.
    pub fn admit(self: &Arc<Self>, host: Arc<UnixStream>) -> Place {
        let mut hosts = self.hosts();
        while hosts.len() >= MAX_UNREAD {
            hosts[0].shutdown(Shutdown::Both).ok();
            hosts = self.has_room.wait(hosts).expect("no holder of the lock panics");
        }
        hosts.push_back(host.clone());
        Place { unread: self.clone(), host }
    }

    fn hosts(&self) -> MutexGuard<'_, VecDeque<Arc<UnixStream>>> {
        self.hosts.lock().expect("no holder of the lock panics")
    }
}

impl Drop for Place {
    fn drop(&mut self) {
        self.unread.hosts().retain(|host| !Arc::ptr_eq(host, &self.host));
        self.unread.has_room.notify_one();
    }
}
