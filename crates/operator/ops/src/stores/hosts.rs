//! The hosts that the config lists, with their keys and their stores' addresses.

use crate::files::config::{HostConfig, Name};
use crate::records::floor_records;
use crate::records::mesh_dir::CONFIG;
use crate::{MeshDir, invalid};
use anyhow::Result;
use std::ops::Deref;
use tallyguard_protocol::group::StoreGroup;
use tallyguard_protocol::ids::{MachineTag, PublicKey};

#[derive(Debug, Clone, PartialEq)]
pub struct StoreHost {
    pub key: PublicKey,
    pub config: HostConfig,
}

impl StoreHost {
    pub fn of(mesh: &MeshDir, config: &HostConfig) -> Result<Self> {
        Ok(Self { key: mesh.machine(&config.machine)?, config: config.clone() })
    }

    pub fn named(mesh: &MeshDir, name: &Name) -> Result<Self> {
        let found = mesh.config.hosts.iter().find(|host| host.machine == *name);
        Self::of(
            mesh,
            found.ok_or_else(|| invalid!("{CONFIG} has no [[host]] with machine = \"{name}\""))?,
        )
    }
}

impl Deref for StoreHost {
    type Target = HostConfig;

    fn deref(&self) -> &HostConfig {
        &self.config
    }
}

/// In the config's order.
#[derive(Debug, Clone)]
pub struct StoreHosts(pub Vec<StoreHost>);

impl StoreHosts {
    /// It fails if the key of one cannot be read.
    pub fn of(mesh: &MeshDir) -> Result<Self> {
        mesh.config.hosts.iter().map(|it| StoreHost::of(mesh, it)).collect::<Result<_>>().map(Self)
    }

    /// For a launch, which some other host's missing key must not stop.
    pub fn with_keys_in(mesh: &MeshDir) -> Self {
        Self(mesh.config.hosts.iter().filter_map(|it| StoreHost::of(mesh, it).ok()).collect())
    }

    /// Those that are neither draining nor revoked.
    pub fn staying(mesh: &MeshDir) -> Result<Self> {
        let revoked = floor_records::all_on_file(&mesh.path)?.revoked;
        let mut hosts = Self::of(mesh)?;
        hosts.0.retain(|host| !host.draining && !revoked.contains(&MachineTag::new(host.key)));
        Ok(hosts)
    }

    pub fn with_key(&self, key: PublicKey) -> Option<&StoreHost> {
        self.0.iter().find(|host| host.key == key)
    }

    /// Its name, or the start of its key if the config no longer lists it.
    pub fn name_of(&self, key: PublicKey) -> String {
        self.with_key(key).map_or_else(|| format!("{key:.16}"), |host| host.machine.to_string())
    }

    pub fn only_in(mut self, group: &StoreGroup) -> Self {
        self.0.retain(|host| group.zone_of(host.key).is_some());
        self
    }
}
