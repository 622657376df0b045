//! Every course of a recovery in which a seat's true disk turns up after the plan was drafted.
//!
//! Its recovery node stops, and is then silent or offers the true log. The plan has been sent to the
//! nodes, or has not.

use super::Shown::{self, *};
use super::{Ruin, after_sending, sitting};
use std::collections::BTreeSet;
use tallyguard_protocol::founding::LaterIdentity;
use tallyguard_protocol::ids::MemberId;
use tallyguard_recovery_rules::{LateLog, PlanOptions};

/// A part of the rule that is taken away, to show that the model needs it.
#[derive(Debug, Clone, Copy, PartialEq)]
enum Omission {
    /// The node goes on with the offer that it had.
    Restart,
    WaitingForItsOffer,
}

const DROPS_THE_DISK: &str = "a plan without the write goes on beside a disk that has it";
const WAITS_IN_VAIN: &str =
    "a sound plan waits for a seat whose log it has, or any for a named one";

/// The promises that some course breaks.
fn broken(omitted: Option<Omission>) -> BTreeSet<&'static str> {
    let (ruin, mut broken, mut stopped) = (Ruin::new(), BTreeSet::new(), 0);
    let ways = [TrueLog, OldCopy, CutLog, NoLog, Named];
    let all_shown = (0..125).map(|case| [1, 5, 25].map(|step| ways[case / step % 5]));
    for (shown, acked_by) in all_shown.flat_map(|it| [(it, [false, true, true]), (it, [true; 3])]) {
        let first = sitting(&ruin, acked_by, shown);
        let Some(plan) = &first.plan else { continue };
        let mut unheard = plan.unheard_seats(&[], |_| false).into_iter();
        let strict = PlanOptions { accept_damage: false, ..first.options.clone() };
        let is_sound = ruin.directory.plan(&ruin.old, &strict, &first.offers).plan.is_ok();
        let is_needless = |seat| match shown[usize::from(seat)] {
            TrueLog => is_sound,
            other => other == Named,
        };
        broken.extend(unheard.any(is_needless).then_some(WAITS_IN_VAIN));

        let is_late = |&at: &usize| acked_by[at] && shown[at] != Named && !first.has_the_write;
        for late in (0..3).filter(is_late) {
            let machine = ruin.old.body.rules.seats[late].machine;
            let mut launches = plan.offers.iter().map(|it| it.token.unverified());
            let launch = launches.find(|it| it.machine == machine).unwrap().key.member_id();
            let restarts = omitted != Some(Omission::Restart);
            let runs = |member: MemberId| member != launch || !restarts;
            // Copies that all look intact are an exception to the promises, until one is exposed.
            let phases: &[Shown] = match (restarts, shown[late]) {
                (false, unchanged) => &[unchanged],
                (true, OldCopy) if is_sound => &[TrueLog],
                (true, _) => &[TrueLog, Silence],
            };
            for (&phase, is_sent) in phases.iter().flat_map(|it| [(it, false), (it, true)]) {
                // A node that has been given the charter makes no more offers.
                let mut now = if is_sent { [Silence; 3] } else { shown };
                now[late] = phase;
                let offers = sitting(&ruin, acked_by, now).offers;
                let directory =
                    if is_sent { after_sending(&ruin, plan) } else { ruin.directory.clone() };
                let weighed = directory.late_logs(plan, &offers, &first.options.without);
                let waits = !plan.unheard_seats(&offers, runs).is_empty()
                    && omitted != Some(Omission::WaitingForItsOffer);
                match waits || weighed.values().any(|&it| it == LateLog::MayKeepMore) {
                    true => stopped += 1,
                    false => _ = broken.insert(DROPS_THE_DISK),
                }
            }
        }
    }
    assert!(stopped > 0 || omitted.is_some());
    broken
}

#[test]
fn no_plan_goes_on_beside_a_late_disk_that_has_a_write_which_it_lacks() {
    assert_eq!(broken(None), BTreeSet::new());
}

#[test]
fn that_takes_both_the_restart_and_the_wait() {
    for omitted in [Omission::Restart, Omission::WaitingForItsOffer] {
        assert!(broken(Some(omitted)).contains(DROPS_THE_DISK), "{omitted:?}");
    }
}

/// The first successor has the write. The second plan saw only old copies, and none of its files.
#[test]
fn a_successors_files_stop_a_plan_just_if_they_are_new_and_may_hold_more() {
    let (ruin, acked_by) = (Ruin::new(), [false, true, true]);
    let first = sitting(&ruin, acked_by, [TrueLog, NoLog, TrueLog]).plan.unwrap();
    let directory = after_sending(&ruin, &first);
    let id_prefix = u64::from_be_bytes(*first.charter.id().0.first_chunk().unwrap());
    let later = LaterIdentity { generation: 1, id_prefix };
    let mounted = [ruin.offer_no_log(1, Some(later))];
    for case in 0..16 {
        let [is_worse, waiver, is_new, is_named] = [1, 2, 4, 8].map(|bit| case & bit != 0);
        let last = if is_worse { OldCopy } else { TrueLog };
        let mut second = sitting(&ruin, acked_by, [TrueLog, NoLog, last]);
        if !is_new {
            second.offers[1] = mounted[0].clone();
        }
        let options = PlanOptions { waiver, abandon: vec![first.charter.id()], ..second.options };
        let plan = directory.plan(&ruin.old, &options, &second.offers).plan.unwrap();
        let named = BTreeSet::from_iter(is_named.then_some(1));
        let stops = is_new && !is_named && (is_worse || waiver);
        let late = directory.late_successors(&plan, &mounted, &named);
        assert_eq!(late, Vec::from_iter(stops.then_some((1, later))), "case {case}");
    }
}
