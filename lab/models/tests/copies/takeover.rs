//! While the network stays as it is, no standby takes over from an owner that can write (P205), and one that can write
//! takes over from any other (P204). So a volume changes hands at most once.
//!
//! A group has three to six hosts, and host `h` is in zone `h % 3`. Hosts 0 to 2 are the homes. This tries every set
//! of cut links, dead hosts and stand-ins, with the owner on each host and a standby on every other. Every live host
//! reaches the mesh, and the volume is idle, which is the worst case. The simulator has the faults that come and go.

use Bug::*;

#[derive(Debug, Clone, Copy, PartialEq)]
enum Bug {
    OneStoresWordIsEnough,
    SilenceIsProof,
    OwnerNeverDefends,
    OwnerCountsOnlyLostHomes,
    /// It takes a spare that it cannot reach for empty, though that may have stood in since.
    OwnerIgnoresUnknownStandIns,
    ClaimWithoutTwoReceipts,
    BeatWithoutTwoHolders,
    /// The standbys are of release 0.7, which counts most of the group, or all of it outside one zone.
    OldStandbys,
    OldStandbysAndNoBeatsForSpares,
}

struct World {
    /// Its hosts, as bits.
    group: u8,
    /// The live stores that each host reaches, as bits. A dead host reaches none.
    reach: [u8; 6],
    /// The homes, and the stores that stand in for them.
    holders: u8,
    bug: Option<Bug>,
}

/// In how many cases each promise is broken.
#[derive(Debug, Default, PartialEq)]
struct Broken {
    deposed: u64,
    stuck: u64,
}

fn zones(stores: u8) -> u32 {
    ((stores | stores >> 3) & 7).count_ones()
}

impl World {
    fn has(&self, bug: Bug) -> bool {
        self.bug == Some(bug)
    }

    fn can_write(&self, host: usize) -> bool {
        zones(self.reach[host] & self.holders) >= 2
    }

    /// The stores that hear an owner on this host. A spare that a standby watches asks for beats.
    fn hearing(&self, owner: usize) -> u8 {
        match self.can_write(owner) || self.has(BeatWithoutTwoHolders) {
            true if self.has(OldStandbysAndNoBeatsForSpares) => self.reach[owner] & self.holders,
            true => self.reach[owner],
            false => 0,
        }
    }

    /// Whether it sends a pulse each second, so that the head moves during any trial.
    fn defends(&self, owner: usize) -> bool {
        let counted = if self.has(OwnerCountsOnlyLostHomes) { 7 } else { self.group };
        let known = if self.has(OwnerIgnoresUnknownStandIns) { 7 } else { self.group };
        self.can_write(owner)
            && known & !self.reach[owner] != 0
            && zones(counted & !self.reach[owner]) >= 2
            && !self.has(OwnerNeverDefends)
    }

    fn takes_over(&self, standby: usize, owner: usize) -> bool {
        let (seen, missing) = (self.reach[standby], self.reach[standby] & !self.hearing(owner));
        if self.has(OldStandbys) || self.has(OldStandbysAndNoBeatsForSpares) {
            let is_most = 2 * missing.count_ones() > self.group.count_ones();
            return self.can_write(standby) && (is_most || zones(self.group & !missing) < 2);
        }
        let has_grounds = match self.bug {
            Some(OneStoresWordIsEnough) => self.can_write(standby) && missing & self.holders != 0,
            Some(ClaimWithoutTwoReceipts) => zones(missing) >= 2,
            _ => zones(missing & self.holders) >= 2,
        };
        let may_serve = self.group & !missing & !(seen & !self.holders);
        let has_no_doubt = zones(may_serve) < 2 || self.has(SilenceIsProof);
        has_grounds && (has_no_doubt || !self.defends(owner))
    }

    fn judge(&self, owner: usize, broken: &mut Broken) {
        let standbys = || (0..6).filter(|&host| host != owner);
        let mut successors = standbys().filter(|&it| self.takes_over(it, owner)).peekable();
        if self.can_write(owner) {
            broken.deposed += u64::from(successors.peek().is_some());
        } else if standbys().any(|it| self.can_write(it)) {
            let is_served = successors.peek().is_some() && successors.all(|it| self.can_write(it));
            broken.stuck += u64::from(!is_served);
        }
    }
}

fn count(hosts: u8, bug: Option<Bug>) -> Broken {
    let pairs = Vec::from_iter((0..6).flat_map(|a| (0..a).map(move |b| (a, b))));
    let (group, mut cases, mut broken) = ((1 << hosts) - 1, 0, Broken::default());
    for alive in 0..=group {
        // A dead host's links do not matter.
        let live = Vec::from_iter(pairs.iter().filter(|(a, b)| alive >> a & alive >> b & 1 == 1));
        for links in 0..1u32 << live.len() {
            let mut reach: [u8; 6] = std::array::from_fn(|host| alive & 1 << host);
            for (_, &&(a, b)) in live.iter().enumerate().filter(|(link, _)| links >> link & 1 == 1)
            {
                reach[a] |= 1 << b;
                reach[b] |= 1 << a;
            }
            for stand_ins in 0..1 << (hosts - 3) {
                let world = World { group, reach, holders: 7 | stand_ins << 3, bug };
                (0..hosts.into()).for_each(|owner| world.judge(owner, &mut broken));
                cases += u64::from(hosts);
            }
        }
    }
    println!("{hosts} hosts, {bug:?}: {cases} cases, {broken:?}");
    broken
}

#[test]
fn no_well_owner_is_deposed_and_no_volume_is_stuck() {
    (3..=6).for_each(|hosts| assert_eq!(count(hosts, None), Broken::default(), "{hosts} hosts"));
}

#[test]
fn each_rule_is_needed() {
    for bug in [
        OneStoresWordIsEnough,
        SilenceIsProof,
        OwnerNeverDefends,
        OwnerCountsOnlyLostHomes,
        OwnerIgnoresUnknownStandIns,
    ] {
        assert!(count(6, Some(bug)).deposed > 0, "{bug:?} must depose a well owner");
    }
    for bug in [ClaimWithoutTwoReceipts, BeatWithoutTwoHolders] {
        assert!(count(6, Some(bug)).stuck > 0, "{bug:?} must leave nobody writing");
    }
}

#[test]
fn old_standbys_break_both_promises_and_would_do_worse_if_spares_had_no_beats() {
    let old = count(6, Some(OldStandbys));
    assert!(old.deposed > 0 && old.stuck > 0);
    assert!(count(6, Some(OldStandbysAndNoBeatsForSpares)).deposed > old.deposed);
}
