//! Which command a new name belongs to.
//!
//! A ticket stands for a request id, and so for a command and its retries. A name's cell keeps it until
//! the first boot, and the register for good.

use super::Newness;
use crate::MeshDir;
use crate::records::register::{Register, RegisterEntry};
use crate::volumes::births::{NewName, NotNew};
use anyhow::Result;
use std::collections::BTreeSet;
use tallyguard_protocol::naming::{EntryTicket, Tag};

/// The names that a command creates.
pub(super) struct HeldNames<'a> {
    mesh: &'a MeshDir,
    /// None unless it must be the only one to create them.
    pub request: Option<EntryTicket>,
    /// Those that the register had already, and that may be this request's.
    registered: BTreeSet<&'a String>,
}

impl<'a> HeldNames<'a> {
    /// Fails if the mesh directory shows that a name which is said to be new is another command's.
    pub fn begin(mesh: &'a MeshDir, volumes: &'a [String], newness: Newness) -> Result<Self> {
        let mut it = Self { mesh, request: None, registered: BTreeSet::new() };
        let Newness::All { request } = newness else { return Ok(it) };
        it.request = Some(EntryTicket::of_request(request));
        let mut register = Register::read(&mesh.path)?;
        for name in volumes {
            let Some(entry) = register.get(name)? else { continue };
            // A tagged name that the register has also has a record, whose ticket decides.
            if entry.request == it.request || Tag::ending(name).is_some() {
                it.registered.insert(name);
            }
            it.check_owns(name, &entry)?;
        }
        Ok(it)
    }

    /// For a name that the register has. Call it again under the register's lock.
    pub fn check_owns(&self, name: &String, entry: &RegisterEntry) -> Result<()> {
        let is_ours = match entry.request {
            None => self.registered.contains(name),
            request => request == self.request,
        };
        if is_ours || self.request.is_none() {
            return Ok(());
        }
        let born_in = entry.home.born_in.route();
        let cell = self.mesh.cell_on(born_in).map_or(born_in.to_string(), |it| it.name.to_string());
        Err(NotNew { name: name.clone(), cell }.with_advice())
    }

    /// Commands with no request id share their names.
    pub fn ticket(&self) -> EntryTicket {
        self.request.unwrap_or_else(|| EntryTicket::of_request(""))
    }

    pub fn new_name<'b>(&self, name: &'b String) -> NewName<'b> {
        NewName { name, is_registered: self.registered.contains(name) }
    }
}
