//! Every course of a recovery in which a seat's true disk turns up after the plan was drafted.
//!
//! Its recovery node stops, and is then silent or offers the true log. The plan has been sent to the
//! nodes, or has not.

use super::Shown::{self, *};
use super::{Ruin, after_sending, sitting};
use std::collections::BTreeSet;
use tallyguard_protocol::ids::MemberId;
use tallyguard_succession::LateLog;

/// A part of the rule that is taken away, to show that the model needs it.
#[derive(Debug, Clone, Copy, PartialEq)]
enum Omission {
    /// The node goes on with the offer that it had.
    Restart,
    WaitingForItsOffer,
}

const DROPS_THE_DISK: &str = "a plan without the write goes on beside a disk that has it";
const WAITS_IN_VAIN: &str = "a plan waits for a seat whose intact log it has, or that was named";

/// The promises that some course breaks.
fn broken(omitted: Option<Omission>) -> BTreeSet<&'static str> {
    let (ruin, mut broken, mut stopped) = (Ruin::new(), BTreeSet::new(), 0);
    let ways = [TrueLog, OldCopy, CutLog, NoLog, Named];
    let all_shown = (0..125).map(|case| [1, 5, 25].map(|step| ways[case / step % 5]));
    for (shown, acked_by) in all_shown.flat_map(|it| [(it, [false, true, true]), (it, [true; 3])]) {
        let first = sitting(&ruin, acked_by, shown);
        let Some(plan) = &first.plan else { continue };
        let mut unheard = plan.unheard_seats(&[], |_| false).into_iter();
        let is_needless = |seat| matches!(shown[usize::from(seat)], TrueLog | Named);
        broken.extend(unheard.any(is_needless).then_some(WAITS_IN_VAIN));

        let is_late = |&at: &usize| acked_by[at] && shown[at] != Named && !first.has_the_write;
        for late in (0..3).filter(is_late) {
            let machine = ruin.old.body.rules.seats[late].machine;
            let mut launches = plan.offers.iter().map(|it| it.token.unverified());
            let launch = launches.find(|it| it.machine == machine).unwrap().key.member_id();
            let restarts = omitted != Some(Omission::Restart);
            let runs = |member: MemberId| member != launch || !restarts;
            // An old copy that looks intact is an exception to the promises, until it is exposed.
            let phases: &[Shown] = match (restarts, shown[late]) {
                (false, unchanged) => &[unchanged],
                (true, OldCopy) => &[TrueLog],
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
