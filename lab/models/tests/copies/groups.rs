//! The operator replaces a volume's three hosts, one zone at a time, and no host that has been let go can lose a write.
//!
//! Group `g` has the new host in each zone below `g`, and the old one in the others. Any manifest that was ever
//! signed may be launched at any time. A host that has been let go gives any receipt and keeps nothing, and so
//! do the hosts of one hostile zone. Each group may have been signed with an older key, and with a newer one.

use Bug::*;
use tallyguard_models::{Model, NOBODY, Outcome, STUCK, Step, breaks, search, step};

const LOST: &str = "no host has an acked write";

#[derive(Debug, Clone, Copy, PartialEq, Hash)]
enum Bug {
    /// The tools take a volume to have left a group once it has been signed for the next.
    SignedCountsAsMoved,
    /// They take it to have left if it has never been written.
    EmptyCountsAsMoved,
    OlderGroupMayClaim,
    NewerKeyOutranksTheGroup,
    /// A launch records its own key, though the head names a newer one for the same group.
    OlderKeyLowersTheGroup,
    /// A launch writes the first record only for its program.
    EmptyVolumeNamesNoGroup,
}

#[derive(Clone, Copy, PartialEq, Hash, Default)]
struct Drain {
    bug: Option<Bug>,
    program_writes: bool,
    planned: u8,
    signed: u8,
    /// The old hosts of this many zones have been let go.
    let_go: u8,
    /// The group that the head names. None while the volume is empty.
    head: Option<u8>,
    heads_key: u8,
    /// The group of the owner's manifest, and the key that it records.
    owner: Option<(u8, u8)>,
    /// The manifests with the newer key say that the older one is retired. They were signed once the head named the newer.
    has_a_floor: bool,
    /// The hosts that have the head, as bits. Those of zone `z` are `z`, which is old, and `z + 3`.
    holders: u8,
    hostile: Option<u8>,
}

fn host(group: u8, zone: u8) -> u8 {
    if zone < group { zone + 3 } else { zone }
}

impl Drain {
    fn has(&self, bug: Bug) -> bool {
        self.bug == Some(bug)
    }

    fn keeps_nothing(&self, host: u8) -> bool {
        host < self.let_go || self.hostile == Some(host % 3)
    }

    fn vouches(&self, host: u8) -> bool {
        self.head.is_none() || self.holders >> host & 1 == 1 || self.keeps_nothing(host)
    }

    /// What `stores outdated` says.
    fn has_moved(&self) -> bool {
        self.signed == self.planned
            && (self.planned == 0
                || self.head == Some(self.planned)
                || self.has(SignedCountsAsMoved)
                || self.has(EmptyCountsAsMoved) && self.head.is_none())
    }

    /// What `volume copies` says. It has nothing to count in an empty volume.
    fn has_three_copies(&self) -> bool {
        (0..3).all(|zone| self.vouches(host(self.planned, zone)))
    }

    fn operator_acts(&self, out: &mut Vec<(Step, Self)>) {
        if self.planned < 3 && self.has_moved() && self.let_go == self.planned {
            step(out, self, (NOBODY, "the operator plans group", self.planned + 1), |it| {
                it.planned += 1
            });
        }
        step(out, self, (NOBODY, "the operator signs for group", self.planned), |it| {
            it.signed = it.planned
        });
        if self.heads_key == 1 {
            step(out, self, (NOBODY, "the operator retires key", 0), |it| it.has_a_floor = true);
        }
        if self.has_moved() && self.has_three_copies() {
            step(out, self, (NOBODY, "the operator lets go of hosts", self.planned), |it| {
                it.let_go = it.planned
            });
        }
    }

    fn launches_act(&self, out: &mut Vec<(Step, Self)>) {
        for (group, key) in (0..=self.signed).flat_map(|group| [(group, 0), (group, 1)]) {
            let is_the_heads = self.head == Some(group);
            let may_replace = is_the_heads
                || Some(group) > self.head && key >= self.heads_key
                || key > self.heads_key && (self.has_a_floor || self.has(NewerKeyOutranksTheGroup))
                || self.has(OlderGroupMayClaim);
            let keeps_the_key = is_the_heads && !self.has(OlderKeyLowersTheGroup);
            if may_replace && (0..3).filter(|&zone| self.vouches(host(group, zone))).count() >= 2 {
                step(out, self, (NOBODY, "a launch claims with group", group), |it| {
                    it.owner =
                        Some((group, key.max(if keeps_the_key { self.heads_key } else { 0 })))
                });
            }
        }
        let Some((group, key)) = self.owner else { return };
        let owes_its_group =
            self.head != Some(group) && !(self.head.is_none() && self.has(EmptyVolumeNamesNoGroup));
        for left_out in (0..3).filter(|_| self.program_writes || owes_its_group) {
            let givers = || (0..3).filter(|&zone| zone != left_out).map(|zone| host(group, zone));
            if givers().all(|it| self.vouches(it)) {
                step(out, self, (NOBODY, "a write is acked without zone", left_out), |it| {
                    (it.head, it.holders) = (Some(group), givers().map(|it| 1 << it).sum());
                    it.heads_key = key;
                });
            }
        }
    }
}

impl Model for Drain {
    fn steps(&self, out: &mut Vec<(Step, Self)>) {
        self.operator_acts(out);
        self.launches_act(out);
        for host in (0..6).filter(|_| self.holders != 0) {
            step(out, self, (host, "mends", NOBODY), |it| it.holders |= 1 << host);
        }
        for zone in (0..3).filter(|_| self.hostile.is_none()) {
            step(out, self, (zone, "turns hostile", NOBODY), |it| it.hostile = Some(zone));
        }
        for (_, next) in out {
            let kept = (0..6).filter(|&it| !next.keeps_nothing(it)).map(|it| 1 << it);
            next.holders &= kept.sum::<u8>();
        }
    }

    fn violation(&self) -> Option<&'static str> {
        (self.head.is_some() && self.holders == 0).then_some(LOST)
    }

    fn is_goal(&self) -> bool {
        self.let_go == 3
    }
}

fn run(program_writes: bool, bug: Option<Bug>) -> Outcome {
    search(Drain { bug, program_writes, ..Drain::default() }, false)
}

#[test]
fn a_drain_ends_and_loses_nothing_whether_or_not_the_program_writes() {
    [true, false].into_iter().for_each(|program_writes| run(program_writes, None).expect(None));
}

#[test]
fn each_rule_is_needed() {
    for bug in [
        SignedCountsAsMoved,
        EmptyCountsAsMoved,
        OlderGroupMayClaim,
        NewerKeyOutranksTheGroup,
        OlderKeyLowersTheGroup,
    ] {
        breaks(run(true, Some(bug)), LOST, "the operator lets go of hosts");
    }
    run(false, Some(EmptyVolumeNamesNoGroup)).expect(Some(STUCK));
}
