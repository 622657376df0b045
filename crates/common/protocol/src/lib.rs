//! What programs, hosts, nodes and operators say to each other, and the rules for believing it.
//!
//! Nothing here touches a socket, a disk or a clock. A good reading order:
//!
//! 1. [`record`]: what the mesh keeps for a volume, and the commands that change it.
//! 2. [`frame`] and [`handshake`]: how a program asks, and why it can believe the answer.
//! 3. [`authority`], [`manifest`] and [`token`]: the chain from the root keys to one launch.
//! 4. [`cell`], [`founding`], [`activation`] and [`order`]: how a cell starts, recovers and is steered.
//! 5. [`group`] and [`store_link`]: who may keep a volume's copies, and how it proves that.
#![forbid(unsafe_code)]

pub mod activation;
pub mod admin;
pub mod authority;
pub mod cell;
pub mod census;
pub mod cipher;
pub mod copied_volume;
pub mod dating;
pub mod disk;
pub mod duty;
pub mod envelope;
pub mod event;
pub mod floors;
pub mod founding;
pub mod frame;
pub mod group;
pub mod handshake;
pub mod head_reader;
pub mod ids;
pub mod keys;
pub mod leavers;
pub mod limits;
pub mod manifest;
pub mod naming;
pub mod newcomers;
pub mod order;
pub mod parking;
pub mod planted;
pub mod record;
pub mod revoked_page;
pub mod short_reply;
mod signature_cache;
pub mod signed;
pub mod status;
pub mod store_link;
pub mod store_settings;
#[cfg(feature = "testbed")]
pub mod testbed;
pub mod timing;
pub mod token;
pub mod transfer;
pub mod wire;
pub mod zone_margin;

#[cfg(doc)]
#[doc = include_str!("wire-format.md")]
pub mod wire_format {}
