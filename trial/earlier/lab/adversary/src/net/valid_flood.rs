//! A genuine machine that floods a cell with what it is entitled to send: boots, or alarms.

use super::flood::{BURST_BYTES, Flood, Source};
use std::collections::BTreeMap;
use std::net::SocketAddr;
use tallyguard_protocol::cell::CellRef;
use tallyguard_protocol::envelope::{Envelope, Kind};
use tallyguard_protocol::frame::{Answer, Session};
use tallyguard_protocol::handshake::Initiator;
use tallyguard_protocol::keys::Secret;
use tallyguard_protocol::manifest::SignedManifest;
use tallyguard_protocol::record::{AlarmReason, Command, Record, VolumeState};
use tallyguard_protocol::token::Machine;

const LAUNCHES_A_BURST: usize = 8;
/// Older launches are forgotten.
const MOST_UNDER_WAY: usize = 1 << 14;

/// A machine, and the volumes that it may launch.
pub struct Launcher {
    pub machine: Machine,
    pub manifests: Vec<SignedManifest>,
    pub cell: CellRef,
}

impl Flood {
    /// Each launch shakes hands, reads the head and claims its volume, and waits for no other.
    pub fn of_boots(targets: Vec<SocketAddr>, launcher: Launcher) -> Self {
        Self::pour(targets, Boots::new(launcher))
    }

    /// One launch raises the same alarm again and again, each time in a new request.
    pub fn of_alarms(targets: Vec<SocketAddr>, launcher: Launcher) -> Self {
        Self::pour(targets, Alarms { boots: Boots::new(launcher), serial: 0 })
    }
}

/// Each is kept under the number of its launch, which is also the tag of its envelopes.
struct Boots {
    launcher: Launcher,
    launches: u64,
    handshakes: BTreeMap<u64, Initiator>,
    sessions: BTreeMap<u64, Session>,
}

impl Boots {
    fn new(launcher: Launcher) -> Self {
        Self { launcher, launches: 0, handshakes: BTreeMap::new(), sessions: BTreeMap::new() }
    }

    fn launch(&mut self, out: &mut Vec<u8>) {
        let Launcher { machine, manifests, cell } = &self.launcher;
        self.launches += 1;
        let (tag, manifest) = (self.launches, &manifests[self.launches as usize % manifests.len()]);
        let credentials = machine.issue(manifest.clone(), Secret::random());
        let initiator = Initiator::new(&credentials.expect("the manifest is genuine"), *cell);
        let initiator = initiator.expect("the manifest fits in a hello");
        Envelope { kind: Kind::Hello, route: cell.route, tag, body: initiator.hello() }.write(out);
        self.handshakes.insert(tag, initiator);
        if let Some(oldest) = tag.checked_sub(MOST_UNDER_WAY as u64) {
            self.handshakes.remove(&oldest);
            self.sessions.remove(&oldest);
        }
    }

    fn ask(&self, session: &Session, tag: u64, serial: u64, command: Command, out: &mut Vec<u8>) {
        Envelope::write_with(Kind::Request, self.launcher.cell.route, tag, out, |out| {
            session.seal_request(serial, command, out);
        });
    }
}

impl Source for Boots {
    fn burst(&mut self, _: usize, out: &mut Vec<u8>) {
        (0..LAUNCHES_A_BURST).for_each(|_| self.launch(out));
    }

    fn hear(&mut self, Envelope { kind, tag, body, .. }: Envelope, out: &mut Vec<u8>) {
        if let Some(mut initiator) = self.handshakes.remove(&tag)
            && let Ok(session) = initiator.finish(body)
        {
            self.ask(&session, tag, 0, Command::Head, out);
            self.sessions.insert(tag, session);
        } else if kind == Kind::Reply
            && let Some(session) = self.sessions.remove(&tag)
            && let Ok(reply) = session.open_reply(body)
        {
            let Record { epoch, digest, .. } = match reply.answer {
                Answer::VolumeState(VolumeState::Live(record)) => record,
                _ => Record::UNBORN,
            };
            self.ask(&session, tag, 1, Command::Claim { epoch, digest }, out);
        }
    }
}

struct Alarms {
    /// Only until one launch has its session.
    boots: Boots,
    serial: u64,
}

impl Source for Alarms {
    fn burst(&mut self, _: usize, out: &mut Vec<u8>) {
        let Some(session) = self.boots.sessions.values().next() else {
            return self.boots.launch(out);
        };
        while out.len() < BURST_BYTES {
            self.serial += 1;
            self.boots.ask(
                session,
                self.serial,
                self.serial,
                Command::Alarm(AlarmReason::Stale),
                out,
            );
        }
    }

    fn hear(&mut self, envelope: Envelope, out: &mut Vec<u8>) {
        if self.boots.sessions.is_empty() {
            self.boots.hear(envelope, out);
        }
    }
}
