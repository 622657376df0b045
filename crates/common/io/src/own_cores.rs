//! How idle the cores have lately been to which a process is confined. Load elsewhere is no rival of its.

use rustix::thread::{CpuSet, sched_getaffinity};
use std::fs::File;
use std::os::unix::fs::FileExt;
use std::sync::Mutex;
use std::time::{Duration, Instant};

/// The kernel counts in hundredths of a second.
const BETWEEN_LOOKS: Duration = Duration::from_millis(100);
/// More than the lines of a thousand cores take.
const MOST_BYTES: usize = 128 << 10;

pub(crate) struct OwnCores {
    times: File,
    set: CpuSet,
    last: Mutex<CoresLook>,
}

struct CoresLook {
    at: Instant,
    times: CoreTimes,
    were_half_idle: bool,
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
struct CoreTimes {
    idle: u64,
    all: u64,
}

impl OwnCores {
    /// None if the process may use the whole machine, or if a quota gives it `cores` and not its affinity.
    pub fn if_confined_to(cores: usize) -> Option<Self> {
        let set = sched_getaffinity(None).ok().filter(|it| it.count() as usize == cores)?;
        let file = File::open("/proc/stat").ok()?;
        let text = read(&file)?;
        lines_of_cores(&text).find(|(core, _)| !set.is_set(*core)).map(drop)?;
        let look = CoresLook { at: Instant::now(), times: sum(&text, &set), were_half_idle: false };
        Some(Self { times: file, set, last: look.into() })
    }

    pub fn were_half_idle(&self) -> bool {
        let Ok(mut last) = self.last.lock() else { return false };
        if last.at.elapsed() >= BETWEEN_LOOKS {
            let times = read(&self.times).map_or(last.times, |text| sum(&text, &self.set));
            let idle = times.idle.saturating_sub(last.times.idle);
            let were_half_idle =
                100 * idle > crate::trial("idle", 100) * times.all.saturating_sub(last.times.all);
            *last = CoresLook { at: Instant::now(), times, were_half_idle };
        }
        last.were_half_idle
    }
}

fn read(file: &File) -> Option<String> {
    let mut bytes = vec![0; MOST_BYTES];
    let length = file.read_at(&mut bytes, 0).ok()?;
    bytes.truncate(length);
    String::from_utf8(bytes).ok()
}

fn lines_of_cores(text: &str) -> impl Iterator<Item = (usize, &str)> {
    let lines = text.lines().filter_map(|line| line.strip_prefix("cpu")?.split_once(' '));
    let numbered = lines.filter_map(|(core, times)| Some((core.parse().ok()?, times)));
    numbered.filter(|(core, _)| *core < CpuSet::MAX_CPU)
}

fn sum(text: &str, set: &CpuSet) -> CoreTimes {
    let mut sum = CoreTimes::default();
    for (_, times) in lines_of_cores(text).filter(|(core, _)| set.is_set(*core)) {
        // The fourth and the fifth are idle. Those after the eighth are counted twice.
        for (column, time) in times.split(' ').take(8).flat_map(str::parse::<u64>).enumerate() {
            sum.all += time;
            sum.idle += if (3..5).contains(&column) { time } else { 0 };
        }
    }
    sum
}
