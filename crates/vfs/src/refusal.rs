//! A body that has met an outage is refused until it returns, so it must not be told to try again
//! for ever. Other coroutines of its thread get the same refusals, and for them that advice is true.
//! Nothing tells the two apart, so the advice ends once it has failed for long.

use std::time::{Duration, Instant};
use tallyguard_sdk::{Code, Error};

/// The time starts after the tries, so that neither a slow body nor a busy thread is enough.
const TRIES: u32 = 10;
const PATIENCE: Duration = Duration::from_secs(10);

const FUTILE: &str = "a body on this thread has met an outage, and trying again cannot help until \
                      it has returned; let it return, and repeat its whole call";

/// The mesh's first failure of a statement that a body had to wait for.
pub(crate) struct HeldRefusal {
    pub error: Error,
    tries: u32,
    futile_from: Option<Instant>,
}

impl HeldRefusal {
    pub fn new(error: Error) -> Self {
        Self { error, tries: 0, futile_from: None }
    }

    /// The error of a later step.
    pub fn repeat(&mut self, now: Instant) -> Error {
        // Whatever became of the earlier statement, this one does nothing.
        let cause = match &self.error {
            Error::InDoubt(cause) => cause,
            cause => cause,
        };
        self.tries = self.tries.saturating_add(1);
        let is_futile =
            self.tries >= TRIES && now >= *self.futile_from.get_or_insert(now + PATIENCE);
        match is_futile && cause.code() == Code::Unavailable {
            true => Error::BadRequest(FUTILE.into()),
            false => cause.clone(),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_outage_becomes_futile_only_after_both_the_tries_and_the_time() {
        let outage = Error::Unavailable(tallyguard_sdk::Stall::Timeout);
        let mut refusal = HeldRefusal::new(Error::InDoubt(outage.clone().into()));
        let mut now = Instant::now();
        for _ in 0..TRIES {
            now += PATIENCE;
            assert_eq!(refusal.repeat(now), outage);
        }
        assert!((0..1000).all(|_| refusal.repeat(now + PATIENCE / 2) == outage));
        assert_eq!(refusal.repeat(now + PATIENCE).code(), Code::BadRequest);
        assert!(refusal.error.in_doubt());
    }
}
