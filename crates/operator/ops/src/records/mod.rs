//! What a mesh directory keeps about its cells, volumes and machines. Nothing here asks a node.

pub mod directory;
pub mod enrolment;
pub mod exported;
pub(crate) mod floor_advice;
pub(crate) mod floor_notes;
pub mod floor_records;
pub(crate) mod generations;
pub(crate) mod gone;
pub(crate) mod known_cells;
pub mod machines;
pub(crate) mod main_key;
pub mod mesh_dir;
pub mod names;
pub(crate) mod receipts;
pub mod register;
pub(crate) mod silences;
pub mod tags;
pub mod unanswered;
pub(crate) mod withdrawals;
