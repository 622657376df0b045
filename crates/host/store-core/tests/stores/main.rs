//! Stores in a fleet, under made-up owners. The simulator runs them under the real SDK.

mod appends;
mod chaos;
mod fetching;
mod fitness;
mod groups;
mod known_issues;
mod many_volumes;
mod mending;
mod pen;
mod pieces;
mod revoked;
mod room;
mod touches;
mod vacancy;
mod world;
