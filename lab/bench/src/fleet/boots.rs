//! Launching instances, and what the end of each boot means.

use super::calls::{answer_of, key_of};
use super::disks::{Disk, Opening, boot_on_stores};
use super::network::Host;
use super::port::{Address, Event, Port};
use super::program::{Instance, Life, Program};
use super::shard::Context;
use super::stores::StoreLinks;
use crate::witness::{Answer, Content, Tag, What};
use std::io;
use std::sync::Arc;
use std::task::{self, Poll};
use std::time::Duration;
use tallyguard_adversary::disk::Snapshot;
use tallyguard_protocol::copied_volume::CopiedVolume;
use tallyguard_protocol::record::generation_of;
use tallyguard_sdk::{Code, Error, KeyRange, Options, StandbyControl, StandbyState, Volume};

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Reason {
    /// The boot before the warm-up.
    First,
    /// On the true disk, after a fault.
    Return { outage_end: Option<Duration> },
    /// On the true disk, after the last instance said that its cell had been recovered. It had that epoch.
    Recovered { outage_end: Option<Duration>, epoch: u64 },
    /// On a copy of the true disk, beside the owner.
    Clone,
    /// On a disk that must be refused.
    Forgery,
    /// With copies: on a home that runs no other instance. It opens if it takes over.
    Standby { host: usize },
    /// The reboot after the run.
    Last,
}

/// A boot that waits for its turn.
pub struct Launch {
    pub slot: usize,
    pub reason: Reason,
    disk: Disk,
    /// When it should have begun.
    due: Duration,
}

pub struct Booting {
    launch: Launch,
    opening: Opening,
    standby: Option<StandbyControl>,
}

impl Booting {
    pub fn is_a_standbys(&self) -> bool {
        self.standby.is_some()
    }

    pub fn stands_by(&self) -> bool {
        self.standby.as_ref().is_some_and(|it| matches!(it.state(), StandbyState::Following { .. }))
    }
}

impl Reason {
    /// Those that are not measured can be paced.
    pub fn is_measured(self) -> bool {
        !matches!(self, Self::First | Self::Last | Self::Standby { .. })
    }
}

impl Program {
    pub fn launch(&mut self, reason: Reason, disk: Disk, cx: &mut Context) {
        self.queue(Launch { slot: self.slot, reason, disk, due: cx.now }, cx);
    }

    /// Launches `count` instances, each on a disk of its own that holds what `source` gives.
    pub fn launch_copies(
        &mut self,
        reason: Reason,
        source: impl FnOnce() -> io::Result<Snapshot> + Send + 'static,
        count: usize,
        cx: &mut Context,
    ) -> io::Result<()> {
        let mut disks = Vec::new();
        for _ in 0..count {
            cx.copies += 1;
            disks.push(cx.setup.disks.open(&format!("{}.copy-{}", self.number, cx.copies))?);
            self.expect_launch(reason);
        }
        let copy = move || {
            let snapshot = source()?;
            disks.iter().try_for_each(|disk| disk.restore(&snapshot)).map(|()| disks)
        };
        let (slot, due) = (self.slot, cx.now);
        self.aside(cx, copy, move |_, copied, cx| match copied {
            Ok(disks) => {
                cx.launches.extend(disks.into_iter().map(|disk| Launch { slot, reason, disk, due }))
            }
            Err(error) => cx.fail(error),
        });
        Ok(())
    }

    fn queue(&mut self, launch: Launch, cx: &mut Context) {
        self.expect_launch(launch.reason);
        cx.launches.push_back(launch);
    }

    fn expect_launch(&mut self, reason: Reason) {
        if let (Reason::Standby { host }, Some(homes)) = (reason, &mut self.homes) {
            return homes.queued.push(host);
        }
        self.launches += 1;
        self.rivals += usize::from(reason == Reason::Clone);
    }

    pub fn begin_boot(&mut self, launch: Launch, cx: &mut Context) -> io::Result<()> {
        let host = match (launch.reason, &mut self.homes) {
            (Reason::Standby { host }, Some(homes)) => {
                homes.queued.retain(|&it| it != host);
                if cx.stores.is_lost(host) {
                    return Ok(());
                }
                host
            }
            // A standby has taken over meanwhile, so this home gets a standby too.
            (Reason::Return { .. } | Reason::Recovered { .. }, Some(_)) if self.owner.is_some() => {
                self.launches -= 1;
                cx.mailbox.post(
                    Address { slot: self.slot, instance: self.owner.unwrap_or(0) },
                    Event::Woken,
                );
                return Ok(());
            }
            _ => self.host_for_a_boot(cx),
        };
        let address = Address { slot: self.slot, instance: cx.witness.next_instance(self.number) };
        let port = Port { mailbox: cx.mailbox.clone(), address };
        let Host { machine, slow_spells, .. } = &cx.network.hosts[host];
        let manifest = cx.setup.site.unsigned_manifest(&cx.setup.volume_of(self.number), self.cell);
        let credentials =
            cx.setup.site.launch(machine, manifest.with_copies(cx.setup.copies_of(self.number)));
        let options = Options { timeout: cx.timeout(), ..Options::default() };
        let stores = StoreLinks::of(&credentials, &cx.stores);
        let (opening, standby) = match &mut self.homes {
            None => {
                (launch.disk.boot(credentials, port.clone(), options, slow_spells.is_some())?, None)
            }
            Some(homes) => {
                homes.volume = CopiedVolume::of_launch(&credentials);
                let is_standby = matches!(launch.reason, Reason::Standby { .. });
                boot_on_stores(credentials, &port, options, is_standby).map_err(io::Error::other)?
            }
        };
        cx.booting += usize::from(standby.is_none());
        port.post(Event::Woken);
        self.instances.push(Instance {
            address,
            client: cx.network.connect(cx.setup, host, address),
            waker: Arc::new(port).into(),
            life: Life::Booting(Box::new(Booting { launch, opening, standby })),
            inbox: None,
            ending: None,
            calls: Default::default(),
            settled: 0,
            restraint: None,
            withheld: Vec::new(),
            stores,
        });
        self.witness(self.instances.len() - 1, What::Launched, cx);
        Ok(())
    }

    pub fn poll_boot(&mut self, index: usize, cx: &mut Context) {
        let Instance { life: Life::Booting(boot), waker, .. } = &mut self.instances[index] else {
            return;
        };
        let Poll::Ready(opened) = boot.opening.as_mut().poll(&mut task::Context::from_waker(waker))
        else {
            return;
        };
        boot.opening = Box::pin(std::future::pending());
        let (instance, at) = (self.instances[index].address.instance, cx.read_clock());
        let look = || opened.and_then(|volume| Ok((content_of(&volume)?, volume)));
        self.aside(cx, look, move |program, seen, cx| {
            let Some(index) = program.index_of(instance) else { return };
            match seen {
                Ok((content, volume)) => program.booted(index, volume, content, at, cx),
                Err(error) => program.boot_failed(index, &error, cx),
            }
            program.relaunch_if_ownerless(cx);
        });
    }

    fn booted(
        &mut self,
        index: usize,
        volume: Volume,
        content: Content,
        opened: Duration,
        cx: &mut Context,
    ) {
        let counter = volume.epoch();
        if cx.setup.plan.has_recovery() {
            self.instances[index].ending = Some(volume.ended().without_asking());
            cx.mailbox.post(self.instances[index].address, Event::Woken);
        }
        self.witness(index, What::Booted { counter, content }, cx);
        let Life::Booting(boot) =
            std::mem::replace(&mut self.instances[index].life, Life::Open(volume))
        else {
            unreachable!("it was booting")
        };
        if !boot.is_a_standbys() {
            self.launches -= 1;
            cx.booting -= 1;
        }
        let Launch { reason, disk, due, .. } = boot.launch;
        cx.note_boot(reason, due, opened);
        match reason {
            Reason::Forgery => {
                cx.violation(self.number, "it booted on a disk that must be refused")
            }
            Reason::Recovered { epoch, .. } if generation_of(counter) == generation_of(epoch) => {
                cx.violation(self.number, "an instance stopped for a recovery, and there was none")
            }
            Reason::Clone => self.rivals -= 1,
            Reason::Standby { .. } => {}
            _ => self.rivals = 0,
        }
        if counter > self.epoch {
            let superseded = self.owner_index();
            self.owner = Some(self.instances[index].address.instance);
            self.epoch = counter;
            self.disk = disk;
            self.trouble = None;
            if let Some(old) = superseded {
                // With copies no fault need be behind it, and its calls are repeated.
                if self.homes.is_none() {
                    self.spare_calls(old);
                }
                cx.mailbox.post(self.instances[old].address, Event::Woken);
            }
            self.take_over(index, cx);
        }
        if reason == Reason::Clone {
            self.write_untimed_call(index, 0, cx);
        }
    }

    fn boot_failed(&mut self, index: usize, error: &Error, cx: &mut Context) {
        // A boot that gave up waiting, or was fenced at once, may have won its claim.
        let may_have_claimed = matches!(error.code(), Code::Unavailable | Code::Fenced);
        let answer = if may_have_claimed {
            Answer::InDoubt(error.code().to_string())
        } else {
            answer_of(error)
        };
        self.witness(index, What::BootFailed(answer), cx);
        let Life::Booting(boot) = self.forget(index, cx).life else {
            unreachable!("it was booting")
        };
        let launch = boot.launch;
        cx.score.results.boots.refused += u64::from(launch.reason.is_measured());
        let was_honest = matches!(launch.reason, Reason::Return { .. } | Reason::Recovered { .. });
        // With copies, the volume's own standbys may win it first.
        if was_honest && !(self.homes.is_some() && error.code() == Code::Fenced) {
            tracing::warn!("program {} failed to boot on its true disk: {error}", self.number);
            cx.score.results.boots.failed += 1;
        }
        cx.score.results.fenced += u64::from(error.code() == Code::Fenced);
        match launch.reason {
            Reason::Forgery => {}
            Reason::Standby { .. } if may_have_claimed => {}
            Reason::Standby { .. } => self.give_up("a standby was refused", error, cx),
            Reason::Clone if may_have_claimed && self.owner_is_restrained() => {
                self.queue(launch, cx)
            }
            Reason::Clone if may_have_claimed => {}
            Reason::Clone if self.owner_is_restrained() && self.launches == 0 => {
                self.rivals -= 1;
                cx.violation(self.number, format_args!("no copy of its true disk booted: {error}"));
            }
            Reason::Clone => self.rivals -= 1,
            _ if may_have_claimed => {
                cx.last_stall = Some(error.clone());
                self.queue(launch, cx);
            }
            Reason::First | Reason::Last => self.trouble = Some(error.to_string()),
            // The cell's rules demand new manifests, which this run does not sign.
            Reason::Recovered { .. } if error.code() == Code::WrongMesh => {
                self.trouble = Some(error.to_string())
            }
            Reason::Return { .. } | Reason::Recovered { .. } => {
                self.give_up("its true disk was refused", error, cx)
            }
        }
    }

    pub fn owner_is_restrained(&self) -> bool {
        self.owner_index().is_some_and(|owner| self.instances[owner].restraint.is_some())
    }

    /// A clone may claim the volume and then give up before it hears so. One that is still booting
    /// may yet write, and the last owner's disk is then no longer the true one.
    pub fn relaunch_if_ownerless(&mut self, cx: &mut Context) {
        if self.launches > 0 && self.rivals > 0 {
            return;
        }
        let was_outbid = self.launches == 0 && self.rivals > 0 && self.trouble.is_none();
        let reason =
            self.deferred_boot.take().or(was_outbid.then_some(Reason::Return { outage_end: None }));
        if let Some(reason) = reason.filter(|_| self.owner.is_none()) {
            self.launch(reason, self.disk.clone(), cx);
        }
    }

    /// A failing disk is the machine's fault. Anything else is a broken promise.
    pub fn give_up(&mut self, what: &str, error: &Error, cx: &mut Context) {
        let trouble = format!("{what}: {error}");
        if error.code() == Code::Io {
            cx.fail(io::Error::other(format!("program {}: {trouble}", self.number)));
        } else {
            cx.violation(self.number, &trouble);
        }
        self.trouble = Some(trouble);
    }
}

/// What the program can read at its boot. The checks need that even if a clone fences this instance
/// before the mesh confirms the read, so they look without waiting, as no real program may.
fn content_of(volume: &Volume) -> Result<Content, Error> {
    let mut content = None;
    let read = volume.read(|view| {
        // A scan would borrow the whole volume.
        let mut cursor = view.cursor(KeyRange::prefix(""));
        let tagged = |(key, value): (&[u8], &[u8])| (key_of(key), Tag::of(value));
        let pairs = std::iter::from_fn(|| cursor.next().map(|it| it.map(tagged)).transpose());
        content = Some(pairs.collect::<Result<_, _>>());
    });
    // Only the mesh can tell whether a successor has removed a segment.
    content.ok_or(Error::Fenced)?.map_err(|error| read.wait().err().unwrap_or(error))
}
