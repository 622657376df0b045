//! The stand-in for enclave hardware: one trusted process on each machine.
//!
//! A host calls [`launch`]. The machine's [`Server`] checks the manifest, measures the image,
//! starts exactly those bytes and hands the new process its credentials over a private socket. The
//! operating system keeps the host from both of them; see [`Isolation`].

mod address;
mod admission;
mod client;
mod enclosure;
mod filter;
mod image;
mod isolation;
mod known_mounts;
mod messages;
mod public_etc;
mod resources;
mod sandbox;
mod secrets;
mod server;
pub mod shim;
mod shim_job;
#[allow(unsafe_code)]
mod sys;

pub use address::PlatformAddress;
pub use client::{LaunchSpec, Running, launch, ping};
pub use image::{MAX_IMAGE, Measurer, OWN_IMAGE, measure};
pub use isolation::{Isolation, host_command, host_command_under, tied_command};
pub use messages::{LaunchError, LaunchReport, LaunchRequest};
pub use secrets::{MachineSecrets, PlatformRoot};
pub use server::Server;
pub use shim::OnExit;
pub use sys::{SocketPeer, ignore_stray_signals, peer};
