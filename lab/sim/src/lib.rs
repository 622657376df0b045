//! A seeded, deterministic simulator that drives the real cores of the mesh, the relay and the SDK.
//!
//! It stands in for everything round them: clocks, links, disks, hosts and the fleet's operator.
//! One seed draws a `plan`, and plays a spell of chaos and then a calm in which all must heal.
//!
//! | Module | Job |
//! |---|---|
//! | `story` | One seed from start to end |
//! | `shrunk` | Seeds with tiny size limits |
//! | `world` | Virtual time and its events |
//! | `mesh` | Nodes, their links and their disks |
//! | `fleet` | Programs and their disks, agents, gateways and their connections |
//! | `operator` | Founding, orders and recovery |
//! | `faults` | What goes wrong |
//! | `calm` | What must work again afterwards |
//! | `copies` | Seeds of their own, for a volume with copies and its stores |
//! | `audit` | Checks on every answer, beside those that `tallyguard-check` makes on the history |
//!
//! # Faults
//!
//! | Target | Faults |
//! |---|---|
//! | Messages | Lost, late, repeated, corrupted, sent to the voter that lags most; old replies in answer to new requests; link resets; one-way and partial partitions |
//! | Nodes | Kills, power cuts, blackouts, pauses, clones; a voter that hears all but the leader; clocks that jump, stand or race; stalled, full and torn disks; cut or withheld logs in a recovery |
//! | Agents and gateways | Restarts, pauses and link resets |
//! | Programs | The same kills, cuts, pauses, clocks and disks as nodes; syncs that fail as on Linux; files that are damaged while in use; clones in one directory or on a copy; old, damaged and foreign disks |
//! | Volumes that spill, in a third of the seeds from 100,000 on | Kills, cuts and fences in spills and merges; segments that are damaged and put back; reads that outlast merges |
//! | The operator's actions | Permits, seats, the number of voters, upgrades, floors, revoked machines, destruction, moves, halts and recoveries; replayed orders and halts; a stolen signing key, and one of another mesh |
//! | Releases, in every eighth seed | Cells of level 2 or 3, most of which are upgraded one node at a time in the chaos |
//! | Keepers, in half of the seeds of each kind | Nodes stopped at any turn, alone, all at once or in an unpaced rollout; killed, cloned, hidden, withheld and retired keepers; replayed batons; old disks and old releases for a resuming launch; recoveries beside parked members, which hosts then resume |
//! | The operator's mistakes, in every fourth seed | Foundings and recoveries cut off or abandoned at any step, with their nodes left running; a second laptop, and copied or restored directories; lost holders' records; revocations while the cell is closed; restored logs and old backups; seats left out; retired machines that answer; power cuts during an order |
//!
//! # Checks
//!
//! The simulator also checks what no history shows:
//!
//! - No ack leaves before a majority of the voters has synced that advance or a higher one. During
//!   joint consensus, that means a majority of both sets. A majority of the cell's latest voters
//!   holds whatever an answer shows, and still does after each change of voters.
//! - Every answer names the latest owner. A `head` from anyone but the owner shows every write that
//!   was acked before it arrived.
//! - Each claim, move and recovery starts from every write that an earlier owner has acked, even if
//!   that ack comes later. No command that could still succeed is refused.
//! - After a floor's receipt, a retired program gets only refusals, and what it sends never becomes
//!   a head.
//! - No counter labels two states, even unacked ones. At most one cell answers for a volume.
//! - A cell whose majority is dead answers nothing until it is recovered. No current voter is told
//!   to exit.
//! - Confirmed identities form one line. One that is not activated answers, exports and deletes
//!   nothing, and none gives its secret to a node that was shut out. The root holders sign any plan
//!   whose stated assumption is true, and no write may be lost.
//! - No plan calls a whole log damaged. One that needs no `--accept-damage` loses nothing to old or
//!   cut logs that others' marks show up.
//! - No node with all its links obeys a signing key's halt, and none obeys a halt that the roots have
//!   withdrawn or that is over a day old. No cell obeys a key of another mesh.
//! - A baton goes to one launch, never of a lower release, and never beside its member's end file. A
//!   resumed member has forgotten no term or vote, uses no number twice, and votes in no round by an
//!   older state. No retired key gets the secret, and no cell resumes once it has a successor.
//! - No node is sent a message above the level that it reads.
//! - A program ends with an alarm only for a cause. The last owner's disk is never refused.
//! - In the calm, a cell with a live majority regains all its voters by itself, and one without
//!   recovers from honest disks. Every move ends, and every volume boots and takes a write. In half
//!   of the seeds it must do that with a minority of the nodes out for good.
//! - In half of the ordinary seeds only a minority is ever dead at once. There the cell must never
//!   close, however many of its nodes park.
#![forbid(unsafe_code)]

mod audit;
mod calm;
mod copies;
mod faults;
mod fleet;
mod hard;
mod keys;
mod mesh;
mod operator;
mod parking;
mod plan;
mod rng;
mod shrunk;
mod story;
mod sweep;
#[cfg(test)]
mod tests;
mod world;

pub use copies::{CopiesSummary, sweep_copies};
pub use hard::Hard;
pub use story::{Run, run};
pub use sweep::{Failure, Limits, Summary, sweep};
