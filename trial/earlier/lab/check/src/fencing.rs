//! An instance is served only between its own claim and the next.

use crate::report::{Findings, Kind};
use crate::volume::{Instance, Reign, Span, Volume};

pub fn check(volume: &Volume, reigns: &[Reign], findings: &mut Findings) {
    for (name, instance) in &volume.instances {
        check_booted_once(name, instance, findings);
        check_stays_fenced(name, instance, findings);
    }
    let mut first_to_boot: Option<&Reign> = None;
    for [old, next] in reigns.array_windows().rev() {
        let newer = first_to_boot.filter(|newer| newer.boot.span.end < next.boot.span.end);
        check_superseded(old, next, first_to_boot.insert(newer.unwrap_or(next)), findings);
    }
}

fn check_booted_once(name: &str, instance: &Instance, findings: &mut Findings) {
    if let [first, second, ..] = &instance.boots[..] {
        let message = format!("instance {name:?} also won a claim on line {}", first.span.line);
        findings.add(Kind::BadBoot, second.span.line, message);
    }
    let unbooted = |call: &Span| instance.boots.iter().all(|boot| call.precedes(&boot.span));
    if let Some(call) = instance.served().find(unbooted) {
        let message = format!("instance {name:?} was served, though it had not booted");
        findings.add(Kind::BadBoot, call.line, message);
    }
}

fn check_stays_fenced(name: &str, instance: &Instance, findings: &mut Findings) {
    let Some(fenced) = instance.fenced else { return };
    for call in instance.served().filter(|call| fenced.precedes(call)) {
        let message =
            format!("instance {name:?} was served after being fenced on line {}", fenced.line);
        findings.add(Kind::NotFenced, call.line, message);
    }
}

/// `next` follows `old` directly, and of all that follow it, `newer` was the first to have booted.
fn check_superseded(old: &Reign, next: &Reign, newer: &Reign, findings: &mut Findings) {
    for call in old.instance.served().filter(|call| newer.boot.span.precedes(call)) {
        let message = format!(
            "instance {:?} was served, though {:?} had booted on line {} before this call began",
            old.name, newer.name, newer.boot.span.line
        );
        findings.add(Kind::NotFenced, call.line, message);
    }
    let overlapping = old.instance.acked().filter(|write| !newer.boot.span.precedes(&write.span));
    for write in overlapping.filter(|write| write.counter > next.boot.counter) {
        let message = format!(
            "instance {:?} was acked at counter {}, past the claim of {:?} at {} on line {}",
            old.name, write.counter, next.name, next.boot.counter, next.boot.span.line
        );
        findings.add(Kind::NotFenced, write.span.line, message);
    }
}
