//! Bounds what each user can make the platform hold before a launch is approved.
//!
//! A request brings open files, and a user can make reading or closing those take for ever. So no
//! user ever waits for another's requests.

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::process::Uid;
use std::collections::{HashMap, VecDeque};
use std::io;
use std::net::Shutdown;
use std::os::unix::net::UnixStream;
use std::sync::{Arc, Condvar, Mutex, MutexGuard, Weak};
use std::time::Duration;

/// Each may hold a thread, a few files and one message of 1 MiB.
const MAX_PENDING: usize = 32;
/// How long the listener waits for one of a user's requests to end, once for each that does.
const PATIENCE: Duration = Duration::from_millis(50);

#[derive(Default)]
pub(crate) struct Doorway(HashMap<Uid, Weak<User>>);

#[derive(Default)]
struct User {
    pending: Mutex<UserRequests>,
    has_room: Condvar,
    measuring: Mutex<()>,
}

#[derive(Default)]
struct UserRequests {
    count: usize,
    /// The connections whose request has not been read in full, oldest first.
    unread: VecDeque<Arc<UnixStream>>,
    is_stuck: bool,
}

/// One connection's place among its user's, until it is dropped.
pub(crate) struct Place {
    /// It is dropped first, since closing it can take for ever too.
    pub host: Arc<UnixStream>,
    user: Counted,
}

struct Counted(Arc<User>);

impl Doorway {
    /// Cuts the user's oldest unread request if there is no room, so that hosts which dawdle keep
    /// nobody out. It refuses if that makes no room. An honest host
    /// that is cut or refused asks again.
    pub fn admit(&mut self, uid: Uid, host: UnixStream) -> Result<Place, UnixStream> {
        self.0.retain(|_, user| user.strong_count() > 0);
        let user = self.0.get(&uid).and_then(Weak::upgrade).unwrap_or_default();
        self.0.insert(uid, Arc::downgrade(&user));

        let (mut pending, is_full) =
            (user.pending(), |it: &mut UserRequests| it.count >= MAX_PENDING);
        if is_full(&mut pending) {
            pending.unread.front().map(|oldest| oldest.shutdown(Shutdown::Both));
            let patience = if pending.is_stuck { Duration::ZERO } else { PATIENCE };
            let waited = user.has_room.wait_timeout_while(pending, patience, is_full);
            pending = waited.expect("no holder of the lock panics").0;
        }
        pending.is_stuck = is_full(&mut pending);
        if pending.is_stuck {
            return Err(host);
        }
        let host = Arc::new(host);
        pending.count += 1;
        pending.unread.push_back(host.clone());
        drop(pending);
        Ok(Place { host, user: Counted(user) })
    }
}

impl User {
    fn pending(&self) -> MutexGuard<'_, UserRequests> {
        self.pending.lock().expect("no holder of the lock panics")
    }
}

impl Place {
    /// From now on the connection is not cut to make room.
    pub fn mark_read(&self) {
        self.user.0.pending().unread.retain(|host| !Arc::ptr_eq(host, &self.host));
    }

    /// A user's files are measured one at a time, which bounds the memory, and lets a storm of
    /// launches measure each image once. It fails if the host has given up meanwhile.
    pub fn await_turn_to_measure(&self) -> io::Result<MutexGuard<'_, ()>> {
        let turn = self.user.0.measuring.lock().expect("measuring does not panic");
        let mut host = [PollFd::new(&*self.host, PollFlags::empty())];
        poll(&mut host, Some(&Timespec::default()))?;
        match host[0].revents().contains(PollFlags::HUP) {
            true => Err(io::Error::other("the host gave up waiting")),
            false => Ok(turn),
        }
    }
}

impl Drop for Place {
    fn drop(&mut self) {
        self.mark_read();
    }
}

impl Drop for Counted {
    fn drop(&mut self) {
        let mut pending = self.0.pending();
        pending.count -= 1;
        pending.is_stuck = false;
        self.0.has_room.notify_one();
    }
}
