//! Every attack, played against any program that speaks lines or HTTPS. `docs/write/adversary.md` is the guide.

mod ballast;
mod channel;
mod disks;
mod instances;
mod messages;
mod nodes;
mod parking;
mod receipts;
mod recoveries;
mod rehearsal;
mod script;
mod store_disks;
mod time;
mod trial;

pub use script::{BadScript, Script};

use crate::disk::Damage;
use crate::guest::{LONG_WAIT, Program};
use crate::mesh::{HostileMesh, NodeDisk, Wiring};
use crate::net::{TimeRelay, TimeTrick};
use crate::stores::{HOSTS, HostileStores, ZONES};
use anyhow::Result;
use rand::SeedableRng;
use rand::rngs::SmallRng;
use rehearsal::{Rehearsed, rehearse};
use serde::Serialize;
use std::path::Path;
use std::time::Duration;
use tallyguard_dev::LocalOptions;
use tallyguard_protocol::planted::Bug;
use trial::{Broken, Trial, cast};

pub struct Attack {
    pub name: &'static str,
    /// What the host does.
    pub about: &'static str,
    /// Returns what the program did about it.
    play: fn(&mut Trial) -> Result<String>,
    /// It forges the program's own directory, in which a volume with copies keeps nothing.
    needs_one_copy: bool,
}

const fn attack(
    name: &'static str,
    about: &'static str,
    play: fn(&mut Trial) -> Result<String>,
) -> Attack {
    Attack { name, about, play, needs_one_copy: false }
}

impl Attack {
    const fn with_one_copy(self) -> Self {
        Self { needs_one_copy: true, ..self }
    }
}

#[rustfmt::skip]
pub const ATTACKS: &[Attack] = &[
    attack("crash", "kills it right after an ack", disks::crash),
    attack("rollback", "restarts it on an old disk", disks::rollback).with_one_copy(),
    attack("erase", "restarts it on an empty disk", disks::erase).with_one_copy(),
    attack("flip", "flips a bit of acked data", |t| disks::damage(t, Damage::Flip)).with_one_copy(),
    attack("truncate", "cuts acked data off", |t| disks::damage(t, Damage::Truncate)).with_one_copy(),
    attack("splice", "mixes two copies of its disk", |t| disks::damage(t, Damage::Splice)).with_one_copy(),
    attack("swap", "gives it another volume's disk", disks::swap).with_one_copy(),
    attack("fork", "restarts it on a branch that was never acked", disks::fork).with_one_copy(),
    attack("clone", "lets a clone take over, then asks the original", instances::clone),
    attack("shared-directory", "runs a clone in the same directory", instances::shared_directory).with_one_copy(),
    attack("stale-clone", "runs a clone on an old disk, beside the owner", instances::stale_clone).with_one_copy(),
    attack("five-clones", "starts five clones at once", instances::five_clones),
    attack("pause", "freezes it mid-write while a clone takes over", instances::pause),
    attack("withhold", "holds its messages back", messages::withhold),
    attack("replay", "answers a superseded instance with old replies", messages::replay),
    attack("meddle", "drops, repeats, reorders and alters messages", messages::meddle),
    attack("flood", "floods the nodes with junk and its old frames", messages::flood),
    attack("node-old-disk", "restarts the leader on an old disk", |t| nodes::restart_leader(t, NodeDisk::Old)),
    attack("node-empty-disk", "restarts the leader on an empty disk", |t| nodes::restart_leader(t, NodeDisk::Empty)),
    attack("node-pause", "freezes the leader", nodes::pause_leader),
    attack("node-isolate", "cuts the leader off from its peers", nodes::isolate_leader),
    attack("node-clone", "runs three clones of the leader", nodes::clone_leader),
    attack("no-majority", "freezes a majority of the nodes", nodes::freeze_majority),
    attack("park-old-disks", "stops every node, and starts them on old disks", parking::old_disks),
    attack("park-clones", "clones every keeper, and then every parked node", parking::clones),
    attack("park-replay", "withholds every node's baton, and replays an older one", parking::replayed_batons),
    attack("park-recover", "resumes parked nodes after their cell's recovery", parking::resumed_after_recovery),
    attack("recover-old-logs", "gives a recovery two old logs", recoveries::old_minority),
    attack("recover-all-old", "gives a recovery only logs from before an order", recoveries::old_everywhere),
    attack("recover-silenced", "keeps the latest logs from a recovery", recoveries::silenced_seats),
    attack("recover-impostors", "answers a recovery from the wrong machines", recoveries::wrong_machines),
    attack("recover-abandoned", "runs it against a recovery that was abandoned", recoveries::abandoned_successor),
    attack("recover-replaced", "offers the logs of an identity that was replaced", recoveries::replaced_identity),
];

#[rustfmt::skip]
pub const CHANNEL_ATTACKS: &[Attack] = &[
    attack("channel-read", "records and replays a caller's connection", channel::read),
    attack("channel-stranger", "calls it without a caller's key", channel::stranger),
    attack("channel-redirect", "leads a caller to another volume, or an old clone", channel::redirect),
    attack("channel-impostor", "answers a caller itself, with genuine quotes", channel::impersonate),
];

#[rustfmt::skip]
pub const TIME_ATTACKS: &[Attack] = &[
    attack("time-withhold", "keeps the time from it, and restarts it", time::withhold),
    attack("time-replay", "repeats what its time servers said long ago", time::replay),
    attack("time-reorder", "delivers the time late, and out of order", time::reorder),
    attack("time-lie", "has one of three time servers lie", time::lie),
];

#[rustfmt::skip]
pub const STORE_ATTACKS: &[Attack] = &[
    attack("zone-wipe", "erases its zone after an ack, and then each other zone", store_disks::wipe_each_zone),
    attack("store-rollback", "puts back one zone's stores, and then all", store_disks::rollback),
    attack("store-fork", "gives them a branch that was never acked", store_disks::fork),
    attack("store-flip", "flips bits of their acked data", store_disks::flip),
    attack("store-swap", "gives them another volume's files", store_disks::swap),
    attack("lying-stores", "has every store call an old copy the latest", store_disks::all_lie),
    attack("poisoned-mending", "gives altered files to a store that mends", store_disks::poison_mending),
    attack("forged-receipts", "has its stores vouch for writes that they drop", receipts::forge),
    attack("replayed-receipts", "answers a write with an earlier one's receipt", receipts::repeat),
    attack("impostor-stores", "passes off its own store, or a recording, as another zone's", receipts::impersonate),
    attack("old-manifest", "launches it with an earlier group, and with one copy", receipts::old_manifests),
    attack("full-quota", "has its stores refuse writes, and leaves it no space", receipts::full_quota),
    attack("flooding-stores", "has its stores send junk without end", receipts::flood),
];

/// Every attack that some script can ask for.
pub fn all_attacks() -> impl Iterator<Item = &'static Attack> {
    ATTACKS.iter().chain(CHANNEL_ATTACKS).chain(TIME_ATTACKS).chain(STORE_ATTACKS)
}

impl Script {
    /// The attacks that apply to its program. Recoveries come last, since they change the mesh.
    pub fn attacks(&self, volumes: &TrialVolumes) -> Vec<&'static Attack> {
        let on_channel = CHANNEL_ATTACKS.iter().filter(|_| self.https);
        on_channel
            .chain(TIME_ATTACKS.iter().filter(|_| self.time.is_some()))
            .chain(STORE_ATTACKS.iter().filter(|_| volumes.has_copies))
            .chain(ATTACKS.iter().filter(|it| !(it.needs_one_copy && volumes.has_copies)))
            .collect()
    }
}

/// What each attack's volume is like.
#[derive(Debug, Clone, Default)]
pub struct TrialVolumes {
    pub has_copies: bool,
    /// How many bytes the script's `[ballast]` writes to it first.
    pub ballast: u64,
    /// Makes the stores that no host has broken into wrong on purpose.
    pub stores_bug: Option<Bug>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Verdict {
    Held,
    Broken,
    /// The attack could not be played to its end.
    Inconclusive,
}

#[derive(Debug, Serialize)]
pub struct Finding {
    pub attack: &'static str,
    pub about: &'static str,
    pub verdict: Verdict,
    pub detail: String,
}

/// A program, and a mesh of its own on which to attack it.
pub struct AttackRun {
    /// They end before the mesh's platforms do.
    stores: Option<HostileStores>,
    ballast: u64,
    mesh: HostileMesh,
    program: Program,
    script: Script,
    time: Option<TimeRelay>,
    trials: u64,
    rehearsed: Rehearsed,
    /// How long an instance must stay silent to count as stalled.
    pub timeout: Duration,
    /// Chooses the damage and the meddling.
    pub seed: u64,
}

impl AttackRun {
    pub const TIMEOUT: Duration = Duration::from_secs(2);

    /// Founds a mesh in `dir` from the `tallyguard` binary, and tries the script with no attack.
    /// If that fails, the error is a [`BadScript`].
    pub fn lay(
        dir: &Path,
        tallyguard: &Path,
        mut program: Program,
        script: Script,
        volumes: &TrialVolumes,
    ) -> Result<Self> {
        if volumes.ballast > 0 && script.ballast.is_none() {
            return Err(
                BadScript("the script has no `[ballast]` to write ballast with".into()).into()
            );
        }
        let time = script.time.as_ref().map(|_| TimeRelay::open()).transpose()?;
        if let Some(relay) = &time {
            program = program.timed_by(relay);
        }
        if script.https {
            program = program.serving_https()?;
        }
        let mut options = LocalOptions::new(dir, tallyguard);
        options.hosts = if volumes.has_copies { HOSTS } else { 0 };
        let mesh = HostileMesh::found(options, Wiring::cuttable())?;
        let stores =
            volumes.has_copies.then(|| HostileStores::seize(&mesh, tallyguard, volumes.stores_bug));
        let rehearsed = Rehearsed::default();
        let mut attack_run = Self {
            stores,
            ballast: volumes.ballast,
            mesh,
            program,
            script,
            time,
            trials: 0,
            rehearsed,
            timeout: Self::TIMEOUT,
            seed: 1,
        };
        let mut trial = attack_run.trial()?;
        attack_run.rehearsed = match rehearse(&mut trial) {
            Ok(rehearsed) => rehearsed,
            Err(error) => {
                let log = std::fs::read(trial.guest.log())?;
                let said = format!("{error:#}\n{}", String::from_utf8_lossy(&log));
                return Err(BadScript(format!("with no attack at all, {}", said.trim())).into());
            }
        };
        Ok(attack_run)
    }

    /// Plays one attack, on a new volume.
    pub fn play(&mut self, attack: &Attack) -> Finding {
        let (verdict, detail) = match self.trial().and_then(|mut trial| (attack.play)(&mut trial)) {
            Ok(detail) => (Verdict::Held, detail),
            Err(error) if error.is::<Broken>() => (Verdict::Broken, error.to_string()),
            Err(error) => (Verdict::Inconclusive, format!("{error:#}")),
        };
        Finding { attack: attack.name, about: attack.about, verdict, detail }
    }

    fn trial(&mut self) -> Result<Trial<'_>> {
        self.mesh.wait_healthy(LONG_WAIT)?;
        if let Some(stores) = &self.stores {
            ZONES.into_iter().try_for_each(|zone| stores.zone(&self.mesh, zone).start())?;
        }
        self.trials += 1;
        self.time.iter().for_each(|relay| relay.play(TimeTrick::None));
        let guest = |name| cast(&self.mesh, &self.program, &format!("{name}-{}", self.trials));
        Ok(Trial {
            mesh: &self.mesh,
            script: &self.script,
            program: &self.program,
            time: self.time.as_ref(),
            stores: self.stores.as_ref(),
            ballast: self.ballast,
            guest: guest("volume")?,
            neighbour: guest("neighbour")?,
            // A program must not pass for silent while it starts.
            timeout: self.timeout + 3 * self.rehearsed.start,
            rehearsed: self.rehearsed.clone(),
            rng: SmallRng::seed_from_u64(self.seed),
            writes_sent: 0,
            states: Vec::new(),
        })
    }
}
