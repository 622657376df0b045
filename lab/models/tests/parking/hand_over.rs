//! One keeper, and a few launches on its machine. Each link has its own socket, which closes if it
//! fills, and the keeper reads them in any order and as late as it likes.
//!
//! Member 0 is parked at the start. A launch may resume a member, or join and take the seat's vote.

use crate::{Bug, is};
use tallyguard_models::{Model, NOBODY, Step, step};

pub const LOST_BATON: &str = "the voter's baton is lost, though its keeper lives";
pub const USED_TWICE: &str = "a member has resumed from an old baton, or after its end";

const LAUNCHES: usize = 3;
/// One batch, and a stop's two messages.
const SOCKET_ROOM: usize = 4;

#[derive(Clone, Copy, PartialEq, Hash)]
pub enum Host {
    /// It starts a launch only once the last has stopped.
    Honest,
    /// It runs two at once, kills them, cuts links and asks for end files.
    Hostile,
}

#[derive(Clone, Copy, PartialEq, Hash)]
struct Baton {
    member: usize,
    hop: u8,
    /// How many launches have resumed the member.
    log: u8,
}

#[derive(Clone, Copy, Hash)]
enum ToKeeper {
    Take(Baton),
    GiveBack(Baton),
    Park(Baton),
    ForgetAllBut(usize),
    List,
}

#[derive(Clone, Default, Hash)]
struct Launch {
    has_stopped: bool,
    speaks_for: Option<Baton>,
    has_resumed: bool,
    asked_for: Option<Baton>,
    awaits_list: bool,
    to_keeper: Vec<ToKeeper>,
    /// None is a list.
    from_keeper: Vec<Option<Baton>>,
    is_cut_off: bool,
    /// The keeper's memory of this link.
    earlier: Vec<Baton>,
    given: Option<Baton>,
}

#[derive(Clone, Hash)]
pub struct HandOver {
    host: Host,
    launches: Vec<Launch>,
    kept: Vec<Baton>,
    hops: [u8; LAUNCHES + 1],
    logs: [u8; LAUNCHES + 1],
    has_ended: [bool; LAUNCHES + 1],
    voter: usize,
    is_forked: bool,
}

impl Launch {
    fn send(&mut self, message: ToKeeper) {
        self.is_cut_off |= self.to_keeper.len() == SOCKET_ROOM;
        if !self.is_cut_off {
            self.to_keeper.push(message);
        }
    }

    fn send_batch(&mut self, message: ToKeeper) {
        [message, ToKeeper::List].into_iter().for_each(|it| self.send(it));
        self.awaits_list = !is(Bug::AsksASilentKeeperAgain);
    }

    fn stop(&mut self) {
        let is_unused = !self.has_resumed || is(Bug::UsedBatonIsGivenBack);
        if let Some(baton) = self.asked_for.filter(|_| is_unused && !is(Bug::UnusedBatonIsDropped))
        {
            self.send(ToKeeper::GiveBack(baton));
        }
        self.die();
    }

    fn die(&mut self) {
        let Self { to_keeper, earlier, given, .. } = std::mem::take(self);
        *self = Self {
            has_stopped: true,
            is_cut_off: true,
            to_keeper,
            earlier,
            given,
            ..Self::default()
        };
    }
}

impl HandOver {
    pub fn new(host: Host) -> Self {
        let (launches, kept, hops, logs, has_ended) = Default::default();
        let mut world =
            Self { host, launches, kept, hops, logs, has_ended, voter: 0, is_forked: false };
        world.keep(Baton { member: 0, hop: 1, log: 0 });
        world
    }

    fn keep(&mut self, baton: Baton) {
        if baton.hop > self.hops[baton.member] {
            self.hops[baton.member] = baton.hop;
            self.kept.push(baton);
        }
    }

    fn keeper_reads(&mut self, at: usize) {
        let link = &mut self.launches[at];
        match link.to_keeper.remove(0) {
            ToKeeper::Take(baton) if self.kept.contains(&baton) => {
                link.given = Some(baton);
                if !(link.is_cut_off && is(Bug::KeeperTrustsAFailedSend)) {
                    self.kept.retain(|&it| it != baton);
                }
                // A hostile host delivers what seemed to fail.
                if !link.has_stopped && (!link.is_cut_off || self.host == Host::Hostile) {
                    link.from_keeper.push(Some(baton));
                }
            }
            ToKeeper::Take(_) => {}
            ToKeeper::GiveBack(baton) => {
                if link.given.take_if(|it| *it == baton).is_some() || is(Bug::AnyLinkGivesBack) {
                    self.keep(Baton { hop: baton.hop + 1, ..baton });
                }
            }
            ToKeeper::Park(baton) => self.keep(baton),
            ToKeeper::ForgetAllBut(member) => self.kept.retain(|it| {
                it.member == member
                    || !link.earlier.contains(it) && !is(Bug::ForgetErasesLaterBatons)
            }),
            ToKeeper::List if link.is_cut_off || !link.awaits_list => {}
            ToKeeper::List => link.from_keeper.push(None),
        }
    }

    fn launch_reads(&mut self, at: usize) {
        let launch = &mut self.launches[at];
        match launch.from_keeper.remove(0) {
            None => launch.awaits_list = false,
            Some(_) if launch.speaks_for.is_some() => {}
            Some(baton @ Baton { member, log, .. }) => {
                self.is_forked |= log != self.logs[member] || self.has_ended[member];
                self.logs[member] += 1;
                (launch.speaks_for, launch.has_resumed) =
                    (Some(Baton { log: log + 1, ..baton }), true);
            }
        }
    }

    fn steps_of_launch(&self, at: usize, out: &mut Vec<(Step, Self)>) {
        let launch = &self.launches[at];
        let mut add =
            |what, change: &dyn Fn(&mut Self)| step(out, self, (at as u8, what, NOBODY), change);
        if !launch.from_keeper.is_empty() {
            add("reads", &|it| it.launch_reads(at));
        }
        match launch.speaks_for {
            _ if launch.awaits_list => {}
            None => self.kept.iter().for_each(|&baton| {
                add("asks for a baton", &|it| {
                    it.launches[at].asked_for = Some(baton);
                    it.launches[at].send_batch(ToKeeper::Take(baton));
                })
            }),
            Some(Baton { member, .. }) => {
                if member == self.voter {
                    add("forgets", &|it| {
                        it.launches[at].send_batch(ToKeeper::ForgetAllBut(member))
                    });
                }
                if let Some(baton) = launch.asked_for.filter(|_| !launch.has_resumed) {
                    add("gives back", &|it| it.launches[at].send_batch(ToKeeper::GiveBack(baton)));
                }
            }
        }
        let own = Baton { member: at + 1, hop: 0, log: 0 };
        match launch.speaks_for {
            None => add("joins", &|it| it.launches[at].speaks_for = Some(own)),
            Some(it) if it == own => add("gets the vote", &|it| it.voter = own.member),
            Some(_) => {}
        }
        add("stops", &|it| {
            if let Some(baton) = launch.speaks_for {
                it.launches[at].send(ToKeeper::Park(Baton { hop: baton.hop + 1, ..baton }));
            }
            it.launches[at].stop();
        });
        if self.host == Host::Hostile {
            add("ends", &|it| {
                launch.speaks_for.inspect(|baton| it.has_ended[baton.member] = true);
                it.launches[at].stop();
            });
            add("is killed", &|it| it.launches[at].die());
            add("is cut off", &|it| it.launches[at].is_cut_off = true);
        }
    }

    fn is_at_rest(&self) -> bool {
        self.launches.iter().all(|it| it.has_stopped && it.to_keeper.is_empty())
    }
}

impl Model for HandOver {
    fn steps(&self, out: &mut Vec<(Step, Self)>) {
        let may_start = match self.host {
            Host::Honest => {
                self.launches.len() < LAUNCHES && self.launches.iter().all(|it| it.has_stopped)
            }
            Host::Hostile => self.launches.len() < 2,
        };
        if may_start {
            let launch = Launch { earlier: self.kept.clone(), ..Launch::default() };
            step(out, self, (NOBODY, "a launch links", NOBODY), |it| it.launches.push(launch));
        }
        if self.host == Host::Hostile {
            step(out, self, (NOBODY, "the keeper ends its members", NOBODY), |it| {
                it.kept.drain(..).for_each(|baton| it.has_ended[baton.member] = true)
            });
        }
        for (at, launch) in self.launches.iter().enumerate() {
            if !launch.to_keeper.is_empty() {
                step(out, self, (NOBODY, "the keeper hears", at as u8), |it| it.keeper_reads(at));
            }
            if !launch.has_stopped {
                self.steps_of_launch(at, out);
            }
        }
    }

    fn violation(&self) -> Option<&'static str> {
        let is_lost = self.is_at_rest() && self.kept.iter().all(|it| it.member != self.voter);
        let lost = (is_lost && self.host == Host::Honest).then_some(LOST_BATON);
        self.is_forked.then_some(USED_TWICE).or(lost)
    }

    fn is_goal(&self) -> bool {
        self.logs[0] > 1
    }
}
