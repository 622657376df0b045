//! What an operator does to a mesh, from the first key to a recovery.
//!
//! Everything starts from a [`MeshDir`]: one config file and the public documents beside it.
//! [`local::LocalMesh`] goes through the same steps on one machine, with throwaway keys.
//!
//! Errors are for people, but a caller can downcast to [`Invalid`] and [`Unavailable`].
#![forbid(unsafe_code)]

pub mod below_floors;
mod births;
pub mod cell;
pub mod checkup;
pub mod config;
pub mod data_dir;
mod deciding;
pub mod directory;
mod disk_history;
pub mod document;
mod elders;
pub mod enrolment;
mod error;
mod file_lock;
mod first_program;
pub mod floor_records;
pub mod floors;
pub mod founding;
pub mod gaps;
pub mod hearsay;
pub mod holder;
pub mod image;
pub mod install;
mod key_memory;
pub mod keys;
pub mod latest;
pub mod leader;
pub mod listing;
pub mod local;
mod local_holders;
mod lost_names;
pub mod machines;
mod main_key;
pub mod manifests;
pub mod merge;
mod mesh_dir;
pub mod move_harm;
pub mod moves;
pub mod names;
pub mod new_names;
pub mod node;
pub mod old_sdk;
pub mod order_checks;
pub mod orders;
mod pending;
pub mod planning;
pub mod progress;
mod receipts;
pub mod recovery;
pub mod register;
mod restart;
pub mod revocation;
mod seat_line;
pub mod siblings;
pub mod signing;
pub mod status;
mod submitted;
pub mod supervisor;
pub mod toml_text;
pub mod unanswered;
mod unlisted;
pub mod volume_list;
pub mod volumes;
mod waiting;

pub use error::{Invalid, Unavailable};
pub use mesh_dir::MeshDir;
pub use waiting::in_parallel;
