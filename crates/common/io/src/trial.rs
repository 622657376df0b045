//! Switches for `scripts/trial-mount`. Some break the promise, so this file is never released.

use std::collections::HashMap;
use std::sync::LazyLock;

pub fn trial(name: &str, default: u64) -> u64 {
    static SWITCHES: LazyLock<HashMap<String, u64>> = LazyLock::new(|| {
        let text = std::fs::read_to_string("/dev/shm/tallyguard-trial").unwrap_or_default();
        let pair = |it: &str| it.split_once('=').and_then(|(k, v)| Some((k.into(), v.parse().ok()?)));
        text.split_whitespace().filter_map(pair).collect()
    });
    SWITCHES.get(name).copied().unwrap_or(default)
}
