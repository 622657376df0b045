//! The thread that asks for the time, and stamps what has been spent.

use crate::agenda::{TimeAgenda, Unstamped};
use crate::servers::TimeServers;
use crate::tally::SpendTally;
use std::sync::Arc;
use std::time::Duration;
use std::{io, thread};
use tallyguard_sdk::{Error, Volume, with_signals_blocked};

/// Between two queries, however many spends there are.
const PAUSE: Duration = Duration::from_millis(500);

/// Keeps time for one volume's rules, on a thread of its own. No spend waits for a time server.
/// A new rule that finds records of an earlier launch waits for one query.
///
/// The thread ends once the clock and its rules have been dropped.
#[derive(Clone)]
pub struct Clock(pub(crate) Arc<RunningClock>);

pub(crate) struct RunningClock {
    pub volume: Volume,
    pub agenda: Arc<TimeAgenda>,
}

impl Clock {
    /// It asks the servers only while something is to be stamped, or some wait is running.
    ///
    /// # Errors
    /// [`Error::Io`] if no thread can be started.
    pub fn start(servers: TimeServers, volume: &Volume) -> Result<Self, Error> {
        let clock = RunningClock { volume: volume.clone(), agenda: Arc::default() };
        let stamper = Stamper { servers, volume: volume.clone(), agenda: clock.agenda.clone() };
        let thread = thread::Builder::new().name("tallyguard-time".into());
        with_signals_blocked(|| thread.spawn(move || stamper.run()))?;
        Ok(Self(Arc::new(clock)))
    }
}

impl Drop for RunningClock {
    fn drop(&mut self) {
        self.agenda.stop();
    }
}

struct Stamper {
    servers: TimeServers,
    volume: Volume,
    agenda: Arc<TimeAgenda>,
}

#[derive(Debug, thiserror::Error)]
enum StampFailure {
    #[error(transparent)]
    Servers(#[from] io::Error),
    #[error(transparent)]
    Volume(#[from] Error),
}

impl Stamper {
    fn run(&self) {
        let mut is_failing = false;
        while let Some(records) = self.agenda.next_query() {
            match self.stamp(&records) {
                Ok(()) => is_failing = false,
                Err(StampFailure::Volume(error)) if error.is_fatal() => return,
                Err(why) => {
                    if !std::mem::replace(&mut is_failing, true) {
                        tallyguard_sdk::tell_host(format_args!(
                            "warning: lockouts and limits may end late: {why}"
                        ));
                    }
                    self.agenda.ask_for_stamps(records);
                }
            }
            self.agenda.end_try(is_failing, PAUSE);
        }
    }

    fn stamp(&self, records: &Unstamped) -> Result<(), StampFailure> {
        // The upper bound holds only for what was acked before the query's nonce was made.
        let read = |key| self.volume.read(|view| Some(self.agenda.tally(view, key).ok()??.seen()));
        let reads: Vec<_> = records.keys().map(String::as_str).map(read).collect();
        let acked = reads.into_iter().map(|it| it.wait()).collect::<Result<Vec<_>, _>>()?;
        let bounds = self.servers.query()?;
        self.agenda.hear(bounds.lower);

        let mut writes = Vec::new();
        for ((key, &period), seen) in records.iter().zip(acked) {
            let Some(seen) = seen else { continue };
            if self
                .agenda
                .unsaved()
                .get_mut(key)
                .is_some_and(|it| it.stamp(seen, bounds.upper, period))
            {
                self.agenda.note_wait(bounds.upper, period);
            }
            writes.push(self.volume.transact(|tx| {
                let Some(mut tally) = SpendTally::load(tx, key)? else { return Ok(()) };
                if !tally.stamp(seen, bounds.upper, period) {
                    return Ok(());
                }
                self.agenda.note_wait(bounds.upper, period);
                tally.save(tx, key)
            }));
        }
        // Each is waited for, since a refused write that is dropped would end the instance.
        let failures: Vec<Error> = writes.into_iter().filter_map(|it| it.wait().err()).collect();
        failures.into_iter().next_back().map_or(Ok(()), |error| Err(error.into()))
    }
}
