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

mod interned;
mod logs;
mod promises;
mod recovery;
mod scenario;
mod search;
mod tests;
mod voters;
mod world;
