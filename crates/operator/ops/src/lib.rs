//! What an operator does to a mesh, from the first key to a recovery.
//!
//! Everything starts from a [`MeshDir`]: one config file and the public documents beside it.
//!
//! Errors are for people, but a caller can downcast to [`Invalid`] and [`Unavailable`].
#![forbid(unsafe_code)]

pub mod asking;
pub mod cell;
pub mod checkup;
mod error;
pub mod export;
pub mod files;
pub mod hearsay;
pub mod manifests;
mod margin_advice;
pub mod merge;
pub mod orders;
pub mod placement;
pub mod policy;
pub mod reconcile;
pub mod records;
pub mod revocation;
pub mod rollout;
pub mod stores;
pub mod succession;
pub mod volumes;
pub mod waiting;

pub use error::{Invalid, Unavailable};
pub use records::mesh_dir::MeshDir;
pub use waiting::in_parallel;
