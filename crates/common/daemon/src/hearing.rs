//! Counts the links that have lately been heard from. A socket stays open behind a firewall that
//! drops its packets, so the number of sockets does not say who gets through.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Instant;

/// A relay probes each of its links at least every 2 s.
const SILENT_AFTER_SECONDS: u64 = 6;

/// Its clones share one count.
#[derive(Debug, Clone)]
pub struct HeardLinks {
    start: Instant,
    /// For each second since the start, how many links last spoke in it.
    by_second: Arc<Mutex<BTreeMap<u64, usize>>>,
}

/// One link's place in the count, which it leaves when this is dropped.
#[derive(Debug)]
pub struct LastHeard {
    links: HeardLinks,
    second: Option<u64>,
}

impl HeardLinks {
    pub fn new(start: Instant) -> Self {
        Self { start, by_second: Arc::default() }
    }

    /// The link counts once it has spoken.
    pub fn add(&self) -> LastHeard {
        LastHeard { links: self.clone(), second: None }
    }

    pub fn count(&self, now: Instant) -> usize {
        let since = self.second(now).saturating_sub(SILENT_AFTER_SECONDS);
        self.lock().range(since..).map(|(_, links)| links).sum()
    }

    fn second(&self, now: Instant) -> u64 {
        now.saturating_duration_since(self.start).as_secs()
    }

    fn lock(&self) -> MutexGuard<'_, BTreeMap<u64, usize>> {
        self.by_second.lock().expect("nothing panics with this lock")
    }
}

impl LastHeard {
    /// This takes a lock only once a second.
    pub fn note(&mut self, now: Instant) {
        self.move_to(Some(self.links.second(now)));
    }

    fn move_to(&mut self, second: Option<u64>) {
        if second == self.second {
            return;
        }
        let mut by_second = self.links.lock();
        if let Some(old) = std::mem::replace(&mut self.second, second)
            && let Some(links @ 2..) = by_second.remove(&old)
        {
            by_second.insert(old, links - 1);
        }
        if let Some(new) = second {
            *by_second.entry(new).or_default() += 1;
        }
    }
}

impl Drop for LastHeard {
    fn drop(&mut self) {
        self.move_to(None);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::time::Duration;

    #[test]
    fn a_link_counts_from_its_first_word_until_it_falls_silent_or_closes() {
        let start = Instant::now();
        let (links, at) = (HeardLinks::new(start), |second| start + Duration::from_secs(second));
        let [mut steady, mut silent, _mute] = [(); 3].map(|()| links.add());
        steady.note(at(1));
        silent.note(at(1));
        steady.note(at(3));
        assert_eq!([7, 8].map(|second| links.count(at(second))), [2, 1]);
        silent.note(at(9));
        assert_eq!(links.count(at(9)), 2);
        drop((steady, silent));
        assert!(links.lock().is_empty());
    }
}
