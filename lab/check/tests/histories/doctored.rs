//! A small history for each kind of violation, beside its nearest legal neighbour.

use std::ops::Range;
use tallyguard_check::Kind::{self, *};
use tallyguard_check::{Call, Ending, Op, Outcome};

fn call(instance: &str, time: Range<u64>, op: Op) -> Call {
    let (volume, instance) = ("v".into(), instance.into());
    let (start_ns, end_ns) = (time.start, Some(time.end));
    Call { op, volume, instance, start_ns, end_ns, outcome: Outcome::Ok, error: None }
}

/// `"k=1"` is a key with a value, and `"k"` one without.
fn pair(text: &str) -> (String, Option<String>) {
    text.split_once('=').map_or((text.into(), None), |(key, tag)| (key.into(), Some(tag.into())))
}

fn boot(instance: &str, time: Range<u64>, counter: u64, content: &str) -> Call {
    let content = content.split_whitespace().map(pair).map(|(key, tag)| (key, tag.unwrap()));
    call(instance, time, Op::Boot { counter: Some(counter), content: Some(content.collect()) })
}

/// Its seq is the last two digits of its counter.
fn write(instance: &str, time: Range<u64>, counter: u64, change: &str) -> Call {
    let (key, value) = pair(change);
    call(instance, time, Op::Write { seq: counter % 100, key, value, counter: Some(counter) })
}

fn read(instance: &str, time: Range<u64>, seen: &str) -> Call {
    let (key, value) = pair(seen);
    call(instance, time, Op::Read { key, value })
}

fn in_doubt(call: Call) -> Call {
    Call { outcome: Outcome::Unknown, end_ns: None, ..call }
}

fn refused(error: &str, call: Call) -> Call {
    Call { outcome: Outcome::Refused, error: Some(error.into()), ..call }
}

/// Instance `a` has booted, and has had `k=1` and `k=2` acked by time 30.
fn after_two_writes(rest: &[Call]) -> Vec<Call> {
    let start =
        [boot("a", 0..5, 100, ""), write("a", 10..15, 101, "k=1"), write("a", 20..30, 102, "k=2")];
    [&start, rest].concat()
}

#[track_caller]
fn expect(kinds: &[Kind], rest: &[Call]) {
    let mut calls = after_two_writes(rest);
    assert_eq!(crate::kinds(&calls, Ending::Any), kinds);
    calls.reverse();
    assert_eq!(crate::kinds(&calls, Ending::Any), kinds, "with the lines reversed");
}

#[test]
fn a_boot_shows_every_acked_write() {
    expect(&[], &[boot("b", 40..50, 200, "k=2")]);
    expect(&[LostWrite], &[boot("b", 40..50, 200, "k=1")]);
    expect(&[LostWrite], &[boot("b", 40..50, 200, "")]);
    expect(&[LostWrite], &[write("a", 31..35, 103, "k"), boot("b", 40..50, 200, "k=2")]);
}

#[test]
fn an_ack_that_arrives_after_the_next_boot_still_binds_it() {
    let late = write("a", 35..90, 103, "k=3");
    expect(&[], &[late.clone(), boot("b", 40..50, 200, "k=3")]);
    expect(&[LostWrite], &[late, boot("b", 40..50, 200, "k=2")]);
}

#[test]
fn writes_in_doubt_land_as_a_prefix() {
    let history = |content| {
        let first = in_doubt(write("a", 31..32, 103, "x=3"));
        [first, in_doubt(write("a", 32..33, 104, "y=4")), boot("b", 40..50, 200, content)]
    };
    for content in ["k=2", "k=2 x=3", "k=2 x=3 y=4"] {
        expect(&[], &history(content));
    }
    expect(&[ForkedState], &history("k=2 y=4"));
}

#[test]
fn an_ack_carries_the_writes_before_it() {
    let (doubt, ack) = (in_doubt(write("a", 31..32, 103, "x=3")), write("a", 33..34, 104, "y=4"));
    expect(&[LostWrite], &[doubt, ack, boot("b", 40..50, 200, "k=2 y=4")]);
}

#[test]
fn a_boot_settles_doubt_for_good() {
    let history = |second, third| {
        let doubt = in_doubt(write("a", 31..32, 103, "k=3"));
        [doubt, boot("b", 40..50, 200, second), boot("c", 60..70, 300, third)]
    };
    expect(&[], &history("k=2", "k=2"));
    expect(&[RevivedWrite], &history("k=2", "k=3"));
    expect(&[LostWrite], &history("k=3", "k=2"));
}

#[test]
fn a_read_settles_doubt_too() {
    let history = |content| {
        let doubt = in_doubt(write("a", 31..32, 103, "k=3"));
        [doubt, read("a", 33..35, "k=3"), boot("b", 40..50, 200, content)]
    };
    expect(&[], &history("k=3"));
    expect(&[LostWrite], &history("k=2"));
}

#[test]
fn a_refused_write_never_appears() {
    let no = || refused("too_large", write("a", 31..32, 103, "k=3"));
    expect(&[], &[no(), write("a", 33..34, 104, "x=4"), boot("b", 40..50, 200, "k=2 x=4")]);
    expect(&[RefusedWriteApplied], &[no(), boot("b", 40..50, 200, "k=3")]);
    expect(&[RefusedWriteApplied], &[no(), read("a", 40..50, "k=3")]);
}

#[test]
fn values_come_from_writes() {
    expect(&[PhantomValue], &[boot("b", 40..50, 200, "k=2 x=9")]);
    expect(&[PhantomValue], &[read("a", 40..50, "k=9")]);
    expect(&[PhantomValue], &[read("a", 6..9, "k=1")]);
    expect(
        &[PhantomValue],
        &[boot("b", 40..50, 200, "k=3"), in_doubt(write("a", 60..61, 103, "k=3"))],
    );
    assert_eq!(crate::kinds(&[boot("a", 0..5, 100, "k=1")], Ending::Any), [PhantomValue]);
}

#[test]
fn reads_are_as_fresh_as_writes() {
    expect(&[], &[read("a", 21..22, "k=1"), read("a", 30..40, "k=1"), read("a", 31..32, "x")]);
    expect(&[StaleRead], &[read("a", 31..40, "k=1")]);
    expect(&[StaleRead], &[read("a", 31..40, "k")]);
    expect(&[StaleRead], &[read("a", 21..22, "k=2"), read("a", 23..24, "k=1")]);
    expect(&[StaleRead], &[boot("b", 40..50, 200, "k=2"), read("b", 51..52, "k=1")]);
}

#[test]
fn reads_of_different_keys_agree_on_one_order() {
    let later = write("a", 21..30, 103, "x=3");
    expect(&[StaleRead], &[later, read("a", 22..23, "x=3"), read("a", 24..25, "k=1")]);
}

#[test]
fn an_old_instance_is_fenced_in_real_time() {
    let clone = || boot("b", 40..50, 200, "k=2");
    expect(&[], &[clone(), read("a", 45..60, "k=2")]);
    expect(&[], &[clone(), refused("fenced", write("a", 51..60, 103, "k=3"))]);
    expect(&[NotFenced], &[clone(), read("a", 51..60, "k=2")]);
    expect(&[LostWrite, NotFenced, CounterFell], &[clone(), write("a", 51..60, 103, "k=3")]);
    expect(&[NotFenced], &[clone(), write("a", 45..60, 203, "k=2")]);
}

#[test]
fn a_fenced_instance_stays_fenced() {
    let (rival, told) =
        (in_doubt(boot("b", 31..32, 0, "")), refused("fenced", read("a", 33..34, "k")));
    expect(&[], &[rival.clone(), told.clone()]);
    expect(&[NotFenced], &[rival, told.clone(), read("a", 35..36, "k=2")]);
    assert_eq!(crate::kinds(&after_two_writes(&[told]), Ending::Healed), [FencedByNobody]);
}

#[test]
fn an_instance_serves_after_exactly_one_boot() {
    expect(&[BadBoot], &[boot("a", 40..50, 200, "k=2")]);
    expect(
        &[BadBoot],
        &[refused("stale", boot("b", 40..50, 0, "")), write("b", 60..70, 201, "k=3")],
    );
}

#[test]
fn counters_rise_and_are_never_reused() {
    expect(&[CounterReused], &[boot("b", 40..50, 102, "k=2")]);
    expect(&[CounterFell], &[write("a", 25..40, 3, "k=3")]);
    expect(&[CounterFell], &[boot("b", 60..70, 200, "k=2"), boot("c", 40..50, 300, "k=2")]);
    expect(&[SeqReused], &[write("a", 40..50, 202, "k=2")]);
}

#[test]
fn a_volume_may_end_down_unless_the_run_was_healed() {
    let down = after_two_writes(&[refused("stale", boot("b", 40..50, 0, ""))]);
    assert_eq!(crate::kinds(&down, Ending::Any), []);
    assert_eq!(crate::kinds(&down, Ending::Healed), [Unbootable]);
    let back = [down, vec![boot("c", 60..70, 200, "k=2")]].concat();
    assert_eq!(crate::kinds(&back, Ending::Healed), []);
}

#[test]
fn refusing_everything_does_not_pass() {
    let only_refusals = [refused("unavailable", boot("a", 0..5, 0, ""))];
    assert_eq!(crate::kinds(&only_refusals, Ending::Any), [NoProgress]);
    assert_eq!(crate::kinds(&[], Ending::Any), [NoProgress]);
}

#[test]
fn a_boot_that_failed_before_an_owner_began_or_for_its_disk_is_no_rival_of_it() {
    let kinds = |error, failed_at| {
        let calls = after_two_writes(&[
            refused(error, boot("old", failed_at, 0, "")),
            boot("b", 40..50, 200, "k=2"),
            refused("fenced", read("b", 60..61, "k")),
            boot("c", 70..80, 300, "k=2"),
        ]);
        crate::kinds(&calls, Ending::Healed)
    };
    assert_eq!(kinds("unavailable", 31..32), [FencedByNobody]);
    assert_eq!(kinds("unavailable", 31..55), []);
    assert_eq!(kinds("stale", 31..32), [FencedByNobody]);
    assert_eq!(kinds("stale", 31..55), [FencedByARefusedBoot]);
}

#[test]
fn a_boot_may_have_claimed_before_a_later_owners_write_made_its_disk_old() {
    let kinds = |error, failed_at, later_write| {
        let calls = after_two_writes(&[
            refused(error, boot("b", 40..failed_at, 0, "")),
            refused("fenced", read("a", 60..61, "k")),
            boot("c", 70..80, 300, "k=2"),
            later_write,
        ]);
        crate::kinds(&calls, Ending::Healed)
    };
    let later = || write("c", 90..95, 301, "k=3");
    assert_eq!(kinds("stale", 91, later()), []);
    assert_eq!(kinds("stale", 89, later()), [FencedByARefusedBoot]);
    assert_eq!(kinds("stale", 91, refused("unavailable", later())), [FencedByARefusedBoot]);
    assert_eq!(kinds("missing", 91, later()), [FencedByARefusedBoot]);
}
