//! Refusals that need a fault to explain them. A history does not show faults, so these count only
//! when the recorder says that the run ended with none left.

use crate::history::Outcome;
use crate::report::{Findings, Kind};
use crate::volume::{Instance, Reign, Span, Volume};

pub fn check(volume: &Volume, reigns: &[Reign], findings: &mut Findings) {
    if let Some(last) = volume.left_down() {
        findings.add(Kind::Unbootable, last.line, "the volume's last boot failed");
    }
    let acks = reigns.iter().flat_map(|reign| reign.instance.acked());
    let first_ack = acks.map(|write| write.span.end).min().unwrap_or(u64::MAX);
    let (mut next_boot, mut next_write) = (u64::MAX, u64::MAX);
    for reign in reigns.iter().rev() {
        if let Some(fenced) = reign.instance.fenced.filter(|fenced| fenced.end < next_boot) {
            // A boot that failed may have claimed all the same, but not from an owner that came later.
            let overlaps = |boot: &Span| !boot.precedes(&reign.boot.span) && !fenced.precedes(boot);
            let mut rivals =
                volume.instances.iter().filter(|(_, it)| it.failed_boots.iter().any(overlaps));
            // A disk that was sound at its claim is refused too, once a later owner has written.
            let had_no_right = |it: &Instance| {
                let was_bad_before = |boot: &Span| {
                    boot.end < next_write || it.had_an_empty_disk && first_ack < boot.start
                };
                it.had_a_bad_disk && it.failed_boots.iter().all(was_bad_before)
            };
            let told = format!("instance {:?} was fenced", reign.name);
            match rivals.clone().next() {
                None => findings.add(
                    Kind::FencedByNobody,
                    fenced.line,
                    told + " before any rival began",
                ),
                Some((name, _)) if rivals.all(|(_, it)| had_no_right(it)) => {
                    let message =
                        format!("{told}, though each rival's disk was refused, as {name:?}'s was");
                    findings.add(Kind::FencedByARefusedBoot, fenced.line, message);
                }
                Some(_) => {}
            }
        }
        next_boot = next_boot.min(reign.boot.span.start);
        let writes = reign.instance.writes.iter().filter(|it| it.outcome != Outcome::Refused);
        next_write = writes.map(|it| it.span.start).fold(next_write, u64::min);
    }
}
