//! What an idle owner does, on a link that has alarms.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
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

/// As under a quota, only a question shows its room. It tells the test of each answer.
struct DiskWithAQuota(MemoryDisk, Arc<AtomicU64>, Sender<u64>);

impl Disk for DiskWithAQuota {
    fn submit(&self, op: DiskOp, done: Completion) {
        self.0.submit(op, done);
    }

    fn room(&self) -> u64 {
        let room = self.1.load(SeqCst);
        _ = self.2.send(room);
        room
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
fn an_owner_that_is_short_of_room_finds_by_itself_what_has_come_back() {
    let (mesh, room) = (MemoryMesh::new(0), Arc::new(AtomicU64::new(20 << 10)));
    let ((requests, requested), (answers, answered)) = (channel(), channel());
    let link = TimedByHand { link: mesh.link(), inbox: None, requests };
    let disk = DiskWithAQuota(MemoryDisk::default(), room.clone(), answers);
    let volume = Volume::open(mesh.launch("v"), disk, link, Options::default()).unwrap();
    let patience = Duration::from_secs(60);
    assert_eq!(answered.recv_timeout(patience), Ok(20 << 10));
    room.store(100 << 20, SeqCst);
    std::thread::spawn(move || {
        for (inbox, alarm) in requested {
            std::thread::sleep(alarm.unwrap_or(tallyguard_sdk::TICK));
            if alarm.is_some() { inbox.ring() } else { inbox.tick() }
        }
    });
    // One question is open at a time, so the first answer has been taken before the second is given.
    for _ in 0..2 {
        assert_eq!(answered.recv_timeout(patience), Ok(100 << 20));
    }
    volume.put("key", vec![1; 500 << 10]).unwrap();
}
