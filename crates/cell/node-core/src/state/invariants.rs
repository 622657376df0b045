//! What the promises need of every change to the state. These are asserted in release builds too:
//! a node that stops is replaced, but a wrong answer cannot be taken back.

use super::{Ballot, Change, Membership};
use tallyguard_protocol::planted::Bug;
use tallyguard_protocol::record::{Record, VolumeState, WINDOW};

/// The error is the rule that does not hold.
pub(super) type Checked = Result<(), &'static str>;

pub(super) fn ensure(holds: bool, rule: &'static str) -> Checked {
    if holds { Ok(()) } else { Err(rule) }
}

pub(super) fn assert_volume_may_change(old: VolumeState, new: VolumeState) {
    match (old, new) {
        (VolumeState::Live(old), VolumeState::Live(new)) => assert_record_may_change(&old, &new),
        (VolumeState::Destroyed, new) => assert_eq!(new, old, "a destroyed volume stays destroyed"),
        (VolumeState::Moved { moves, .. }, VolumeState::Live(new)) => {
            assert!(new.moves > moves, "a volume returns only by a later move")
        }
        (_, new) => assert_ne!(new, VolumeState::Unknown, "a cell never forgets a volume"),
    }
}

fn assert_record_may_change(old: &Record, new: &Record) {
    assert!(
        new.counter > old.counter || (new.counter, new.digest) == (old.counter, old.digest),
        "a volume's counter only rises, and labels one state"
    );
    assert!(Ballot::of(new) >= Ballot::of(old), "an earlier owner's ballot never returns");
    assert!(new.security_version >= old.security_version, "a security version never falls");
    if new.owner.is_some() && new.owner != old.owner {
        assert_eq!(new.digest, old.digest, "a new owner starts from the head");
        assert!(
            new.epoch > old.counter + WINDOW || Bug::NoCounterJump.is_planted(),
            "a claim skips every counter that the last owner could have used"
        );
    }
}

pub(super) fn check_members_may_change(membership: &Membership, change: &Change) -> Checked {
    match change {
        Change::Admit { peer, .. } => {
            ensure(!membership.votes(peer.member), "a voter is not admitted again")
        }
        Change::Evict(member) => ensure(!membership.votes(*member), "a voter is not evicted"),
        Change::EnterJoint(voters) => {
            ensure(!membership.is_swapping(), "one change of voters ends before the next begins")?;
            let is_member = |voter| membership.members.contains_key(voter);
            ensure(voters.iter().all(is_member), "only an admitted member becomes a voter")
        }
        Change::LeaveJoint => Ok(()),
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::panic::catch_unwind;
    use tallyguard_protocol::ids::{Digest, OwnerId};

    #[test]
    fn each_change_that_would_break_a_promise_stops_the_node() {
        let owner = |byte| Some(OwnerId([byte; _]));
        let old = Record {
            counter: 100,
            epoch: 90,
            owner: owner(1),
            security_version: 2,
            ..Record::UNBORN
        };
        let epoch = old.counter + WINDOW + 1;
        let (claimed, other) =
            (Record { counter: epoch, epoch, owner: owner(2), ..old }, Digest([7; 32]));
        let is_allowed = |old, new| catch_unwind(|| assert_volume_may_change(old, new)).is_ok();
        for new in [Record { counter: 101, digest: other, ..old }, claimed] {
            assert!(is_allowed(VolumeState::Live(old), VolumeState::Live(new)), "{new:?}");
        }
        for new in [
            Record { counter: 99, ..old },
            Record { digest: other, ..old },
            Record { epoch: 89, ..old },
            Record { security_version: 1, ..old },
            Record { digest: other, ..claimed },
            Record { counter: epoch - 1, epoch: epoch - 1, ..claimed },
        ] {
            assert!(!is_allowed(VolumeState::Live(old), VolumeState::Live(new)), "{new:?}");
        }
        assert!(!is_allowed(VolumeState::Live(old), VolumeState::Unknown));
        assert!(!is_allowed(VolumeState::Destroyed, VolumeState::Live(old)));
    }
}
