//! One guess at a time for each account: a right one restores the budget that the next one draws on.

use std::collections::HashMap;
use std::sync::{Arc, Mutex, Weak};
use tokio::sync::OwnedMutexGuard;

type AccountLock = tokio::sync::Mutex<()>;

#[derive(Default)]
pub struct AccountTurns(Mutex<HashMap<String, Weak<AccountLock>>>);

impl AccountTurns {
    /// Those who wait are served in order.
    pub async fn take(&self, account: &str) -> OwnedMutexGuard<()> {
        self.lock_of(account).lock_owned().await
    }

    fn lock_of(&self, account: &str) -> Arc<AccountLock> {
        let mut locks = self.0.lock().expect("no holder of the lock panics");
        if let Some(lock) = locks.get(account).and_then(Weak::upgrade) {
            return lock;
        }
        if locks.len() == locks.capacity() {
            locks.retain(|_, lock| lock.strong_count() > 0);
            let in_use = locks.len();
            locks.reserve(in_use);
        }
        let lock = Arc::default();
        locks.insert(account.into(), Arc::downgrade(&lock));
        lock
    }
}
