//! Settings for experiments, which change while the node runs.
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;
pub struct Knob(pub &'static str, pub u64, AtomicU64);
impl Knob {
    pub fn get(&self) -> u64 { self.2.load(Relaxed) }
    pub fn time(&self) -> Duration { Duration::from_micros(self.get()) }
}
macro_rules! knobs { ($($n:ident = $v:expr),*) => {
    $(pub static $n: Knob = Knob(stringify!($n), $v, AtomicU64::new($v));)*
    pub fn load(text: &str) {
        for knob in [$(&$n),*] {
            let set = text.split([' ', ',', '\n']).filter_map(|it| it.split_once('=')).find(|it| it.0 == knob.0);
            knob.2.store(set.and_then(|it| it.1.parse().ok()).unwrap_or(knob.1), Relaxed);
        }
    }
}}
knobs!(PACE = 1000, EARLY = 0, LARGE = 256, SLACK = 1000, NAP = 0, GAP = 0, IONAP = 0, IOS = 0, ROLE = 0, DSYNC = 0, TURN = 1024, IOBYTES = 32768, WAKE = 1024);
