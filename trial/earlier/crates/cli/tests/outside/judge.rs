//! Holds a record against each promise.

use crate::model::{Request, State};
use crate::record::{Answer, Call, DISK_REFUSALS, Disk, Launch, Record, Volume};
use serde_json::Value;
use std::collections::{BTreeMap, BTreeSet};

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Promise {
    /// Each boot and answer shows every acked write, and those in doubt wholly in or out for good.
    LatestState,
    WrongDisksAreRefused,
    OneOwner,
    CountersRise,
    NothingWithoutAMajority,
    TrueDisksBoot,
    OnlyARivalFences,
    ExitCodes,
}

type Verdict = Result<(), String>;

pub fn judge(record: &Record) -> Vec<(Promise, String)> {
    let mut broken = Vec::new();
    for volume in &record.volumes {
        let each = |check: &dyn Fn(&Launch) -> Verdict| volume.launches.iter().try_for_each(check);
        let verdicts = [
            (Promise::LatestState, latest_state(volume).and_then(|()| keys_stay_the_same(volume))),
            (Promise::WrongDisksAreRefused, each(&|it| wrong_disk_is_refused(it, record))),
            (Promise::OneOwner, one_owner(volume)),
            (Promise::CountersRise, counters_rise(volume)),
            (Promise::NothingWithoutAMajority, each(&|it| nothing_in_outages(it, record))),
            (Promise::TrueDisksBoot, each(&|it| true_disk_is_not_refused(it, record))),
            (Promise::OnlyARivalFences, each(&|it| fence_has_a_cause(it, volume))),
            (Promise::ExitCodes, each(&|it| exit_code_fits(it, record))),
        ];
        broken.extend(verdicts.into_iter().filter_map(|(promise, verdict)| {
            Some((promise, format!("{}: {:.600}", volume.name, verdict.err()?)))
        }));
    }
    broken
}

fn require(holds: bool, complaint: impl FnOnce() -> String) -> Verdict {
    if holds { Ok(()) } else { Err(complaint()) }
}

/// Follows every state that the volume could be in, and drops those that an answer rules out.
fn latest_state(volume: &Volume) -> Verdict {
    let mut durable = BTreeSet::from([State::default()]);
    for owner in volume.owners() {
        let mut in_memory = durable.clone();
        for call in &owner.calls {
            if let Some(answer) = call.served() {
                in_memory = step(in_memory, call, |expected| has_fields(answer, expected));
                require(!in_memory.is_empty(), || format!("no state explains {call:?}"))?;
                durable = in_memory.clone();
            } else if call.answer.as_ref().is_none_or(|answer| answer.json["in_doubt"] == true) {
                in_memory = step(in_memory, call, |_| true);
                durable.extend(in_memory.iter().cloned());
            }
        }
    }
    Ok(())
}

fn step(states: BTreeSet<State>, call: &Call, fits: impl Fn(&Value) -> bool) -> BTreeSet<State> {
    let next = |mut state: State| fits(&state.apply(call.request)).then_some(state);
    states.into_iter().filter_map(next).collect()
}

fn has_fields(answer: &Answer, expected: &Value) -> bool {
    expected.as_object().unwrap().iter().all(|(name, value)| answer.json.get(name) == Some(value))
}

/// Ed25519 is deterministic and the message is fixed, so a second signature means a second key.
fn keys_stay_the_same(volume: &Volume) -> Verdict {
    let mut signatures = BTreeMap::new();
    volume.launches.iter().flat_map(|launch| &launch.calls).try_for_each(|call| {
        let signature = call.served().and_then(|answer| answer.json.get("signature"));
        let (Request::Sign(key), Some(signature)) = (call.request, signature) else {
            return Ok(());
        };
        let first = *signatures.entry(key).or_insert(signature);
        require(first == signature, || format!("another key made {call:?}"))
    })
}

fn wrong_disk_is_refused(launch: &Launch, record: &Record) -> Verdict {
    let (Disk::Wrong(error), Some(boot)) = (launch.disk, &launch.boot) else { return Ok(()) };
    let is_right = boot.outcome() == error || is_the_meshs_doing(boot, launch, record);
    require(is_right, || format!("not {error}: {boot:?}"))
}

fn true_disk_is_not_refused(launch: &Launch, record: &Record) -> Verdict {
    if launch.disk != Disk::True && launch.epoch().is_none() {
        return Ok(());
    }
    launch.answers().try_for_each(|(_, it)| {
        let is_plain = it.is_served() || it.outcome() == "fenced";
        require(is_plain || is_the_meshs_doing(it, launch, record), || format!("{it:?}"))
    })
}

/// Manifests follow a recovery, so it excuses no refusal.
fn is_the_meshs_doing(failure: &Answer, launch: &Launch, record: &Record) -> bool {
    failure.outcome() == "unavailable"
        && (!failure.tells_of_a_recovery() || meets_a_recovery(launch, Some(failure), record))
}

/// Whether a recovery overlaps the launch, up to `answer` or else to its end.
fn meets_a_recovery(launch: &Launch, answer: Option<&Answer>, record: &Record) -> bool {
    let until = answer.map_or(launch.ended, |answer| answer.at);
    record.recoveries.iter().any(|span| launch.started < span.end && span.start < until)
}

/// Nothing asked of an instance after a newer one has booted is served, and that includes its boot.
fn one_owner(volume: &Volume) -> Verdict {
    let mut superseded = None;
    for owner in volume.owners().into_iter().rev() {
        for (asked, answer) in owner.answers().filter(|(_, answer)| answer.is_served()) {
            require(superseded.is_none_or(|at| asked < at), || format!("too late: {answer:?}"))?;
        }
        superseded = superseded.into_iter().chain(owner.boot.as_ref().map(|boot| boot.at)).min();
    }
    Ok(())
}

fn counters_rise(volume: &Volume) -> Verdict {
    let answers = volume.owners().into_iter().flat_map(Launch::answers);
    let counters: Vec<u64> = answers.filter_map(|(_, answer)| answer.counter()).collect();
    counters.windows(2).try_for_each(|pair| require(pair[0] < pair[1], || format!("{pair:?}")))
}

fn nothing_in_outages(launch: &Launch, record: &Record) -> Verdict {
    launch.answers().filter(|(_, answer)| answer.is_served()).try_for_each(|(asked, answer)| {
        let mut outages = record.outages.iter();
        let is_inside = outages.any(|span| span.contains(&asked) && span.contains(&answer.at));
        require(!is_inside, || format!("{answer:?}"))
    })
}

/// A launch that never reported a boot may still have claimed, unless its disk was wrong.
fn fence_has_a_cause(launch: &Launch, volume: &Volume) -> Verdict {
    let fence = launch.answers().find(|(_, answer)| answer.outcome() == "fenced");
    let Some((_, fence)) = fence else { return Ok(()) };
    let is_rival = |other: &Launch| match other.epoch() {
        Some(epoch) => Some(epoch) > launch.epoch(),
        None => !matches!(other.disk, Disk::Wrong(_)) && other.ended > launch.started,
    };
    let mut others = volume.launches.iter().filter(|other| other.started != launch.started);
    require(others.any(|it| it.started < fence.at && is_rival(it)), || format!("{fence:?}"))
}

/// A stop of the mesh kills the platform and its programs, and `run` then exits 1.
/// That can strike between a program's last line and its exit.
fn exit_code_fits(launch: &Launch, record: &Record) -> Verdict {
    let Some(code) = launch.exit_code else { return Ok(()) };
    let last = launch.answers().last().map(|(_, answer)| answer.outcome());
    let is_complete = last.is_some() && launch.calls.iter().all(|call| call.answer.is_some());
    let fits = match last {
        _ if launch.answers().any(|(_, answer)| answer.tells_of_a_recovery()) => code == 3,
        Some("fenced") => code == 4,
        Some("unavailable") if launch.epoch().is_none() => code == 3,
        Some(error) if DISK_REFUSALS.contains(&error) => code == 5,
        _ => is_complete && code == 0,
    };
    let was_killed = code == 1 && meets_a_recovery(launch, None, record);
    require(fits || was_killed, || format!("exit code {code} after {last:?}"))
}
