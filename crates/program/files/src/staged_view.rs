//! The volume with the staged changes over it. Nothing in it has been confirmed.

use crate::staging::{ReadNeed, Staging, Writes};
use std::ops::Bound;
use std::sync::RwLockReadGuard;
use tallyguard_sdk::{Error, KeyRange, Pairs};

pub(crate) struct StagedView<'a> {
    staged: RwLockReadGuard<'a, Writes>,
    staging: &'a Staging,
    pub need: ReadNeed,
}

impl<'a> StagedView<'a> {
    pub fn of(staging: &'a Staging) -> Self {
        Self { staged: staging.staged(), staging, need: ReadNeed::Vital }
    }

    /// Gives `look` the value of `key`, without copying it.
    pub fn with<T>(
        &self,
        key: &[u8],
        mut look: impl FnMut(Option<&[u8]>) -> T,
    ) -> Result<T, Error> {
        match self.staged.get(key) {
            Some(value) => Ok(look(value.as_deref())),
            None => self.staging.read(self.need, |view| look(view.get(key))),
        }
    }

    /// Gathers the place and value of each of `keys` that has one. No commit waits while it reads the disk.
    pub fn fetch<T>(
        self,
        keys: &[Vec<u8>],
        start: impl Fn() -> T,
        visit: impl Fn(&mut T, usize, &[u8]),
    ) -> Result<T, Error> {
        let (staging, need, mut first) = (self.staging, self.need, Some(self));
        staging.reading(need, || {
            let Self { staged, .. } = first.take().unwrap_or_else(|| Self::of(staging));
            staging.volume.read_unconfirmed(|view| {
                let (mut gathered, mut places) = (start(), Vec::new());
                for (at, key) in keys.iter().enumerate() {
                    match staged.get(key) {
                        Some(value) => value.iter().for_each(|it| visit(&mut gathered, at, it)),
                        None => places.push(at),
                    }
                }
                drop(staged);
                let stored = Vec::from_iter(places.iter().map(|&at| &keys[at]));
                view.get_many(&stored, |at, value| {
                    value.into_iter().for_each(|it| visit(&mut gathered, places[at], it));
                })?;
                Ok(gathered)
            })?
        })
    }

    /// Some keys of `range` with their values: all of them, or at least `enough`.
    pub fn scan(&self, range: &KeyRange, enough: usize) -> Result<Pairs, Error> {
        let mut found: Pairs = self.staging.read(self.need, |view| {
            let stored = view.range(range.clone()).filter(|it| !self.staged.contains_key(it.0));
            stored.take(enough).map(|(key, value)| (key.into(), value.into())).collect()
        })?;
        let staged =
            self.staged.range::<[u8], _>((Bound::Included(range.start()), Bound::Unbounded));
        let staged = staged.take_while(|(key, _)| range.contains(key));
        found.extend(staged.filter_map(|(key, it)| Some((key.clone(), it.clone()?))).take(enough));
        Ok(found)
    }
}
