//! The spans that scans have read last. A *span* is all the data of one group.
//!
//! A scan in pages starts a new walk for each page, which finds here the span that the last one ended in. They
//! are kept apart from the blocks, which a long scan would otherwise displace.

use super::pointer::BlockId;
use crate::wiped::Wiped;
use std::collections::VecDeque;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

const MOST_SPANS: usize = 64;

pub(super) struct RecentSpans(Mutex<SpanQueue>);

#[derive(Default)]
struct SpanQueue {
    oldest_first: VecDeque<(BlockId, Arc<Wiped>)>,
    bytes: usize,
    limit: usize,
}

impl RecentSpans {
    pub fn new(limit: usize) -> Self {
        Self(Mutex::new(SpanQueue { limit, ..SpanQueue::default() }))
    }

    fn lock(&self) -> MutexGuard<'_, SpanQueue> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }

    pub fn get(&self, id: BlockId) -> Option<Arc<Wiped>> {
        self.lock().oldest_first.iter().find(|it| it.0 == id).map(|it| it.1.clone())
    }

    pub fn insert(&self, id: BlockId, span: &Arc<Wiped>) {
        // It is dropped last, so that spans are wiped outside the lock.
        let mut evicted = Vec::new();
        let queue = &mut *self.lock();
        queue.oldest_first.push_back((id, span.clone()));
        queue.bytes += span.capacity();
        while queue.bytes > queue.limit || queue.oldest_first.len() > MOST_SPANS {
            let (_, oldest) = queue.oldest_first.pop_front().expect("it has what it counts");
            queue.bytes -= oldest.capacity();
            evicted.push(oldest);
        }
    }

    /// Evicts every span, and keeps none from now on.
    pub fn close(&self) {
        let _evicted = std::mem::take(&mut *self.lock());
    }
}
