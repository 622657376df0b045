//! Rust's types and rusqlite's common method names, on top of the calls that all languages share.

mod convert;
mod params;
mod removed;
mod rows;
mod statement;
mod transaction;

pub use convert::{FromSql, ToSql, ToSqlOutput};
pub use params::{Params, ParamsFromIter, params_from_iter};
#[expect(deprecated, reason = "these only say what to use instead")]
pub use removed::{Pipelined, Vfs, register};
pub use rows::{Row, RowIndex, Rows};
pub use statement::Statement;
pub use transaction::Transaction;
