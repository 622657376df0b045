//! The inside of an enclave: all that trusted code gets from the machine it runs on.
//!
//! ```no_run
//! use tallyguard_enclave::{DefaultPlatform, Platform};
//!
//! let enclave = DefaultPlatform::default().enter()?;
//! println!("release {}", enclave.credentials.identity().manifest.security_version);
//! # Ok::<(), tallyguard_enclave::NotAttested>(())
//! ```
#![forbid(unsafe_code)]

pub mod channel;
mod dir;
pub mod enclosure;
mod file_id;
mod mount_source;
mod mount_table;
mod process;
pub mod stand_in;

pub use dir::{Dir, DirLock, DirSync, RemovedFile};
pub use file_id::FileId;
pub use mount_source::{BoundDirectory, MountOrigin};
pub use process::is_launched_process;
pub use stand_in::StandIn;

use tallyguard_protocol::token::Credentials;

/// The platform that this build's images run on. No other code names one, so a port changes this line.
pub type DefaultPlatform = stand_in::StandIn;

/// Whatever measures an enclave, vouches for it and keeps its memory from the host.
///
/// Only the stand-in implements it. A port to hardware needs more than this trait, as
/// `crates/common/enclave/porting.md` explains.
pub trait Platform {
    /// Collects this launch's credentials. Call it once, from the main thread, before anything
    /// reads standard input. It must call [`is_launched_process`], which binds them to this process.
    fn enter(self) -> Result<Enclave, NotAttested>;

    /// Lets the host know that this launch has begun to open its volume. No promise rests on it.
    fn report_opening() {}
}

/// One launch of a signed manifest.
#[derive(Debug)]
pub struct Enclave {
    /// From the platform. The host has not seen them.
    pub credentials: Credentials,
    /// From the host, so they may say where things are but never what to believe.
    pub settings: Vec<u8>,
    /// From the host, which may change anything in it at any time.
    pub dir: Dir,
}

/// Why [`Platform::enter`] gave no credentials.
#[derive(Debug, thiserror::Error)]
#[non_exhaustive]
pub enum NotAttested {
    #[error(
        "no platform launched this process as an enclave ({0}); start it with `tallyguard run`"
    )]
    NoPlatform(#[from] std::io::Error),
    #[error("this process has already collected its credentials, which a launch gets only once")]
    EnteredBefore,
}
