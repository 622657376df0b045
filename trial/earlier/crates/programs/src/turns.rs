//! Guesses at one account take turns, since a right one restores the budget that the next draws on.
//! Whoever has the turn also answers those that wait, so that they share its writes.

use serde_json::Value;
use std::collections::{HashMap, VecDeque};
use std::sync::{Arc, Mutex, MutexGuard, Weak};
use tallyguard_sdk::Error;
use tallyguard_sdk::protocol::Hash;
use tokio::sync::oneshot;

type WaitingGuess = (Hash, oneshot::Sender<Result<Value, Error>>);

#[derive(Default)]
pub struct AccountQueues(Mutex<HashMap<String, Weak<AccountQueue>>>);

#[derive(Default)]
pub struct AccountQueue {
    turn: tokio::sync::Mutex<()>,
    waiting: Mutex<VecDeque<WaitingGuess>>,
}

impl AccountQueues {
    pub fn of(&self, account: &str) -> Arc<AccountQueue> {
        let mut queues = lock(&self.0);
        if let Some(queue) = queues.get(account).and_then(Weak::upgrade) {
            return queue;
        }
        if queues.len() == queues.capacity() {
            queues.retain(|_, queue| queue.strong_count() > 0);
            let in_use = queues.len();
            queues.reserve(in_use);
        }
        let queue = Arc::default();
        queues.insert(account.into(), Arc::downgrade(&queue));
        queue
    }
}

impl AccountQueue {
    /// `judge` is shown the guesses that wait. It answers one or more of the first.
    pub async fn answer<F: Future<Output = Vec<Result<Value, Error>>>>(
        &self,
        pin: Hash,
        judge: impl Fn(Vec<Hash>) -> F,
    ) -> Result<Value, Error> {
        let (sender, mut own) = oneshot::channel();
        lock(&self.waiting).push_back((pin, sender));
        let _turn = self.turn.lock().await;
        loop {
            if let Ok(answer) = own.try_recv() {
                return answer;
            }
            let pins = lock(&self.waiting).iter().map(|(pin, _)| *pin).collect();
            let answers = judge(pins).await;
            for ((_, sender), answer) in lock(&self.waiting).drain(..answers.len()).zip(answers) {
                // Nobody listens once the server has ended.
                let _ = sender.send(answer);
            }
        }
    }
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("no holder of the lock panics")
}
