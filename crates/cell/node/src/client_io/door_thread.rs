//! A door's own thread, from which the core borrows the door while there is little to do.

use super::IoMessage;
use super::worker::Door;
use crate::mailbox::Mailbox;
use crate::threads::spawn_vital;
use mio::Registry;
use std::io;
use std::sync::Arc;
use std::sync::mpsc::{Receiver, Sender, channel};
use std::time::Duration;

enum DoorPlace {
    OnItsThread,
    AskedFor,
    WithTheCore(Box<Door>),
}

pub struct DoorThread {
    /// It is readable when the door has news.
    pub poll: Registry,
    place: DoorPlace,
    mailbox: Arc<Mailbox<IoMessage>>,
    from_thread: Receiver<Box<Door>>,
    to_thread: Sender<Box<Door>>,
}

impl DoorThread {
    pub fn start(mut door: Box<Door>) -> io::Result<Self> {
        let (poll, mailbox) = (door.inbox.registry().try_clone()?, door.inbox.mailbox.clone());
        let ((to_core, from_thread), (to_thread, from_core)) = (channel(), channel());
        spawn_vital("client io", move || {
            loop {
                door.run()?;
                let core = door.core.clone();
                to_core.send(door).ok();
                core.ring();
                let Ok(returned) = from_core.recv() else { return Ok(()) };
                door = returned;
            }
        })?;
        Ok(Self { poll, place: DoorPlace::OnItsThread, mailbox, from_thread, to_thread })
    }

    pub fn held(&mut self) -> Option<&mut Door> {
        if let DoorPlace::WithTheCore(door) = &mut self.place { Some(door) } else { None }
    }

    /// A door that is on its way to the core is served by nobody.
    pub fn finish_move(&mut self, timeout: Duration) {
        if matches!(self.place, DoorPlace::AskedFor)
            && let Ok(door) = self.from_thread.recv_timeout(timeout)
        {
            self.place = DoorPlace::WithTheCore(door);
        }
    }

    /// Takes the door a step toward the core or its own thread. It never waits.
    pub fn move_door(&mut self, to_core: bool) {
        self.place = match (std::mem::replace(&mut self.place, DoorPlace::AskedFor), to_core) {
            (DoorPlace::OnItsThread, true) => {
                self.mailbox.post(IoMessage::GoToCore);
                DoorPlace::AskedFor
            }
            (DoorPlace::AskedFor, _) => {
                self.from_thread.try_recv().map_or(DoorPlace::AskedFor, DoorPlace::WithTheCore)
            }
            (DoorPlace::WithTheCore(door), false) => {
                self.to_thread.send(door).expect("the thread waits for its door");
                DoorPlace::OnItsThread
            }
            (place, _) => place,
        };
    }
}
