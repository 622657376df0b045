use proptest::prelude::*;
use tallyguard_protocol::cell::CellRef;
use tallyguard_protocol::ids::{CellId, Digest, OwnerId, Route};
use tallyguard_protocol::record::{
    CLAIM_JUMP, Command, GENERATION_SHIFT, Record, Sender, VolumeState, WINDOW, generation_of,
};

fn sender(owner: u8) -> Sender {
    Sender { owner: OwnerId([owner; 16]), security_version: 1, native: true }
}

fn record(volume_state: VolumeState) -> Record {
    match volume_state {
        VolumeState::Live(record) => record,
        _ => Record::UNBORN,
    }
}

fn current_claim(volume_state: VolumeState) -> Command {
    let Record { epoch, digest, .. } = record(volume_state);
    Command::Claim { epoch, digest }
}

fn next_advance(volume_state: VolumeState) -> Command {
    Command::Advance { counter: record(volume_state).counter + 1, digest: Digest([7; 32]) }
}

fn after(mut volume_state: VolumeState, sender: Sender, command: Command) -> VolumeState {
    volume_state.apply(&sender, &command, 0);
    volume_state
}

fn claimed(volume_state: VolumeState, sender: Sender) -> VolumeState {
    after(volume_state, sender, current_claim(volume_state))
}

#[test]
fn a_claim_keeps_the_digest_and_fences_the_old_owner() {
    let first = claimed(VolumeState::Unknown, sender(1));
    let written = after(first, sender(1), next_advance(first));
    let second = claimed(written, sender(2));
    assert_eq!(record(second).owner, Some(sender(2).owner));
    assert_eq!(record(second).digest, Digest([7; 32]));
    assert_eq!(after(second, sender(1), next_advance(second)), second);
    assert_eq!(after(second, sender(1), Command::Destroy), second);
}

#[test]
fn a_claim_on_an_old_digest_or_epoch_changes_nothing() {
    let first = claimed(VolumeState::Unknown, sender(1));
    let written = after(first, sender(1), next_advance(first));
    assert_eq!(after(written, sender(2), current_claim(first)), written);
    let second = claimed(written, sender(2));
    assert_eq!(after(second, sender(3), current_claim(written)), second);
}

#[test]
fn a_fence_stops_the_owner_of_its_epoch_and_no_other() {
    let owned = claimed(VolumeState::Unknown, Sender { security_version: 2, ..sender(1) });
    let (fence, rival) = (
        Command::Fence { epoch: record(owned).epoch },
        Sender { security_version: 2, ..sender(2) },
    );
    assert_eq!(after(owned, sender(2), fence), owned, "a lower version fenced");
    assert_eq!(
        after(VolumeState::Unknown, rival, Command::Fence { epoch: 0 }),
        VolumeState::Unknown
    );

    let fenced = after(owned, rival, fence);
    assert_eq!(record(fenced), Record { owner: None, ..record(owned) });
    assert_eq!(after(fenced, sender(1), next_advance(fenced)), fenced);
    let taken = claimed(fenced, rival);
    assert_eq!(record(taken).counter, record(owned).counter + CLAIM_JUMP);
    assert_eq!(after(taken, Sender { security_version: 2, ..sender(3) }, fence), taken);
}

#[test]
fn a_lower_security_version_cannot_claim() {
    let newer = claimed(VolumeState::Unknown, Sender { security_version: 2, ..sender(1) });
    assert_eq!(claimed(newer, sender(2)), newer);
}

#[test]
fn only_its_native_cell_creates_a_volume() {
    let visitor = Sender { native: false, ..sender(1) };
    assert_eq!(claimed(VolumeState::Unknown, visitor), VolumeState::Unknown);
    let known = claimed(VolumeState::Unknown, sender(2));
    assert_eq!(record(claimed(known, visitor)).owner, Some(visitor.owner));
}

#[test]
fn counters_stay_within_their_generation() {
    let owned = claimed(VolumeState::Unknown, sender(1));
    for counter in [(1 << GENERATION_SHIFT) - CLAIM_JUMP, u64::MAX] {
        let too_far = Command::Advance { counter, digest: Digest([1; 32]) };
        assert_eq!(after(owned, sender(1), too_far), owned);
    }
    let mut recovered = owned;
    recovered.apply(&sender(2), &current_claim(owned), 3);
    assert_eq!(generation_of(record(recovered).counter), 3);
}

/// Who sends what, with numbers given relative to the standing so that many commands succeed.
#[derive(Debug, Clone)]
struct Step {
    sender: Sender,
    kind: u8,
    offset: i64,
    digest: Digest,
}

impl Step {
    fn command(&self, volume_state: VolumeState) -> Command {
        let record = record(volume_state);
        let (counter, digest) = (record.counter.saturating_add_signed(self.offset), self.digest);
        match self.kind {
            0 => Command::Destroy,
            1..5 => Command::Head,
            5..15 => Command::Claim { epoch: counter, digest },
            15..35 => current_claim(volume_state),
            _ => Command::Advance { counter, digest },
        }
    }
}

fn steps() -> impl Strategy<Value = Vec<Step>> {
    let step = (0..3u8, 1..3u32, 0..100u8, -2..3i64, 0..3u8).prop_map(
        |(owner, security_version, kind, offset, digest)| Step {
            sender: Sender { security_version, ..sender(owner) },
            kind,
            offset,
            digest: Digest([digest; 32]),
        },
    );
    proptest::collection::vec(step, 1..60)
}

proptest! {
    #![proptest_config(crate::seeded())]

    #[test]
    fn only_the_owner_moves_the_digest_and_counters_only_rise(steps in steps()) {
        let mut volume_state = VolumeState::Unknown;
        for step in steps {
            let next = after(volume_state, step.sender, step.command(volume_state));
            let (old, new) = (record(volume_state), record(next));
            if next == VolumeState::Destroyed && next != volume_state {
                prop_assert_eq!(old.owner, Some(step.sender.owner));
            } else if new.owner != old.owner {
                prop_assert!(new.counter > old.counter + WINDOW);
                prop_assert_eq!((new.digest, new.epoch), (old.digest, new.counter));
                prop_assert!(new.security_version >= old.security_version);
            } else if new != old {
                prop_assert_eq!(old.owner, Some(step.sender.owner));
                prop_assert!(new.counter > old.counter);
            }
            volume_state = next;
        }
    }

    #[test]
    fn a_replay_of_any_command_that_took_effect_changes_nothing(steps in steps()) {
        let (mut volume_state, mut effective) = (VolumeState::Unknown, Vec::new());
        for step in steps {
            let command = step.command(volume_state);
            let next = after(volume_state, step.sender, command);
            if next != volume_state {
                effective.push((step.sender, command));
            }
            volume_state = next;
            for &(sender, command) in &effective {
                prop_assert_eq!(after(volume_state, sender, command), volume_state);
            }
        }
    }

    #[test]
    fn a_destroyed_or_moved_volume_stays_so(steps in steps()) {
        let to = CellRef { id: CellId([1; 32]), route: Route([1; 8]) };
        for volume_state in [VolumeState::Destroyed, VolumeState::Moved { to, moves: 1 }] {
            for step in &steps {
                prop_assert_eq!(after(volume_state, step.sender, step.command(volume_state)), volume_state);
            }
        }
    }
}
