//! Which indexes are set aside, and what a statement that needs one is told.

use crate::storage::REBUILD_ON_DISK;
use crate::{Error, SqlErrorKind, code};
use std::collections::BTreeMap;
use std::ffi::{CStr, CString};
use tallyguard_sdk::Error::TooLarge;

/// The computed indexes and FTS tables that a connection's statements cannot reach.
#[derive(Clone, Default, PartialEq)]
pub enum IndexesAside {
    #[default]
    All,
    /// Each with why it could not be rebuilt, if that has been tried.
    Only(BTreeMap<CString, Option<Error>>),
}

impl IndexesAside {
    pub fn is_empty(&self) -> bool {
        matches!(self, Self::Only(indexes) if indexes.is_empty())
    }

    pub fn contains(&self, index: &CStr) -> bool {
        match self {
            Self::All => true,
            Self::Only(indexes) => indexes.contains_key(index),
        }
    }

    pub fn without(mut self, index: &CStr) -> Self {
        if let Self::Only(indexes) = &mut self {
            indexes.remove(index);
        }
        self
    }

    /// It is never a constraint's error, which a program would take for a verdict on its own row.
    pub fn refusal(&self, index: &CStr, is_fts: bool) -> Error {
        let cause = match self {
            Self::All => None,
            Self::Only(indexes) => indexes.get(index).cloned().flatten(),
        };
        if let Some(Error::Volume(TooLarge { what, found, limit })) = cause {
            let what = match what {
                "transaction" => "transaction that rebuilds this table's index from another SQLite",
                REBUILD_ON_DISK => what,
                _ => "volume, once this table's index from another SQLite is rebuilt,",
            };
            return TooLarge { what, found, limit }.into();
        }
        let code = cause.as_ref().and_then(Error::primary_code);
        let code = code.filter(|it| matches!(*it, code::BUSY | code::FULL)).unwrap_or(code::ERROR);
        let cause = cause.map_or("it has not been checked".into(), |it| it.to_string());
        let index = index.to_string_lossy();
        let (subject, advice) = match is_fts {
            true => (
                "the index of FTS table",
                "the table can be read, but not searched or changed; copy the rows to a new table",
            ),
            false => (
                "index",
                "its table can only be read; drop the index, or copy the rows to a new table",
            ),
        };
        SqlErrorKind::Sqlite(code).because(format!(
            "{subject} {index} comes from another SQLite and could not be rebuilt ({cause}), so \
             {advice}, or remove the cause and {} outside a transaction",
            if is_fts { "search it" } else { "run REINDEX" }
        ))
    }
}
