//! Visits every state that one volume can reach in a small cell, and checks the promises in each.
//!
//! The state machine, coordinator, acceptor, submitter and bootstrap node are the real ones. Raft
//! is a committed log that each voter applies at its own pace. A message takes any time, or never
//! arrives.
//!
//! | Module | Job |
//! |---|---|
//! | `scenario` | What programs and the operator do in one search |
//! | `logs`, `voters` | The real code, run once for each distinct input |
//! | `world` | One state of everything, and the steps that lead on from it |
//! | `promises`, `recovery` | What must hold of each answer, entry and state |
//! | `search` | The walk over all states |
//!
//! In every state, these must hold:
//!
//! - A recovery from any majority's logs keeps every write that was acked or shown. So does one
//!   from cut copies of the committed log, if one holder was honest, and no other program or older
//!   version may claim that write.
//! - A head has every write that was acked before it was asked for, and all answers lie on one
//!   chain.
//! - Nothing is acked or confirmed for a request that came after its sender was fenced or shut out.
//! - A refusal stays true, counters only rise, and one cell at most holds the volume.
//! - With any minority dead from then on, the rest answer every request and end every freeze and
//!   drain.

mod interned;
mod logs;
mod promises;
mod recovery;
mod scenario;
mod search;
mod tests;
mod voters;
mod world;
