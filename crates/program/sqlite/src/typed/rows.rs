//! Reading a result, which the call has already copied out.

use super::FromSql;
use crate::{Output, Result, SqlErrorKind, ValueRef};

/// A query's rows, one after another.
#[derive(Debug)]
pub struct Rows {
    row: Row,
    given: usize,
}

/// One row of a result.
#[derive(Debug)]
pub struct Row {
    output: Output,
    at: usize,
}

/// A column's number, from 0, or its name.
pub trait RowIndex: std::fmt::Debug {
    /// Its number in `output`, if it has one.
    fn find(&self, output: &Output) -> Option<usize>;
}

impl RowIndex for usize {
    fn find(&self, _: &Output) -> Option<usize> {
        Some(*self)
    }
}

impl RowIndex for &str {
    fn find(&self, output: &Output) -> Option<usize> {
        output.columns.iter().position(|column| column.name.eq_ignore_ascii_case(self))
    }
}

impl From<Output> for Rows {
    fn from(output: Output) -> Self {
        Self { row: Row { output, at: 0 }, given: 0 }
    }
}

impl Rows {
    /// The next row. It cannot fail, and gives a `Result` only as rusqlite's does.
    #[expect(clippy::should_implement_trait, reason = "a row borrows from this")]
    pub fn next(&mut self) -> Result<Option<&Row>> {
        Ok(self.advance())
    }

    /// What `convert` makes of each remaining row.
    pub fn mapped<T, E>(
        mut self,
        mut convert: impl FnMut(&Row) -> Result<T, E>,
    ) -> impl Iterator<Item = Result<T, E>> {
        std::iter::from_fn(move || self.advance().map(&mut convert))
    }

    fn advance(&mut self) -> Option<&Row> {
        (self.given < self.row.output.values.len()).then(|| {
            (self.row.at, self.given) = (self.given, self.given + 1);
            &self.row
        })
    }
}

impl Row {
    /// A column's value, as a `T`.
    pub fn get<I: RowIndex, T: FromSql>(&self, column: I) -> Result<T> {
        T::column_result(self.get_ref(column)?)
    }

    /// A column's value, as SQLite gave it.
    pub fn get_ref<I: RowIndex>(&self, column: I) -> Result<ValueRef<'_>> {
        let value = column.find(&self.output).and_then(|at| self.output.values.get(self.at, at));
        value.ok_or_else(|| {
            SqlErrorKind::Conversion.because(format!("there is no column {column:?}"))
        })
    }

    /// The result's columns.
    pub fn columns(&self) -> &[crate::Column] {
        &self.output.columns
    }
}
