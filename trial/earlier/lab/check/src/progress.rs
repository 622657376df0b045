//! Refusals that need a fault to explain them. A history does not show faults, so these count only
//! when the recorder says that the run ended with none left.

use crate::report::{Findings, Kind};
use crate::volume::{Reign, Volume};

pub fn check(volume: &Volume, reigns: &[Reign], findings: &mut Findings) {
    if let Some(last) = volume.left_down() {
        findings.add(Kind::Unbootable, last.line, "the volume's last boot failed");
    }
    let mut next_boot = u64::MAX;
    for reign in reigns.iter().rev() {
        // A boot that failed may have claimed all the same, but not from an owner that came later.
        let failed = volume.instances.values().flat_map(|instance| &instance.failed_boots);
        let rivals = failed.filter(|span| span.end >= reign.boot.span.start);
        let first_rival = rivals.map(|span| span.start).fold(next_boot, u64::min);
        if let Some(fenced) = reign.instance.fenced.filter(|fenced| fenced.end < first_rival) {
            let message = format!("instance {:?} was fenced before any rival began", reign.name);
            findings.add(Kind::FencedByNobody, fenced.line, message);
        }
        next_boot = next_boot.min(reign.boot.span.start);
    }
}
