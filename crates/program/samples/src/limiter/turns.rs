//! Guesses at one account take turns, since a right one restores the budget that the next draws on.
//! Whoever has the turn also answers those that wait, so that they share its writes.

use serde_json::Value;
use std::collections::{HashMap, VecDeque};
use std::sync::{Mutex, MutexGuard};
use tallyguard_sdk::Error;
use tallyguard_sdk::protocol::Hash;
use tokio::sync::oneshot;

/// A guess's PIN, or None for other work. It is sent its answer, or None when it has the turn.
type WaitingGuess = (Option<Hash>, oneshot::Sender<Option<Result<Value, Error>>>);

/// An account is here while a guess has its turn.
#[derive(Default)]
pub struct AccountQueues(Mutex<HashMap<String, VecDeque<WaitingGuess>>>);

impl AccountQueues {
    /// `judge` is shown this guess and those behind it. It answers one or more of the first.
    ///
    /// Drop this future only when the server ends, since it may have the turn.
    pub async fn answer<F: Future<Output = Vec<Result<Value, Error>>>>(
        &self,
        account: &str,
        pin: Hash,
        judge: impl FnOnce(Vec<Hash>) -> F,
    ) -> Result<Value, Error> {
        let mut pins = vec![pin];
        if let Some(told) = self.join(account, Some(pin)) {
            if let Some(answer) = told.await.map_err(|_| Error::Closed)? {
                return answer;
            }
            pins.extend(lock(&self.0)[account].iter().map_while(|(pin, _)| *pin));
        }
        let mut answers = judge(pins).await.into_iter();
        let own = answers.next().expect("the first guess is answered");
        self.pass_on(account, answers);
        own
    }

    /// Does `work` in a turn that it shares with no guess. The same holds for dropping it.
    pub async fn alone(
        &self,
        account: &str,
        work: impl Future<Output = Result<Value, Error>>,
    ) -> Result<Value, Error> {
        if let Some(told) = self.join(account, None) {
            told.await.map_err(|_| Error::Closed)?;
        }
        let answer = work.await;
        self.pass_on(account, std::iter::empty());
        answer
    }

    /// None if it has the turn at once.
    fn join(
        &self,
        account: &str,
        pin: Option<Hash>,
    ) -> Option<oneshot::Receiver<Option<Result<Value, Error>>>> {
        let mut queues = lock(&self.0);
        let Some(waiting) = queues.get_mut(account) else {
            queues.insert(account.into(), VecDeque::new());
            return None;
        };
        let (sender, told) = oneshot::channel();
        waiting.push_back((pin, sender));
        Some(told)
    }

    /// The turn goes first, so that the next charge is under way while the answers are sent.
    fn pass_on(&self, account: &str, answers: impl ExactSizeIterator<Item = Result<Value, Error>>) {
        let mut queues = lock(&self.0);
        let waiting = queues.get_mut(account).expect("this guess has the turn");
        let next = waiting.remove(answers.len()).map(|next| (next, None));
        let is_last = next.is_none();
        let answered = waiting.drain(..answers.len()).zip(answers.map(Some));
        for ((_, sender), news) in next.into_iter().chain(answered) {
            // Nobody listens once the server has ended.
            let _ = sender.send(news);
        }
        if is_last {
            queues.remove(account);
        }
    }
}

pub fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("no holder of the lock panics")
}
