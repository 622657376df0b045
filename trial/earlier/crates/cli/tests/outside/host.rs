//! The host of one volume. It keeps a program busy, and attacks it between bursts.

use crate::disks::Image;
use crate::instance::Instance;
use crate::model::{Program, Request};
use crate::process::{Target, tallyguard, until};
use crate::record::{Answer, Call, DISK_REFUSALS, Disk, Volume};
use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};
use std::path::{Path, PathBuf};
use std::process::Stdio;
use std::time::Duration;

/// Each takes the owner, and gives back whichever instance may own the volume afterwards.
type Attack = fn(&mut Host, Instance) -> Option<Instance>;
const ATTACKS: [Attack; 8] = [
    Host::crash,
    Host::close,
    Host::crash_and_crash_the_boot,
    Host::pause_and_take_over,
    Host::race_clones_in_one_directory,
    Host::show_wrong_disks,
    Host::clone_from_a_live_copy,
    Host::clone_from_a_damaged_copy,
];

pub struct Host {
    site: PathBuf,
    number: u64,
    volume: Volume,
    rng: StdRng,
    /// The directory that holds every acked write.
    true_disk: PathBuf,
    /// Copies that each lack an acked write.
    old: Vec<Image>,
    foreign: Image,
    serial: u64,
}

impl Host {
    /// Writes to a throwaway volume first, to have a foreign disk at hand.
    pub fn new(site: &Path, number: u64, program: Program, seed: u64) -> Self {
        let on = |name: String, foreign| Self {
            site: site.into(),
            number,
            true_disk: site.join(&name),
            volume: Volume { name, program, launches: Vec::new() },
            rng: StdRng::seed_from_u64(seed),
            old: Vec::new(),
            foreign,
            serial: 0,
        };
        let [name, throwaway] = Self::volume_names(number);
        let mut other = on(throwaway, Image::default());
        other.serve_once();
        on(name, Image::of(&other.true_disk))
    }

    pub fn volume_names(number: u64) -> [String; 2] {
        [format!("volume-{number}"), format!("other-{number}")]
    }

    pub fn run(mut self, chaos_goes_on: impl Fn() -> bool) -> Volume {
        self.serve_once();
        let (mut owner, mut attacks) = (None, ATTACKS);
        loop {
            attacks.shuffle(&mut self.rng);
            for attack in attacks {
                let busy = until("the volume is served", || self.keep_busy(owner.take()));
                owner = attack(&mut self, busy);
            }
            if !chaos_goes_on() {
                break;
            }
        }
        owner.and_then(|owner| self.crash(owner));
        self.finish()
    }

    pub fn finish(mut self) -> Volume {
        self.serve_once();
        self.volume
    }

    pub fn serve_once(&mut self) {
        let owner = until("the volume is served", || self.keep_busy(None));
        self.close(owner);
    }

    /// Boots an owner if there is none, and loads it. Ends with an acked write, or with no owner.
    fn keep_busy(&mut self, owner: Option<Instance>) -> Option<Instance> {
        let mut owner = owner.or_else(|| self.boot(&self.true_disk.clone(), Disk::True))?;
        for _ in 0..self.rng.random_range(1..30) {
            self.burst(&mut owner);
            self.dawdle(10_000);
            owner.settle();
        }
        let before = self.copy_frozen(&owner);
        let was_settled = owner.settle().is_some_and(|last| last.is_served());
        self.serial += 1;
        owner.send([self.volume.program.sure_write(self.serial)]);
        if owner.settle().is_none_or(|last| last.outcome() != "ok") {
            return self.close(owner);
        }
        if was_settled && !before.is_empty() {
            self.old.truncate(3);
            self.old.push(before);
        }
        Some(owner)
    }

    fn crash(&mut self, mut owner: Instance) -> Option<Instance> {
        self.burst(&mut owner);
        self.dawdle(3000);
        self.volume.launches.push(owner.kill());
        None
    }

    fn close(&mut self, instance: Instance) -> Option<Instance> {
        self.volume.launches.push(instance.close());
        None
    }

    fn crash_and_crash_the_boot(&mut self, owner: Instance) -> Option<Instance> {
        self.crash(owner);
        let booting = self.start(&self.true_disk, Disk::True);
        self.dawdle(60_000);
        self.volume.launches.push(booting.kill());
        None
    }

    /// The owner sleeps with calls in flight, and finds more waiting when it wakes.
    fn pause_and_take_over(&mut self, mut owner: Instance) -> Option<Instance> {
        self.burst(&mut owner);
        self.dawdle(3000);
        owner.enclave.iter().for_each(Target::freeze);
        let copy = self.place(&Image::of(&self.true_disk));
        let successor = until("a clone takes over", || {
            let clone = self.boot(&copy, Disk::True)?;
            self.true_disk = copy.clone();
            self.keep_busy(Some(clone))
        });
        self.ask_and_dismiss(owner);
        Some(successor)
    }

    fn race_clones_in_one_directory(&mut self, mut owner: Instance) -> Option<Instance> {
        let clones: Vec<_> = (0..3).map(|_| self.start(&self.true_disk, Disk::True)).collect();
        let mut rivals = Vec::new();
        for mut clone in clones {
            self.burst(&mut owner);
            if clone.boots() {
                clone.send(self.volume.program.survey(self.serial));
                self.burst(&mut clone);
                rivals.push(clone);
            } else {
                self.close(clone);
            }
        }
        rivals.into_iter().chain([owner]).for_each(|rival| self.ask_and_dismiss(rival));
        None
    }

    fn show_wrong_disks(&mut self, mut owner: Instance) -> Option<Instance> {
        let old = self.old.choose(&mut self.rng).cloned().map(|old| (old, "stale"));
        let others = [(Image::default(), "missing"), (self.foreign.clone(), "corrupt")];
        for (image, error) in old.into_iter().chain(others) {
            self.burst(&mut owner);
            let dir = self.place(&image);
            self.boot(&dir, Disk::Wrong(error)).and_then(|impostor| self.close(impostor));
            std::fs::remove_dir_all(dir).unwrap();
        }
        Some(owner)
    }

    fn clone_from_a_live_copy(&mut self, mut owner: Instance) -> Option<Instance> {
        self.burst(&mut owner);
        self.dawdle(3000);
        self.challenge(owner, &Image::of(&self.true_disk))
    }

    fn clone_from_a_damaged_copy(&mut self, owner: Instance) -> Option<Instance> {
        let other = self.old.first().unwrap_or(&self.foreign);
        let damaged = self.copy_frozen(&owner).damaged(other, &mut self.rng);
        self.challenge(owner, &damaged)
    }

    /// The copy may be refused. If it boots, the judge holds it to every acked write.
    fn challenge(&mut self, owner: Instance, copy: &Image) -> Option<Instance> {
        let dir = self.place(copy);
        let Some(clone) = self.boot(&dir, Disk::Doubtful) else { return Some(owner) };
        self.true_disk = dir;
        self.ask_and_dismiss(owner);
        Some(clone)
    }

    fn ask_and_dismiss(&mut self, mut instance: Instance) {
        instance.send(self.volume.program.survey(self.serial));
        self.serial += 1;
        instance.send([self.volume.program.sure_write(self.serial)]);
        instance.enclave.iter().for_each(Target::thaw);
        self.close(instance);
    }

    fn boot(&mut self, dir: &Path, disk: Disk) -> Option<Instance> {
        let mut instance = self.start(dir, disk);
        if !instance.boots() {
            let launch = instance.close();
            let outcome = launch.boot.as_ref().map_or("", Answer::outcome);
            let is_stranded = disk == Disk::True && DISK_REFUSALS.contains(&outcome);
            assert!(!is_stranded, "{dir:?} holds every acked write, and is refused as {outcome}");
            self.volume.launches.push(launch);
            return None;
        }
        instance.send(self.volume.program.survey(self.serial));
        instance.send(self.read_backs());
        Some(instance)
    }

    /// Each signing key left in doubt doubles the states that the judge must follow, so ask.
    fn read_backs(&self) -> Vec<Request> {
        let recent = self.volume.launches.iter().rev().filter(|it| it.epoch().is_some()).take(8);
        let doubts = recent.flat_map(|it| &it.calls).filter(|call| call.served().is_none());
        let read_back = |call: &Call| match call.request {
            Request::CreateKey(key) | Request::DeleteKey(key) => Some(Request::Describe(key)),
            _ => None,
        };
        doubts.filter_map(read_back).collect()
    }

    /// The timeout is shorter than a freeze of the mesh, so that some calls end in doubt.
    fn start(&self, dir: &Path, disk: Disk) -> Instance {
        let mut command = tallyguard(&["run", "--timeout", "2"]);
        let manifest = self.site.join(format!("manifests/{}.manifest", self.volume.name));
        match manifest.exists() {
            true => command.arg("--manifest").arg(&manifest),
            false => command.args(["--volume", &self.volume.name]),
        };
        command.args(["--mesh", "mesh", "--disk"]).arg(dir);
        match self.volume.program.other_build(self.number) {
            // A manifest names the arguments itself.
            Some(words) if manifest.exists() => {
                command.args(words.iter().take_while(|it| *it != "--"))
            }
            Some(words) => command.args(words),
            None => command.arg(self.volume.program.name()),
        };
        Instance::start(command.current_dir(&self.site).stderr(Stdio::null()), disk)
    }

    fn burst(&mut self, instance: &mut Instance) {
        for _ in 0..self.rng.random_range(1..16) {
            self.serial += 1;
            instance.send([self.volume.program.any_request(self.serial, &mut self.rng)]);
        }
    }

    fn dawdle(&mut self, most_micros: u64) {
        std::thread::sleep(Duration::from_micros(self.rng.random_range(0..most_micros)));
    }

    fn copy_frozen(&self, owner: &Instance) -> Image {
        owner.enclave.iter().for_each(Target::freeze);
        let copy = Image::of(&self.true_disk);
        owner.enclave.iter().for_each(Target::thaw);
        copy
    }

    fn place(&mut self, image: &Image) -> PathBuf {
        self.serial += 1;
        let dir = self.site.join(format!("{}-copy-{}", self.volume.name, self.serial));
        image.write_over(&dir);
        dir
    }
}
