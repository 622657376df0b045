//! While the network stays as it is, a volume changes hands at most once, and does if it must.
//!
//! A group has three to six hosts, and host `h` is in zone `h % 3`. Hosts 0 to 2 are the homes, and each has
//! a standby. This tries every set of cut links, dead hosts and stand-ins, every first owner, and every
//! order of takeovers. Every live host reaches the mesh, and the volume is idle, which is the worst case.

use Bug::*;

#[derive(Debug, Clone, Copy, PartialEq)]
enum Bug {
    OneStoresWordIsEnough,
    TwoZonesWordIsEnough,
    ClaimWithoutTwoReceipts,
    BeatWithoutTwoHolders,
    OnlyAMajorityIsEnough,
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

fn zones(stores: u8) -> u32 {
    ((stores | stores >> 3) & 7).count_ones()
}

impl World {
    fn is_a_majority(&self, stores: u8) -> bool {
        2 * stores.count_ones() > self.group.count_ones()
    }

    /// Whether they are most of the group, or all of it outside one zone.
    fn is_enough(&self, stores: u8) -> bool {
        self.is_a_majority(stores) || zones(self.group & !stores) < 2
    }

    fn can_write(&self, host: usize) -> bool {
        zones(self.reach[host] & self.holders) >= 2
    }

    fn may_take(&self, standby: usize, owner: usize) -> bool {
        let beats = self.can_write(owner) || self.bug == Some(BeatWithoutTwoHolders);
        let say_vacant = self.reach[standby] & !if beats { self.reach[owner] } else { 0 };
        let is_vacant = match self.bug {
            Some(OneStoresWordIsEnough) => say_vacant != 0,
            Some(TwoZonesWordIsEnough) => zones(say_vacant & self.holders) >= 2,
            Some(OnlyAMajorityIsEnough) => self.is_a_majority(say_vacant),
            _ => self.is_enough(say_vacant),
        };
        standby != owner
            && is_vacant
            && (self.can_write(standby) || self.bug == Some(ClaimWithoutTwoReceipts))
    }

    fn successors(&self, owner: usize) -> impl Iterator<Item = usize> {
        (0..3).filter(move |&it| self.may_take(it, owner))
    }

    fn flaps(&self, owner: usize) -> bool {
        self.successors(owner).any(|next| self.successors(next).next().is_some())
    }

    /// The owner cannot write and stays, although a standby reaches enough stores and could write.
    fn is_stuck(&self, owner: usize) -> bool {
        let is_fit = |host: usize| self.can_write(host) && self.is_enough(self.reach[host]);
        !self.can_write(owner) && (0..3).any(is_fit) && self.successors(owner).next().is_none()
    }
}

/// How many cases flap, and how many are stuck.
fn count(hosts: u8, bug: Option<Bug>) -> (u64, u64) {
    let pairs = Vec::from_iter((0..6).flat_map(|a| (0..a).map(move |b| (a, b))));
    let (mut cases, mut flapping, mut stuck) = (0, 0, 0);
    let group = (1 << hosts) - 1;
    for alive in 0..=group {
        let live = Vec::from_iter(pairs.iter().filter(|(a, b)| alive >> a & alive >> b & 1 == 1));
        // A dead host's links do not matter, so one try stands for each way to cut them.
        let alike = 1u64 << (pairs.len() - live.len());
        for links in 0..1u32 << live.len() {
            let mut reach: [u8; 6] = std::array::from_fn(|host| alive & 1 << host);
            for (_, &&(a, b)) in live.iter().enumerate().filter(|(link, _)| links >> link & 1 == 1)
            {
                reach[a] |= 1 << b;
                reach[b] |= 1 << a;
            }
            for (stand_ins, owner) in (0..8).flat_map(|it| (0..3).map(move |owner| (it, owner))) {
                let world = World { group, reach, holders: (7 | stand_ins << 3) & group, bug };
                cases += alike;
                flapping += alike * u64::from(world.flaps(owner));
                stuck += alike * u64::from(world.is_stuck(owner));
            }
        }
    }
    println!("{hosts} hosts, {bug:?}: {cases} cases, {flapping} flap, {stuck} are stuck");
    assert_eq!(cases, (1 << 15) * (1 << hosts) * 8 * 3);
    (flapping, stuck)
}

#[test]
fn no_volume_flaps_or_is_stuck() {
    (3..=6).for_each(|hosts| assert_eq!(count(hosts, None), (0, 0)));
}

#[test]
fn each_rule_is_needed() {
    for bug in [OneStoresWordIsEnough, TwoZonesWordIsEnough, ClaimWithoutTwoReceipts] {
        assert!(matches!(count(6, Some(bug)), (1.., 0)), "{bug:?} must flap");
    }
    assert!(matches!(count(6, Some(BeatWithoutTwoHolders)), (0, 1..)));
    assert!(matches!(count(4, Some(OnlyAMajorityIsEnough)), (0, 1..)));
}
