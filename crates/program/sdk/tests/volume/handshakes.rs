//! A host can answer a hello itself, with a welcome that decrypts and holds anything.

use crate::rig::{Event, Rig};
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};
use tallyguard_protocol::activation::NotFollowed;
use tallyguard_protocol::envelope::{Envelope, Kind};
use tallyguard_protocol::frame::Answer;
use tallyguard_protocol::handshake::HandshakeError;
use tallyguard_protocol::record::{Command, VolumeState};
use tallyguard_protocol::signed::Untrusted;
use tallyguard_sdk::blocking::Volume;
use tallyguard_sdk::instance::{Output, Purpose};
use tallyguard_sdk::testbed::{Files, MemoryDisk, MemoryLink, MemoryMesh};
use tallyguard_sdk::{Code, Error, Inbox, Link, Options, Stall};

/// Answers as many hellos with noise as `armed` says.
struct Meddler {
    link: MemoryLink,
    inbox: Option<Inbox>,
    armed: Arc<AtomicU32>,
}

impl Link for Meddler {
    fn attach(&mut self, inbox: Inbox) {
        self.inbox = Some(inbox.clone());
        self.link.attach(inbox);
    }

    fn send(&self, envelope: Envelope<'_>) {
        let disarm =
            || self.armed.fetch_update(Ordering::SeqCst, Ordering::SeqCst, |n| n.checked_sub(1));
        if envelope.kind != Kind::Hello || disarm().is_err() {
            return self.link.send(envelope);
        }
        let noise = snow::Builder::new("Noise_IX_25519_AESGCM_SHA256".parse().unwrap());
        let noise = noise.local_private_key(&[7; 32]).unwrap();
        let mut noise = noise.prologue(b"tallyguard session 1").unwrap().build_responder().unwrap();
        let mut message = [0; 8192];
        noise.read_message(envelope.body, &mut message).unwrap();
        let length = noise.write_message(b"not a welcome", &mut message).unwrap();
        let welcome = Envelope { kind: Kind::Welcome, body: &message[..length], ..envelope };
        self.inbox.as_ref().unwrap().receive(welcome);
    }

    fn request_tick(&self) {
        self.link.request_tick();
    }
}

fn open(mesh: &MemoryMesh, armed: &Arc<AtomicU32>) -> Result<Volume, Error> {
    let link = Meddler { link: mesh.link(), inbox: None, armed: armed.clone() };
    Volume::open(mesh.launch("v"), MemoryDisk::default(), link, Options::default())
}

#[test]
fn welcomes_that_do_not_decode_only_delay_a_boot() {
    open(&MemoryMesh::new(0), &Arc::new(12.into())).unwrap();
}

/// Meets each of the next `count` hellos with a failure. Returns how many of them drew a complaint.
fn fail_handshakes(rig: &mut Rig, program: usize, error: &HandshakeError, count: usize) -> usize {
    let (cell, instance) = (rig.cells[0].charter.reference(), rig.instance(program));
    let (mut failed, mut complaints) = (0, 0);
    while instance.ended().is_none() {
        match instance.next_output() {
            Some(Output::Handshake(_)) if failed == count => {
                rig.programs[program].events.push(Event::Handshake(cell));
                break;
            }
            Some(Output::Handshake(_)) => {
                failed += 1;
                instance.handshake_done(cell, Err(error.clone()));
                instance.close_exchange(1);
            }
            Some(Output::Complaint { tag: 1 }) => complaints += 1,
            Some(Output::Disk(lane, op)) => instance.disk_done(lane, Files::default().perform(op)),
            Some(_) => {}
            None => instance.tick(),
        }
    }
    complaints
}

#[test]
fn no_welcome_that_a_host_can_forge_or_replay_ends_a_boot_with_an_alarm() {
    let [pinned, found] = Rig::new(0).cells.map(|cell| cell.charter.id());
    let not_followed = |why| HandshakeError::NotFollowed { pinned, found, why };
    for (error, stall) in [
        (HandshakeError::Malformed(String::new()), Stall::NodeNotAttested),
        (Untrusted::BorrowedToken.into(), Stall::NodeNotAttested),
        (HandshakeError::WrongCell { pinned, found }, Stall::OtherCell),
        (not_followed(NotFollowed::NotASuccessor), Stall::OtherCell),
        (not_followed(NotFollowed::OlderKey), Stall::OlderKey),
        (HandshakeError::OtherActivated, Stall::Timeout),
    ] {
        let mut rig = Rig::new(0);
        let lucky = rig.launch(0, Purpose::Serve);
        assert_eq!(fail_handshakes(&mut rig, lucky, &error, 50), 50, "{error}");
        rig.finish_boot(lucky).unwrap();

        let unlucky = rig.launch(0, Purpose::Serve);
        assert!(fail_handshakes(&mut rig, unlucky, &error, usize::MAX) < 500, "it backs off");
        assert_eq!(rig.instance(unlucky).booted(), Some(Err(Error::Unavailable(stall))));
    }
}

#[test]
fn a_welcome_by_a_node_that_has_outlived_a_recovery_only_delays_a_boot() {
    let mut rig = Rig::new(0);
    let (cell, survivor) = (rig.cells[0].charter.reference(), rig.cells[1].sessions.clone());
    let program = rig.launch(0, Purpose::Serve);
    let caller = rig.programs[program].caller(1);
    let instance = rig.instance(program);
    instance.handshake_done(cell, Ok(survivor.session(caller)));
    instance.cell_recovered();
    let mut complaints = 0;
    while let Some(output) = instance.next_output() {
        match output {
            Output::Complaint { tag: 0 } => complaints += 1,
            Output::Disk(lane, op) => instance.disk_done(lane, Files::default().perform(op)),
            _ => {}
        }
    }
    assert_eq!(complaints, 1);
    rig.programs[program].events.push(Event::Handshake(cell));
    rig.finish_boot(program).unwrap();

    // A boot that has heard a head rests on that identity's word.
    let late = rig.launch(0, Purpose::Serve);
    while rig.step_where(|event| !event.is_disk()) {}
    rig.instance(late).cell_recovered();
    assert!(matches!(rig.instance(late).ended(), Some(Error::Recovered)));
}

#[test]
fn only_the_cells_log_ends_a_boot_for_want_of_room() {
    for (is_full, stale_welcomes, outcome) in [
        (true, 1, Err(Code::CellFull)),
        (false, 20, Ok(())),
        (false, usize::MAX, Err(Code::Unavailable)),
    ] {
        let mut rig = Rig::new(0);
        let (cell, sessions) = (rig.cells[0].charter.reference(), rig.cells[0].sessions.clone());
        let program = rig.launch(0, Purpose::Serve);
        let caller = rig.programs[program].caller(1);
        let (instance, mut welcomes, mut complaints) = (rig.instance(program), 0, 0);
        while instance.ended().is_none() && complaints < stale_welcomes {
            match instance.next_output() {
                Some(Output::Handshake(_)) => {
                    let mut session = sessions.session(caller);
                    (session.lacks_room, welcomes) = (true, welcomes + 1);
                    instance.handshake_done(cell, Ok(session));
                }
                Some(Output::Request { frame, serial, .. }) => {
                    let ((request, reply_to), mut reply) =
                        (sessions.open_request(&frame).unwrap(), Vec::new());
                    let answer = match request.command {
                        Command::Fence { .. } if is_full => Answer::CellFull,
                        _ => Answer::VolumeState(VolumeState::Unknown),
                    };
                    reply_to.seal(answer, &mut reply);
                    instance.receive(&reply);
                    instance.close_exchange(serial);
                }
                Some(Output::Complaint { tag: 0 }) => complaints += 1,
                Some(Output::Disk(lane, op)) => {
                    instance.disk_done(lane, Files::default().perform(op))
                }
                Some(output) => panic!("{output:?}"),
                None => instance.tick(),
            }
        }
        assert!(welcomes < 500, "it backs off");
        assert_eq!(rig.finish_boot(program).map(drop).map_err(|it| it.code()), outcome);
    }
}

#[test]
fn an_owner_that_follows_a_move_greets_again_after_a_welcome_that_does_not_decode() {
    let (mesh, armed) = (MemoryMesh::new(0), Arc::default());
    let volume = open(&mesh, &armed).unwrap();
    armed.store(7, Ordering::SeqCst);
    let mut cell = mesh.cell();
    let (live, to) = (cell.volumes.clone(), cell.charter.reference());
    cell.volumes
        .values_mut()
        .for_each(|volume_state| *volume_state = VolumeState::Moved { to, moves: 1 });
    drop(cell);

    let write = volume.pipelined().put("a", "1");
    while armed.load(Ordering::SeqCst) > 0 {
        std::thread::yield_now();
    }
    mesh.cell().volumes = live;
    write.wait().unwrap();
}

/// Why a boot gives up that loses every claim, if the cell carries only so many of its messages.
fn stall_in_a_far_cell(timeout_s: u64, mut messages: usize) -> Option<Error> {
    let mut rig = Rig::new(0);
    let owner = rig.boot(0).unwrap();
    rig.options.timeout = std::time::Duration::from_secs(timeout_s);
    let claimant = rig.launch(0, Purpose::Serve);
    while rig.instance(claimant).booted().is_none() {
        rig.programs[claimant].paused = true;
        let _fenced_or_acked = rig.put(owner, "key", "value");
        rig.settle();
        rig.programs[claimant].paused = false;
        // Every request is answered, well within the timeout.
        if !rig.step_where(Event::is_disk) {
            (0..2).for_each(|_| rig.instance(claimant).tick());
            messages -= usize::from(messages > 0 && rig.step());
        }
    }
    rig.instance(claimant).booted()?.err()
}

#[test]
fn a_boot_that_keeps_losing_in_a_far_cell_blames_its_rival() {
    assert_eq!(stall_in_a_far_cell(1, usize::MAX), Some(Error::Unavailable(Stall::Contested)));
}

#[test]
fn a_boot_that_has_lost_to_a_rival_still_blames_a_majority_that_goes_silent() {
    assert_eq!(stall_in_a_far_cell(4, 7), Some(Error::Unavailable(Stall::Timeout)));
}
