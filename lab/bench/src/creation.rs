//! Creating a run's volumes in a mesh of several cells, as an operator must.

use crate::fleet::Setup;
use crate::options::Running;
use crate::site::Site;
use anyhow::{Context, Result};
use std::path::PathBuf;
use std::time::Duration;
use tallyguard_ops::asking::gaps;
use tallyguard_ops::files::document::{exists, read_text, replace_file};
use tallyguard_ops::volumes::births::{self, NewName, NotNew};
use tallyguard_ops::volumes::full_names::TaggedCell;
use tallyguard_ops::volumes::tagging;
use tallyguard_ops::{in_parallel, invalid};
use tallyguard_protocol::naming::{EntryTicket, Tag};
use tallyguard_protocol::order::BENCHMARK_PROGRAM;

const TIMEOUT: Duration = Duration::from_secs(60);

/// A recovery changes a cell's tag, so a run that resumes needs those that it began with.
fn saved_tags(running: Option<&Running>) -> Option<PathBuf> {
    Some(running?.journal.as_ref()?.with_added_extension("tags"))
}

impl Site {
    /// Learns what ends the names in each cell. It first tags a mesh of its own that has several.
    pub fn find_tags(&mut self, running: Option<&Running>) -> Result<()> {
        let tags: Vec<Tag> = match saved_tags(running) {
            Some(path) if running.is_some_and(|it| it.resume) => match exists(&path)? {
                true => {
                    let tags = read_text(&path)?.lines().map(Tag::ending).collect::<Option<_>>();
                    tags.with_context(|| format!("{path:?} is damaged"))?
                }
                false => Vec::new(),
            },
            path => {
                let tags = self.ask_for_tags(running.is_none())?;
                let lines = String::from_iter(tags.iter().map(|tag| format!("{tag}\n")));
                let path = path.filter(|_| !tags.is_empty());
                path.map_or(Ok(()), |path| replace_file(&path, lines.as_bytes(), false))?;
                tags
            }
        };
        self.cells.iter_mut().zip(tags).for_each(|(cell, tag)| cell.tag = Some(tag));
        Ok(())
    }

    fn ask_for_tags(&self, is_own: bool) -> Result<Vec<Tag>> {
        if is_own && self.cells.len() > 1 {
            tagging::tag_local_mesh(&self.dir, &self.signer, TIMEOUT)?;
        }
        if !gaps::needs_tags(&self.dir)? {
            return Ok(Vec::new());
        }
        let tags = in_parallel(self.dir.cells(), |cell| Ok(TaggedCell::ask(cell, TIMEOUT)?.tag));
        tags.into_iter().collect()
    }
}

impl Setup<'_> {
    /// Enters this part's volumes in the cells that have a tag.
    pub fn create_volumes(&self) -> Result<()> {
        let (workload, site) = (&self.plan.workload, self.site);
        let ticket = EntryTicket::of_request(BENCHMARK_PROGRAM);
        let enter = |(number, cell): (usize, _)| {
            let Some(tag) = site.cells[number].tag else { return Ok(()) };
            let is_ours =
                |&it: &usize| self.cell_of(it) == number && self.has_host(workload.host_of(it));
            let programs = (0..workload.fleet.programs).filter(is_ours);
            let names = Vec::from_iter(programs.map(|it| tag.name(&self.volume_of(it))));
            let new = |name| NewName { name, is_registered: false };
            let names = Vec::from_iter(names.iter().map(new));
            births::create(
                &site.dir,
                &site.signer,
                &cell,
                (&names, Some(BENCHMARK_PROGRAM), ticket),
                TIMEOUT,
            )
        };
        let entered = in_parallel(site.dir.cells().into_iter().enumerate(), enter);
        entered.into_iter().collect::<Result<()>>().map_err(|error| match error.downcast_ref() {
            Some(NotNew { name, .. }) => {
                invalid!("an earlier run used {name:?}; give this one another name")
            }
            None => error,
        })
    }
}
