//! The keys that a scan goes through.

use crate::format::entry::KeyChange;
use crate::segment::KeyBounds;

/// Some keys that follow each other in byte order. The default is all of them.
///
/// ```
/// use tallyguard_sdk::KeyRange;
///
/// let march = KeyRange::prefix("visit/").starting_at("visit/03").before("visit/04");
/// assert!(march.contains(b"visit/03-31") && !march.contains(b"visit/04"));
/// ```
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct KeyRange {
    start: Vec<u8>,
    end: Option<Vec<u8>>,
}

impl KeyRange {
    /// The keys that start with `prefix`.
    pub fn prefix(prefix: impl AsRef<[u8]>) -> Self {
        let start = prefix.as_ref().to_vec();
        let last = start.iter().rposition(|&byte| byte < u8::MAX);
        Self { end: last.map(|last| [&start[..last], &[start[last] + 1]].concat()), start }
    }

    /// Leaves out the keys before `key`.
    #[must_use]
    pub fn starting_at(self, key: impl AsRef<[u8]>) -> Self {
        Self { start: self.start.max(key.as_ref().to_vec()), ..self }
    }

    /// Leaves out `key` and those after it.
    #[must_use]
    pub fn before(self, key: impl AsRef<[u8]>) -> Self {
        Self { end: self.end.into_iter().chain([key.as_ref().to_vec()]).min(), ..self }
    }

    /// The least key that it can hold.
    pub fn start(&self) -> &[u8] {
        &self.start
    }

    /// Whether `key` is one of its keys.
    pub fn contains(&self, key: &[u8]) -> bool {
        self.start() <= key && self.ends_after(key)
    }

    pub(crate) fn bounds(&self) -> KeyBounds {
        KeyBounds::new(&self.start, self.end.as_deref())
    }

    pub(crate) fn ends_after(&self, key: &[u8]) -> bool {
        self.end.as_deref().is_none_or(|end| key < end)
    }

    /// Those of some sorted entries that it holds.
    pub(crate) fn select<'a, I: Iterator<Item = KeyChange<'a>>>(
        self,
        entries: I,
    ) -> impl Iterator<Item = KeyChange<'a>> + use<'a, I> {
        let (start, before_end) = (self.start, Self { start: Vec::new(), end: self.end });
        let from_start = entries.skip_while(move |entry| *entry.key < *start);
        from_start.take_while(move |entry| before_end.ends_after(entry.key))
    }
}
