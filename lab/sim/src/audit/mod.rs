//! Invariants that no history can show, checked on every frame that the mesh takes or gives.
//!
//! | Module | Checks |
//! |---|---|
//! | `answers` | Each answer against its request, and against what was known when that arrived |
//! | `records` | All that cells have shown of one volume fits one history, in whatever order it came |
//! | `durability` | Enough nodes have synced what an answer shows |
//! | `inventories` | Each head lists a whole chain of files, none of which was dead under an earlier head |
//! | `fences` | A boot fences only if the disk that it last checked was sound |
//! | `floors` | A floor binds from its receipt on |
//! | `orders` | A refusal is final |
//! | `promotions` | A standby takes only the epoch that it was promoted at, or one with no owner |
//! | `events` | The record of claims, fencings and refusals |
//! | `identities` | One line of identities serves, and none lets in a node that was shut out |
//! | `members` | A member that parks and resumes forgets nothing, and is never two |
//! | `cells` | Recovery plans, dismissals, and where volumes end up |

mod answers;
mod cells;
mod durability;
mod events;
mod fences;
mod floors;
mod identities;
mod inventories;
mod members;
mod orders;
mod promotions;
mod records;

use crate::fleet::ProgramId;
pub use answers::Asked;
use std::collections::{BTreeMap, BTreeSet};
use tallyguard_protocol::ids::CellId;

#[derive(Default)]
pub struct Audit {
    volumes: BTreeMap<usize, records::Shown>,
    syncs: durability::Syncs,
    fences: BTreeMap<ProgramId, fences::FenceWatch>,
    floors: floors::Floors,
    identities: identities::Identities,
    inventories: inventories::Inventories,
    members: members::Members,
    orders: orders::Orders,
    events: events::Events,
    promotions: BTreeSet<(ProgramId, u64)>,
    /// The furthest term and index that an identity had applied when it told anyone anything.
    promised: BTreeMap<CellId, (u64, u64)>,
}
