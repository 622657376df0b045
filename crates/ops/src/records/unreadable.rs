//! The seats that have offered no log of an unconfirmed successor, though they had its charter. With
//! the old charter a node sees only its files' names, and cannot tell that they are torn.

use crate::cell::Cell;
use crate::files::document::{create_dir, exists, replace_file};
use anyhow::{Context, Result};
use std::path::PathBuf;
use tallyguard_protocol::ids::{CellId, SeatId};

fn dir(cell: &Cell) -> PathBuf {
    cell.dir.join("unreadable")
}

fn path(cell: &Cell, successor: CellId, seat: SeatId) -> PathBuf {
    dir(cell).join(format!("{successor:.16}-{seat}"))
}

/// Replaces what the seat has shown before.
pub(crate) fn note(cell: &Cell, successor: CellId, seat: SeatId, has_log: bool) -> Result<()> {
    let path = path(cell, successor, seat);
    if !has_log {
        create_dir(&dir(cell))?;
        replace_file(&path, &[], false)?;
    } else if exists(&path)? {
        std::fs::remove_file(&path).with_context(|| format!("cannot remove {path:?}"))?;
    }
    Ok(())
}

pub(crate) fn is_noted(cell: &Cell, successor: CellId, seat: SeatId) -> bool {
    path(cell, successor, seat).exists()
}

pub(crate) fn forget(cell: &Cell) -> Result<()> {
    let dir = dir(cell);
    if exists(&dir)? {
        std::fs::remove_dir_all(&dir).with_context(|| format!("cannot remove {dir:?}"))?;
    }
    Ok(())
}
