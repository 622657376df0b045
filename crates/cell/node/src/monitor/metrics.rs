//! What the node counts. No series names a volume or a host, so their number is fixed.

use super::disk::DiskMetrics;
use super::register::{family, series};
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::histogram::{Histogram, exponential_buckets};
use prometheus_client::registry::Registry;
use tallyguard_protocol::event::{Event, EventKind, Reason};
use tallyguard_protocol::frame::{Answer, Request};
use tallyguard_protocol::record::{AlarmReason, Command, VolumeState};

const BAD_DISKS: [AlarmReason; 6] = {
    use AlarmReason::*;
    [Missing, Stale, Forked, Corrupt, MeshBehind, WrongMesh]
};

pub struct Metrics {
    reads: Counter,
    advances: Counter,
    claims: Counter,
    destroys: Counter,
    sessions: Counter,

    fenced: Counter,
    claim_lost: Counter,
    version_too_low: Counter,
    signer_retired: Counter,
    wrong_program: Counter,
    revoked: Counter,
    cell_full: Counter,
    destroyed: Counter,
    moved: Counter,
    unknown_volume: Counter,
    not_attested: Counter,
    /// In the order of [`BAD_DISKS`].
    bad_disks: [Counter; BAD_DISKS.len()],

    pub shed_requests: Counter,
    pub shed_repeats: Counter,
    pub shed_over_rate: Counter,
    pub shed_hellos: Counter,
    pub shed_admin: Counter,
    pub shed_earlier_identity: Counter,

    pub forged: Counter,
    pub malformed: Counter,

    pub slow_hellos: Counter,
    pub links_cut: Counter,
    pub peers_rejected: Counter,
    pub commit_seconds: Histogram,
    pub sync_seconds: Histogram,
    pub disk: DiskMetrics,
}

impl Metrics {
    pub fn new(registry: &mut Registry) -> Self {
        let served = family(registry, "served", "kind", "Requests and handshakes that succeeded");
        let refused =
            family(registry, "refused", "reason", "Final refusals; they may show an attack");
        let shed = family(registry, "shed", "kind", "Messages that were answered with busy");
        let dropped = family(registry, "dropped", "reason", "Messages that no enclave sent");
        let mut counter = |name, help| series(registry, name, help, Counter::default());
        let slow_hellos = counter("slow_hellos", "Hellos from links with no record of good ones");
        let links_cut = counter("links_cut", "Client links closed for holding too much memory");
        let peers_rejected = counter("peers_rejected", "Peer handshakes that failed attestation");
        let mut seconds = |name, help| {
            series(registry, name, help, Histogram::new(exponential_buckets(0.000_125, 2.0, 15)))
        };
        Self {
            reads: served("head"),
            advances: served("advance"),
            claims: served("claim"),
            destroys: served("destroy"),
            sessions: served("handshake"),
            fenced: refused("fenced"),
            claim_lost: refused("claim_lost"),
            version_too_low: refused("version_too_low"),
            signer_retired: refused("signer_retired"),
            wrong_program: refused("wrong_program"),
            revoked: refused("revoked"),
            cell_full: refused("cell_full"),
            destroyed: refused("destroyed"),
            moved: refused("moved"),
            unknown_volume: refused("unknown_volume"),
            not_attested: refused("not_attested"),
            bad_disks: BAD_DISKS.map(|why| refused(why.as_str())),
            shed_requests: shed("request"),
            shed_repeats: shed("repeat"),
            shed_over_rate: shed("over_rate"),
            shed_hellos: shed("handshake"),
            shed_admin: shed("admin"),
            shed_earlier_identity: shed("earlier_identity"),
            forged: dropped("forged"),
            malformed: dropped("malformed"),
            slow_hellos,
            links_cut,
            peers_rejected,
            commit_seconds: seconds("commit_seconds", "The longest wait in each batch of answers"),
            sync_seconds: seconds(
                "sync_seconds",
                "Sealing, writing and syncing one group of records",
            ),
            disk: DiskMetrics::new(registry),
        }
    }

    /// Works out from a request and its answer what the program will conclude.
    pub fn count_answer(&self, request: &Request, answer: &Answer) {
        let sender = &request.caller.sender;
        let counter = match (answer, request.command) {
            (_, Command::Alarm(_)) | (Answer::Revocations(_), _) => return,
            (Answer::VersionTooLow { .. }, _) => &self.version_too_low,
            (Answer::SignerRetired, _) => &self.signer_retired,
            (Answer::WrongProgram, _) => &self.wrong_program,
            (Answer::MachineRevoked, _) => &self.revoked,
            (Answer::CellFull, _) => &self.cell_full,
            (Answer::NotEntered, _) => &self.unknown_volume,
            (Answer::VolumeState(_), Command::HeadForStore) => &self.reads,
            (Answer::VolumeState(VolumeState::Moved { .. }), _) => &self.moved,
            (Answer::VolumeState(VolumeState::Destroyed), Command::Destroy) => &self.destroys,
            (Answer::VolumeState(VolumeState::Destroyed), _) => &self.destroyed,
            (Answer::VolumeState(VolumeState::Live(record)), _)
                if record.security_version > sender.security_version
                    && matches!(request.command, Command::Head | Command::Claim { .. }) =>
            {
                &self.version_too_low
            }
            (_, Command::Head) => &self.reads,
            (Answer::VolumeState(VolumeState::Unknown), _) => &self.unknown_volume,
            (Answer::VolumeState(VolumeState::Live(record)), command) => {
                match (command, record.owner == Some(sender.owner)) {
                    (Command::Claim { .. }, true) => &self.claims,
                    (Command::Claim { .. } | Command::Fence { .. }, false) => &self.claim_lost,
                    (_, true) => &self.advances,
                    (_, false) => &self.fenced,
                }
            }
        };
        counter.inc();
    }

    /// An alarm may reach several voters, so it is counted only by the one that got it recorded.
    pub fn count_event(&self, event: &Event) {
        let is_its_reason =
            |&why: &AlarmReason| event.kind == EventKind::Refused(Reason::Reported(why));
        if let Some(at) = BAD_DISKS.iter().position(is_its_reason) {
            self.bad_disks[at].inc();
        }
        // The answer to a read that fences an instance looks like any other.
        if event.kind == EventKind::Fenced {
            self.fenced.inc();
        }
    }

    /// `attested` is none if the hello was unreadable.
    pub fn count_hello(&self, attested: Option<bool>) {
        match attested {
            Some(true) => self.sessions.inc(),
            Some(false) => self.not_attested.inc(),
            None => self.malformed.inc(),
        };
    }
}
