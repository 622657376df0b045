//! Work that grows with a volume: its boot, the check of its content, and copies of its disk.
//!
//! Real programs do that on their own machines. Here it would stop every program of the shard, so
//! for a large volume each piece gets a thread. See `journal/benchmark-large-volumes.md`.

use super::port::{Address, Event};
use super::program::{Life, Program};
use super::shard::Context;
use super::{RECORD_OVERHEAD, STACK};
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};

/// A smaller volume boots in a few milliseconds, and a storm of them would need thousands of threads.
const LARGE: usize = 1 << 20;

/// What the shard does with the result of such work.
pub type Sequel = Box<dyn FnOnce(&mut Program, &mut Context) + Send>;

impl Program {
    /// Does `work`, and then `sequel` on the shard's thread. The program's script waits for both.
    pub fn aside<T: Send + 'static>(
        &mut self,
        cx: &mut Context,
        work: impl FnOnce() -> T + Send + 'static,
        sequel: impl FnOnce(&mut Self, T, &mut Context) + Send + 'static,
    ) {
        let [least, most] = cx.setup.plan.workload.fleet.value_bytes;
        if cx.witness.keys(self.number) * (least.midpoint(most) + RECORD_OVERHEAD) < LARGE {
            return sequel(self, work(), cx);
        }
        let (mailbox, address) = (cx.mailbox.clone(), Address { slot: self.slot, instance: 0 });
        let thread = std::thread::Builder::new().name("fleet-aside".into()).stack_size(STACK);
        let spawned = thread.spawn(move || {
            let outcome = catch_unwind(AssertUnwindSafe(work));
            let sequel: Sequel = Box::new(move |program, cx| {
                program.asides -= 1;
                sequel(program, outcome.unwrap_or_else(|panic| resume_unwind(panic)), cx);
                program.follow_script(cx);
            });
            mailbox.post(address, Event::Sequel(sequel));
        });
        match spawned {
            Ok(_) => self.asides += 1,
            Err(error) => cx.fail(error),
        }
    }

    /// Gives an instance an input. One that is booting may load its whole volume in that call, or
    /// wait for a thread that does.
    pub fn feed(&mut self, index: usize, cx: &mut Context, input: impl FnOnce() + Send + 'static) {
        match self.instances[index].life {
            Life::Booting(_) => self.aside(cx, input, |_, (), _| {}),
            Life::Open(_) => input(),
        }
    }
}
