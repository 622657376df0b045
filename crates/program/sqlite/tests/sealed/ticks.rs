//! Stops a volume's clock while it boots, since a busy machine can take longer than a short timeout.

use std::sync::mpsc::{self, Receiver, Sender};
use std::sync::{Arc, Mutex};
use std::time::Duration;
use tallyguard_sdk::protocol::Envelope;
use tallyguard_sdk::testbed::MemoryLink;
use tallyguard_sdk::{Inbox, Link, TICK};

/// So a boot that is stuck still times out.
const LONGEST_HOLD: Duration = Duration::from_secs(10);

pub struct HeldTicks {
    link: MemoryLink,
    inbox: Option<Inbox>,
    release: Arc<Mutex<Receiver<()>>>,
}

/// Ticks are held back until the sender is dropped.
pub fn hold(link: MemoryLink) -> (HeldTicks, Sender<()>) {
    let (holder, release) = mpsc::channel();
    (HeldTicks { link, inbox: None, release: Arc::new(Mutex::new(release)) }, holder)
}

impl Link for HeldTicks {
    fn attach(&mut self, inbox: Inbox) {
        self.inbox = Some(inbox.clone());
        self.link.attach(inbox);
    }

    fn send(&self, envelope: Envelope<'_>) {
        self.link.send(envelope);
    }

    fn request_tick(&self) {
        let (inbox, release) = (self.inbox.clone().unwrap(), self.release.clone());
        std::thread::spawn(move || {
            let _ = release.lock().unwrap().recv_timeout(LONGEST_HOLD);
            std::thread::sleep(TICK);
            inbox.tick();
        });
    }
}
