//! Counters are never reused, and rise both in an instance's own order and in real time.

use crate::report::{Findings, Kind};
use crate::volume::{Reign, Span};

pub fn check(reigns: &[Reign], findings: &mut Findings) {
    let mut all = Vec::new();
    for reign in reigns {
        check_seqs(reign, findings);
        let own = all.len();
        all.push((reign.boot.counter, reign.boot.span));
        all.extend(reign.instance.acked().map(|write| (write.counter, write.span)));
        for &[(before, earlier), (counter, span)] in all[own..].array_windows() {
            if counter < before {
                let message = format!(
                    "counter {counter} is below the {before} of line {}, which instance {:?} took first",
                    earlier.line, reign.name
                );
                findings.add(Kind::CounterFell, span.line, message);
            }
        }
    }
    all.sort_by_key(|&(counter, _)| counter);
    check_unique(&all, findings);
    check_real_time(&all, findings);
}

fn check_seqs(reign: &Reign, findings: &mut Findings) {
    for [first, second] in reign.instance.writes.array_windows() {
        if first.seq == second.seq {
            let message =
                format!("the write on line {} has seq {} too", first.span.line, first.seq);
            findings.add(Kind::SeqReused, second.span.line, message);
        }
    }
}

fn check_unique(by_counter: &[(u64, Span)], findings: &mut Findings) {
    for &[(before, first), (counter, span)] in by_counter.array_windows() {
        if counter == before {
            let message = format!("counter {counter} was also given to line {}", first.line);
            findings.add(Kind::CounterReused, span.line, message);
        }
    }
}

fn check_real_time(by_counter: &[(u64, Span)], findings: &mut Findings) {
    let mut downward = by_counter.iter().rev();
    let Some(mut first_to_end) = downward.next() else { return };
    for call @ (counter, span) in downward {
        let (higher, ended) = first_to_end;
        if ended.precedes(span) && counter < higher {
            let message = format!(
                "counter {counter} is below the {higher} of line {}, which ended before this call began",
                ended.line
            );
            findings.add(Kind::CounterFell, span.line, message);
        }
        if span.end < ended.end {
            first_to_end = call;
        }
    }
}
