//! Reading a result, a batch of rows at a time.

use super::FromSql;
use crate::{Error, MoreRows, Output, Result, SqlErrorKind, Streamed, ValueRef};

/// A query's rows, one after another.
#[derive(Debug)]
pub struct Rows {
    row: Row,
    given: usize,
    more: Option<MoreRows>,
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
        (output, None).into()
    }
}

impl From<Streamed> for Rows {
    fn from((output, more): Streamed) -> Self {
        Self { row: Row { output, at: 0 }, given: 0, more }
    }
}

impl Rows {
    /// The next row. Past the first 1 MiB of rows it can fail, as [`MoreRows::fetch`] does.
    #[expect(clippy::should_implement_trait, reason = "a row borrows from this")]
    pub fn next(&mut self) -> Result<Option<&Row>> {
        if self.given == self.row.output.values.len() {
            let Some(rows) = self.more.as_ref().map_or(Ok(None), MoreRows::fetch)? else {
                return Ok(None);
            };
            (self.row.output.values, self.given) = (rows, 0);
        }
        (self.row.at, self.given) = (self.given, self.given + 1);
        Ok(Some(&self.row))
    }

    /// What `convert` makes of each remaining row. An error of the query's is the last item.
    pub fn mapped<T, E: From<Error>>(
        mut self,
        mut convert: impl FnMut(&Row) -> Result<T, E>,
    ) -> impl Iterator<Item = Result<T, E>> {
        std::iter::from_fn(move || match self.next() {
            Ok(row) => row.map(&mut convert),
            Err(error) => {
                self.more = None;
                Some(Err(error.into()))
            }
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
