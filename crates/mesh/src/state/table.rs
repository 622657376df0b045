//! Every volume's row, laid out so that a snapshot copies almost nothing.

use super::Row;
use serde::{Deserialize, Serialize};
use std::sync::Arc;
use tallyguard_protocol::ids::VolumeId;
use tallyguard_protocol::record::Standing;

const PAGE_ROWS: usize = 256;

/// A clone shares its pages. A later change copies only the page that it touches.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub(crate) struct Rows(Vec<Arc<Vec<(VolumeId, Row)>>>);

impl Rows {
    pub fn len(&self) -> u64 {
        self.0.iter().map(|page| page.len() as u64).sum()
    }

    pub fn standings_mut(&mut self) -> impl Iterator<Item = &mut Standing> {
        self.0.iter_mut().flat_map(Arc::make_mut).map(|(_, row)| &mut row.standing)
    }
}

/// Finds a volume's page and row. It is rebuilt from the rows, so snapshots leave it out.
#[derive(Debug, Clone, Default)]
pub(crate) struct Index(foldhash::HashMap<VolumeId, (u32, u32)>);

impl Index {
    pub fn new(rows: &Rows) -> Self {
        let mut index = Self::default();
        index.0.reserve(rows.len() as usize);
        for (page, rows) in (0..).zip(&rows.0) {
            index.0.extend((0..).zip(rows.iter()).map(|(row, &(volume, _))| (volume, (page, row))));
        }
        index
    }

    pub fn get<'a>(&self, rows: &'a Rows, volume: VolumeId) -> &'a Row {
        self.0
            .get(&volume)
            .map_or(&Row::UNKNOWN, |&(page, row)| &rows.0[page as usize][row as usize].1)
    }

    /// Pulls these volumes' rows into the cache. Each lookup misses it twice, and in loops this
    /// short the processor overlaps the misses, which one update after another would not allow.
    pub fn prefetch(&self, rows: &Rows, volumes: impl Iterator<Item = VolumeId>) {
        let places: Vec<_> = volumes.filter_map(|volume| self.0.get(&volume)).collect();
        for &(page, row) in places {
            let (_, Row { standing, binding, .. }) = rows.0[page as usize][row as usize];
            std::hint::black_box((standing, binding));
        }
    }

    pub fn set(&mut self, rows: &mut Rows, volume: VolumeId, to: Row) {
        if let Some(&(page, row)) = self.0.get(&volume) {
            Arc::make_mut(&mut rows.0[page as usize])[row as usize].1 = to;
            return;
        }
        if rows.0.last().is_none_or(|page| page.len() == PAGE_ROWS) {
            rows.0.push(Arc::default());
        }
        let page = rows.0.len() - 1;
        self.0.insert(volume, (page as u32, rows.0[page].len() as u32));
        Arc::make_mut(&mut rows.0[page]).push((volume, to));
    }
}
