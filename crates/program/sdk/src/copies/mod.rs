//! A volume's disk when it has copies: the stores of its group.
//!
//! A *store* is the enclave on each host that keeps sealed files, and has no volume's key. A *receipt* is its
//! word that it has synced all that one digest needs. The owner sends each record to every store that holds
//! the volume, and advances once two zones have given receipts. A boot loads from any store that has the head.
//!
//! [`open_in_enclave`](crate::open_in_enclave) does all of this by itself if the manifest has copies.
//!
//! | To | Use |
//! |---|---|
//! | Reach the stores over another network | [`CopiesDisk`], with a [`StoreNetwork`] |
//! | Drive a volume with copies from a simulator | [`CopiesCore`], which has no socket or clock |

mod appends;
mod blocks;
mod boot_files;
mod core;
mod disk;
mod disputes;
mod links;
mod pings;
mod presence;
mod range;
mod search;
mod send_queue;
mod space;
mod stand_ins;
mod takeover_rule;

pub use crate::disk::{ContestedHead, Incumbent};
pub use core::CopiesCore;
pub use disk::{CopiesDisk, StoreInbox, StoreNetwork};
pub use links::{BlockTicket, CopiesOutput, LinkUse, StoreLinkId};
pub use tallyguard_copies::{BEAT_INTERVAL, FromStore, LinkRefusal, ToStore};
