//! Which command a new name belongs to.
//!
//! A ticket stands for a command and its retries. A tagged name's cell keeps it until the first boot. A
//! lone cell has no record by then, so there only the mesh directory can tell two commands apart.

use super::{Hints, Newness};
use crate::MeshDir;
use crate::files::document::create_dir;
use crate::records::entering::HeldNotes;
use crate::records::register::{Register, RegisterEntry};
use crate::volumes::births::{NewName, NotNew};
use anyhow::Result;
use std::collections::{BTreeMap, BTreeSet};
use std::path::{self, Path};
use std::time::Duration;
use tallyguard_daemon::logging::say;
use tallyguard_protocol::ids::Hash;
use tallyguard_protocol::naming::{EntryTicket, Tag};

/// A command's hold on its names, from before it changes anything until it has kept their manifests.
pub(super) struct HeldNames<'a> {
    mesh: &'a MeshDir,
    names: BTreeSet<&'a String>,
    /// The names that it creates.
    tickets: BTreeMap<&'a String, EntryTicket>,
    /// Whether it must be the only one to create them.
    is_exclusive: bool,
    /// The ticket of its request id, which the register keeps.
    pub request: Option<EntryTicket>,
    /// Those that the register had already, with no request id.
    registered: BTreeSet<&'a String>,
    notes: Option<HeldNotes>,
    out: Option<&'a Path>,
    timeout: Duration,
}

impl<'a> HeldNames<'a> {
    /// Fails if the mesh directory shows that a name which is said to be new is another command's.
    pub fn begin(
        mesh: &'a MeshDir,
        volumes: &'a [String],
        unlisted: &[&'a String],
        Hints { newness, out, timeout, .. }: Hints<'a>,
    ) -> Result<Self> {
        let mut it = Self {
            mesh,
            names: volumes.iter().collect(),
            tickets: BTreeMap::new(),
            is_exclusive: matches!(newness, Newness::All { .. }),
            request: None,
            registered: BTreeSet::new(),
            notes: None,
            out,
            timeout,
        };
        match newness {
            Newness::Unstated => {}
            Newness::Unlisted => {
                let shared = EntryTicket::of_request("");
                it.tickets = unlisted.iter().map(|&name| (name, shared)).collect();
            }
            Newness::All { request: Some(id) } => {
                let ticket = EntryTicket::of_request(id);
                (it.request, it.tickets) =
                    (Some(ticket), volumes.iter().map(|it| (it, ticket)).collect());
                // Its cell may yet show that it is this request's.
                it.check_register(|name| Tag::ending(name).is_some())?;
            }
            Newness::All { request: None } => {
                let names = it.names.clone();
                let check =
                    |begun: &BTreeSet<&String>| it.check_register(|name| begun.contains(name));
                let (notes, tickets) =
                    HeldNotes::begin(mesh, (&names, place(out)?), check, timeout)?;
                (it.notes, it.tickets) = (Some(notes), tickets);
            }
        }
        Ok(it)
    }

    fn check_register(&mut self, may_be_ours: impl Fn(&String) -> bool) -> Result<()> {
        let mut register = Register::read(&self.mesh.path)?;
        for &name in &self.names {
            let Some(entry) = register.get(name)? else { continue };
            if entry.request.is_none() && may_be_ours(name) {
                self.registered.insert(name);
            }
            self.check_owns(name, &entry)?;
        }
        Ok(())
    }

    /// For a name that the register has. Call it again under the register's lock.
    pub fn check_owns(&self, name: &String, entry: &RegisterEntry) -> Result<()> {
        let is_ours = match entry.request {
            None => self.registered.contains(name),
            request => request == self.request,
        };
        if is_ours || !self.is_exclusive {
            return Ok(());
        }
        let born_in = entry.home.born_in.route();
        let cell = self.mesh.cell_on(born_in).map_or(born_in.to_string(), |it| it.name.to_string());
        Err(NotNew { name: name.clone(), cell }.with_advice())
    }

    /// What to ask a cell for. None if the command does not create the name.
    pub fn new_name<'b>(&self, name: &'b String) -> Option<NewName<'b>> {
        let needs_proof = self.request.is_some() && self.registered.contains(name);
        self.tickets.get(name).map(|&ticket| NewName { name, ticket, needs_proof })
    }

    /// Has `keep` store the manifests. The names are then new to no command but the same request. If it
    /// is cut off, some may be stored, so only a command that would replace those counts as a retry.
    pub fn finish(self, keep: impl FnOnce() -> Result<()>) -> Result<()> {
        let notes = match self.notes {
            Some(notes) => {
                // A retry may still put right a directory that cannot be made.
                self.out.map(create_dir).transpose()?;
                notes
            }
            None => HeldNotes::of(self.mesh, &self.names, self.timeout)?,
        };
        let notes = notes.narrow_to(self.mesh, &self.names, place(self.out)?)?;
        keep()?;
        notes.end(self.mesh, &self.names)
    }

    /// Returns `why`. If that shows a name to be another command's, no note of it is left to pile up.
    pub fn fail(self, why: anyhow::Error) -> anyhow::Error {
        if let Some((notes, NotNew { name, .. })) = self.notes.zip(why.downcast_ref())
            && let Err(failure) = notes.end(self.mesh, &[name].into())
        {
            say(format_args!("warning: {failure:#}"));
        }
        why
    }
}

/// Stands for where a command puts its manifests.
fn place(out: Option<&Path>) -> Result<Hash> {
    let out = out.map(path::absolute).transpose()?.unwrap_or_default();
    let parts = Vec::from_iter(out.iter().map(|part| part.as_encoded_bytes()));
    Ok(Hash::of("tallyguard place of manifests", &parts))
}
