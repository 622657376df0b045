//! What an idle owner does, on a link that has alarms.

use std::sync::mpsc::{Sender, channel};
use std::time::Duration;
use tallyguard_protocol::envelope::Envelope;
use tallyguard_protocol::ids::Hash;
use tallyguard_sdk::blocking::Volume;
use tallyguard_sdk::testbed::{MemoryDisk, MemoryLink, MemoryMesh};
use tallyguard_sdk::{Completion, Disk, DiskOp, FileName, Inbox, Link, Options};

/// It tells the test of each request: None for a tick.
struct TimedByHand {
    link: MemoryLink,
    inbox: Option<Inbox>,
    requests: Sender<(Inbox, Option<Duration>)>,
}

impl Link for TimedByHand {
    fn attach(&mut self, inbox: Inbox) {
        self.link.attach(inbox.clone());
        self.inbox = Some(inbox);
    }

    fn send(&self, envelope: Envelope<'_>) {
        self.link.send(envelope);
    }

    fn request_tick(&self) {
        _ = self.requests.send((self.inbox.clone().unwrap(), None));
    }

    fn has_alarms(&self) -> bool {
        true
    }

    fn request_alarm(&self, after: Duration) {
        _ = self.requests.send((self.inbox.clone().unwrap(), Some(after)));
    }
}

#[test]
fn an_owner_takes_one_tick_after_its_last_ack_and_an_alarm_then_has_it_prove_that_ack() {
    let (mesh, disk, (requests, requested)) =
        (MemoryMesh::new(0), MemoryDisk::default(), channel());
    let link = TimedByHand { link: mesh.link(), inbox: None, requests };
    let volume = Volume::open(mesh.launch("v"), disk.clone(), link, Options::default()).unwrap();
    let stored = || disk.files().0.values().map(Vec::len).sum::<usize>();
    let next = || requested.recv_timeout(Duration::from_secs(60)).unwrap();
    volume.put("key", "first").unwrap();
    next().0.tick();
    let (inbox, first_alarm) = next();

    // The alarm is for an ack that is no longer the last.
    volume.put("key", "second").unwrap();
    let unproved = stored();
    std::thread::sleep(first_alarm.expect("it wants no second tick"));
    inbox.ring();
    assert_eq!(stored(), unproved);

    assert_eq!(next().1, None);
    inbox.tick();
    std::thread::sleep(next().1.expect("it wants no second tick"));
    assert_eq!(stored(), unproved);
    inbox.ring();
    let has_grown = |_| {
        std::thread::sleep(Duration::from_millis(10));
        stored() > unproved
    };
    assert!((0..6000).any(has_grown));
}

/// It is nearly full, and tells the test of each question, which under a real quota takes room from others.
struct DiskWithAQuota(MemoryDisk, Sender<()>);

impl Disk for DiskWithAQuota {
    fn submit(&self, op: DiskOp, done: Completion) {
        self.0.submit(op, done);
    }

    fn room(&self) -> u64 {
        _ = self.1.send(());
        20 << 10
    }

    fn read_block(
        &self,
        file: FileName,
        at: u32,
        length: u32,
        hash: Hash,
    ) -> std::io::Result<Vec<u8>> {
        self.0.read_block(file, at, length, hash)
    }
}

#[test]
fn an_idle_owner_that_is_short_of_room_asks_its_disk_nothing() {
    let (mesh, (requests, requested), (answers, answered)) =
        (MemoryMesh::new(0), channel(), channel());
    let link = TimedByHand { link: mesh.link(), inbox: None, requests };
    let disk = DiskWithAQuota(MemoryDisk::default(), answers);
    let _volume = Volume::open(mesh.launch("v"), disk, link, Options::default()).unwrap();
    answered.recv_timeout(Duration::from_secs(60)).unwrap();
    for _ in 0..20 {
        let Ok((inbox, alarm)) = requested.recv_timeout(Duration::from_millis(500)) else { break };
        std::thread::sleep(alarm.unwrap_or_default());
        if alarm.is_some() { inbox.ring() } else { inbox.tick() }
    }
    assert_eq!(answered.try_iter().count(), 0);
}
