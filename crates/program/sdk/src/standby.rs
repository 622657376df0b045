//! A boot that keeps up with the owner, and claims only when it may.

use crate::driver::Driver;
use crate::instance::{Purpose, StandbyState};
use crate::{Disk, Error, Link, Options, Volume};
use std::sync::{Arc, Weak};
use tallyguard_protocol::token::Credentials;

/// A launch that keeps the owner's state verified in memory, so that it can take over at once. It
/// serves, reveals and removes nothing until then.
///
/// Under `tallyguard run --standby`, [`open_in_enclave`](crate::open_in_enclave) does all of this by itself.
/// This type is for another disk, link or supervisor.
///
/// ```
/// use tallyguard_sdk::testbed::{MemoryDisk, MemoryMesh};
/// use tallyguard_sdk::{Error, Options, Standby};
///
/// let (mesh, disk) = (MemoryMesh::new(1), MemoryDisk::default());
/// let primary = mesh.open("keys", &disk)?;
/// let standby = Standby::start(mesh.launch("keys"), disk, mesh.link(), Options::default())?;
/// primary.put("key", "secret")?;
///
/// standby.control().promote(primary.epoch());
/// let successor = pollster::block_on(standby.open())?;
/// assert_eq!(successor.get("key").wait()?, Some("secret".into()));
/// assert_eq!(primary.get("key"), Err(Error::Fenced));
/// # Ok::<(), Error>(())
/// ```
pub struct Standby(pub(crate) Arc<Driver>);

/// Watches and promotes a [`Standby`] from any thread. It does not keep the standby alive.
#[derive(Debug, Clone)]
pub struct StandbyControl(Weak<Driver>);

impl Standby {
    /// Starts to follow the volume. `disk` must have each write by the time that it is acked.
    ///
    /// # Errors
    /// The alarm [`Refusal::NotAttested`](crate::Refusal::NotAttested), if `credentials` are not a program's.
    pub fn start(
        credentials: Credentials,
        disk: impl Disk,
        link: impl Link,
        options: Options,
    ) -> Result<Self, Error> {
        Driver::start(credentials, disk, link, options, Purpose::Standby).map(Self)
    }

    /// A handle for the supervisor.
    pub fn control(&self) -> StandbyControl {
        StandbyControl(Arc::downgrade(&self.0))
    }

    /// Resolves once it has claimed exactly the latest acked state. It claims when it is
    /// [promoted](StandbyControl::promote), if the volume is new, or once that has had no owner for a whole timeout.
    ///
    /// # Errors
    /// Those of [`Volume::open`]. Once the mesh has answered it, no outage ends the wait.
    pub async fn open(self) -> Result<Volume, Error> {
        Volume::claim(self.0).await
    }
}

impl StandbyControl {
    /// Lets the standby take the volume from the owner with this [epoch](Volume::epoch), and from no
    /// other. So a promotion that comes late or twice spares that owner's successor.
    pub fn promote(&self, epoch: u64) {
        if let Some(driver) = self.0.upgrade() {
            driver.tell(|state| state.instance.promote(epoch));
        }
    }

    /// Has the standby look now, if the owner has been writing much. Call it every 10 ms or so, and a
    /// takeover has only that long's writes to read, in place of a [`TICK`](crate::TICK)'s.
    pub fn keep_up(&self) {
        if let Some(driver) = self.0.upgrade() {
            driver.tell(|state| state.instance.keep_up());
        }
    }

    /// How far the standby has come.
    pub fn state(&self) -> StandbyState {
        let Some(driver) = self.0.upgrade() else { return StandbyState::Over };
        driver.lock().map_or(StandbyState::Over, |state| state.instance.standby_state())
    }
}

impl std::fmt::Debug for Standby {
    fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        f.debug_struct("Standby").finish_non_exhaustive()
    }
}
