//! Refusals that need a fault to explain them. A history does not show faults, so these count only
//! when the recorder says that the run ended with none left.

use crate::report::{Findings, Kind};
use crate::volume::{Reign, Volume};

pub fn check(volume: &Volume, reigns: &[Reign], findings: &mut Findings) {
    if let Some(last) = volume.left_down() {
        findings.add(Kind::Unbootable, last.line, "the volume's last boot failed");
    }
    // A boot that failed may have claimed all the same, if only its result was lost.
    let failed = volume.instances.values().flat_map(|instance| &instance.failed_boots);
    let mut first_rival = failed.map(|span| span.start).min().unwrap_or(u64::MAX);
    for reign in reigns.iter().rev() {
        if let Some(fenced) = reign.instance.fenced.filter(|fenced| fenced.end < first_rival) {
            let message = format!("instance {:?} was fenced before any rival began", reign.name);
            findings.add(Kind::FencedByNobody, fenced.line, message);
        }
        first_rival = first_rival.min(reign.boot.span.start);
    }
}
