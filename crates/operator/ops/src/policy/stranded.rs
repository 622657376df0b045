//! Counting the volumes that a floor would stop.
//!
//! The cell lists its volumes, and the register knows only what this directory has signed. So a volume
//! that the cell has and the register lacks counts as one without a manifest.

use crate::asking::listing::VolumePages;
use crate::cell::Cell;
use crate::records::register::{Register, RegisterEntry};
use anyhow::{Context, Result};
use std::fmt;
use tallyguard_protocol::admin::ListedState;
use tallyguard_protocol::ids::ProgramId;

/// The floor that is about to rise.
#[derive(Clone, Copy)]
pub(super) enum Bar<'a> {
    Signer(u32),
    Program(&'a str, u32),
}

pub(super) enum Stranded {
    /// Only the register's volumes are counted.
    Unasked {
        unsigned: usize,
    },
    Listed {
        unsigned: usize,
        booted_below: usize,
    },
}

impl Bar<'_> {
    /// Whether this directory has signed a manifest that meets it. None for another program's volume.
    fn is_met_by(self, entry: &RegisterEntry) -> Option<bool> {
        match self {
            Self::Signer(serial) => Some(entry.signer_serial >= serial),
            Self::Program(program, version) => (entry.program.as_deref() == Some(program))
                .then_some(entry.security_version >= version),
        }
    }
}

impl Stranded {
    pub fn count(
        register: &Register,
        cell: &Cell,
        volumes: Option<VolumePages>,
        bar: Bar,
    ) -> Result<Self> {
        let lineage = cell.rules()?.lineage();
        let judge = |entry: &RegisterEntry| (bar.is_met_by(entry), entry.home.kept_by == lineage);
        let is_stranded =
            |&(is_met, is_here): &(Option<bool>, bool)| is_here && is_met == Some(false);
        let Some(mut pages) = volumes else {
            return Ok(Self::Unasked {
                unsigned: register.count(|entry| is_stranded(&judge(entry)))?,
            });
        };
        let mut signed = register.by_id(|entry| Some(judge(entry)))?;
        let (mut unsigned, mut booted_below) = (0, 0);
        while let Some(page) = pages.next_page().context("cannot list the cell's volumes")? {
            for listed in page {
                let is_met = signed.remove(&listed.volume).map(|(is_met, _)| is_met);
                let ListedState::Live { security_version } = listed.state else { continue };
                let is_at_risk = match (bar, listed.program) {
                    (Bar::Signer(_), _) => true,
                    (Bar::Program(program, version), Some(its)) => {
                        let is_below = its == ProgramId::new(program) && security_version < version;
                        booted_below += usize::from(is_below && listed.machine.is_some());
                        is_below
                    }
                    // It has yet to boot, so only the register can show that it is another program's.
                    (Bar::Program(..), None) => is_met != Some(None),
                };
                unsigned += usize::from(is_at_risk && is_met != Some(Some(true)));
            }
        }
        // These have been signed for, and have no record yet.
        unsigned += signed.into_values().filter(is_stranded).count();
        Ok(Self::Listed { unsigned, booted_below })
    }
}

impl fmt::Display for Stranded {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        match *self {
            Self::Unasked { unsigned } => {
                match unsigned {
                    0 => {
                        write!(f, "Every volume that was signed here has a manifest that meets it.")
                    }
                    count => write!(
                        f,
                        "Of the volumes that were signed here, {count} have no manifest that meets it."
                    ),
                }?;
                f.write_str(
                    " The cell has NOT listed its volumes, so any that another mesh directory \
                     created were not checked, and may stop.",
                )
            }
            Self::Listed { unsigned, booted_below } => {
                write!(
                    f,
                    "{unsigned} of the cell's volumes have no manifest that meets it yet, as far as \
                     this mesh directory knows."
                )?;
                match booted_below {
                    0 => Ok(()),
                    count => {
                        write!(f, " {count} last booted below it, and stop if they still run.")
                    }
                }
            }
        }
    }
}
