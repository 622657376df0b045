//! A boot after a recovery notices any write that the recovery lost, if two zones still have the proof of its ack.
//!
//! Stores `z` and `z + 3` are the home and the spare of zone `z`. Each has nothing, the head that the recovery
//! went back to, or that proof. A boot hears from any of them, and the search tries every case.

use Rule::*;

#[derive(Clone, Copy, PartialEq)]
enum Holding {
    Nothing,
    OldHead,
    Proof,
}

/// What a boot needs, beside receipts from two zones.
#[derive(Debug, Clone, Copy)]
enum Rule {
    /// Every store of two zones has answered, and none of those has the proof.
    TwoWholeZones,
    NothingMore,
    /// The receipts are the homes'.
    TwoHomes,
    /// No store in the receipts' zones has answered with the proof.
    NoDissentHeard,
    /// Most of the group has answered with no proof.
    FourStores,
    EveryStore,
}

#[derive(Clone, Copy)]
struct Case {
    holdings: [Holding; 6],
    is_heard: [bool; 6],
}

fn in_two_zones(is_so: impl Fn(usize) -> bool) -> bool {
    (0..3).filter(|&zone| is_so(zone)).count() >= 2
}

impl Case {
    fn all() -> impl Iterator<Item = Self> {
        let kinds = [Holding::Nothing, Holding::OldHead, Holding::Proof];
        (0..6usize.pow(6)).map(move |number| {
            let digit = |store: usize| number / 6usize.pow(store as u32) % 6;
            Self {
                holdings: std::array::from_fn(|it| kinds[digit(it) / 2]),
                is_heard: std::array::from_fn(|it| digit(it) % 2 == 1),
            }
        })
    }

    fn says(&self, store: usize, holding: Holding) -> bool {
        self.is_heard[store] && self.holdings[store] == holding
    }

    fn boots(&self, rule: Rule) -> bool {
        let vouches =
            |zone| self.says(zone, Holding::OldHead) || self.says(zone + 3, Holding::OldHead);
        let is_content = |store| self.is_heard[store] && !self.says(store, Holding::Proof);
        let dissents =
            |zone| self.says(zone, Holding::Proof) || self.says(zone + 3, Holding::Proof);
        in_two_zones(vouches)
            && match rule {
                TwoWholeZones => in_two_zones(|zone| is_content(zone) && is_content(zone + 3)),
                NothingMore => true,
                TwoHomes => in_two_zones(|zone| self.says(zone, Holding::OldHead)),
                NoDissentHeard => in_two_zones(|zone| vouches(zone) && !dissents(zone)),
                FourStores => (0..6).filter(|&it| is_content(it)).count() >= 4,
                EveryStore => (0..6).all(is_content),
            }
    }

    fn has_lost_writes(&self) -> bool {
        in_two_zones(|zone| [zone, zone + 3].iter().any(|&it| self.holdings[it] == Holding::Proof))
    }

    /// One zone is dark or forges a proof. The other two answer, and their homes have the head.
    fn must_boot(&self) -> bool {
        let is_sound =
            |store| self.says(store, Holding::OldHead) || self.says(store, Holding::Nothing);
        in_two_zones(|zone| self.says(zone, Holding::OldHead) && is_sound(zone + 3))
    }
}

/// In how many cases the rule hides lost writes, and in how many it lets one zone stop a boot.
fn faults(rule: Rule) -> (usize, usize) {
    let hidden = Case::all().filter(|it| it.has_lost_writes() && it.boots(rule)).count();
    let stopped = Case::all().filter(|it| it.must_boot() && !it.boots(rule)).count();
    println!("{rule:?}: {hidden} hidden, {stopped} stopped");
    (hidden, stopped)
}

#[test]
fn two_whole_zones_notice_every_loss_and_no_one_zone_stops_a_boot() {
    assert_eq!(faults(TwoWholeZones), (0, 0));
}

#[test]
fn no_other_rule_does_both() {
    for rule in [NothingMore, TwoHomes, NoDissentHeard, FourStores] {
        assert!(faults(rule).0 > 0);
    }
    assert!(faults(EveryStore).1 > 0);
}

/// The stores that say `Proof` in zone `hostile` have made it up, so it does not open with the volume's key.
#[test]
fn a_proof_that_is_opened_with_the_key_counts_from_one_zone_and_gives_a_hostile_one_no_veto() {
    let proves = |case: &Case, store| case.says(store, Holding::Proof);
    for hostile in 0..3 {
        let opens = |case: &Case| (0..6).any(|it| it % 3 != hostile && proves(case, it));
        let is_heard = |case: &Case| (0..6).any(|it| proves(case, it));
        let stops = |rule: &dyn Fn(&Case) -> bool| {
            let is_honest = |case: &Case| case.must_boot() && !opens(case);
            Case::all().filter(is_honest).any(|it| !it.boots(TwoWholeZones) || rule(&it))
        };
        assert!(!stops(&opens) && stops(&is_heard));
        assert!(Case::all().any(|it| opens(&it) && it.boots(TwoWholeZones)), "two zones hide some");
    }
}

/// A later group has a seventh store in zone `drained`, which the boot's manifest lacks. Any two stores of that
/// group in different zones have taken a lost write.
#[test]
fn two_whole_zones_notice_a_later_groups_loss_only_if_neither_has_changed() {
    for drained in 0..3 {
        let zone_of = |store| if store == 6 { drained } else { store % 3 };
        let pairs = (0..7).flat_map(|one| (0..one).map(move |other| [one, other]));
        let pairs = Vec::from_iter(pairs.filter(|it| zone_of(it[0]) != zone_of(it[1])));
        for unheard in 0..3 {
            let is_heard = |store: &usize| *store < 6 && zone_of(*store) != unheard;
            assert_eq!(pairs.iter().all(|pair| pair.iter().any(is_heard)), unheard == drained);
        }
    }
}
