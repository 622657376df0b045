//! The volume with the staged changes over it. Nothing in it has been confirmed.

use crate::staging::{Staging, Writes};
use std::ops::Bound;
use std::sync::RwLockReadGuard;
use tallyguard_sdk::{Error, KeyRange, Pairs};

pub(crate) struct StagedView<'a> {
    pub staged: RwLockReadGuard<'a, Writes>,
    pub staging: &'a Staging,
}

impl StagedView<'_> {
    /// Gives `look` the value of `key`, without copying it.
    pub fn with<T>(
        &self,
        key: &[u8],
        mut look: impl FnMut(Option<&[u8]>) -> T,
    ) -> Result<T, Error> {
        match self.staged.get(key) {
            Some(value) => Ok(look(value.as_deref())),
            None => self.staging.read(|view| look(view.get(key))),
        }
    }

    /// The values of `keys`, where an absent one is empty. No commit waits while it reads the disk.
    pub fn fetch(self, keys: &[Vec<u8>]) -> Result<Vec<Vec<u8>>, Error> {
        let (staging, mut first) = (self.staging, Some(self));
        staging.reading(|| {
            let Self { staged, .. } = first.take().unwrap_or_else(|| staging.view());
            staging.volume.read_unconfirmed(|view| {
                let newer = Vec::from_iter(keys.iter().map(|key| staged.get(key).cloned()));
                drop(staged);
                let stored = |key| view.get(key).map(<[u8]>::to_vec);
                let values =
                    keys.iter().zip(newer).map(|(key, it)| it.unwrap_or_else(|| stored(key)));
                values.map(Option::unwrap_or_default).collect()
            })
        })
    }

    /// Some keys of `range` with their values: all of them, or at least `enough`.
    pub fn scan(&self, range: &KeyRange, enough: usize) -> Result<Pairs, Error> {
        let mut found: Pairs = self.staging.read(|view| {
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
