//! Running statements with Rust's types.

use super::{Params, Row, Rows, ToSql, ToSqlOutput};
use crate::{
    Connection, FromSql, Function, Output, Outside, Result, SqlErrorKind, Value, ValueRef, Values,
};
use std::cmp::Ordering;

impl Connection {
    /// Runs one statement, and returns how many rows it has changed. Any rows that it gives are dropped.
    pub fn execute(&self, sql: &str, params: impl Params) -> Result<usize> {
        Ok(self.output(sql, params)?.changes as usize)
    }

    /// Runs one statement for each of `rows`, and waits for the mesh once. Outside a transaction
    /// they commit together, or none does. `rows` is drained first.
    pub fn execute_many(&self, sql: &str, rows: impl IntoIterator<Item: Params>) -> Result<usize> {
        let mut all = Values::default();
        for row in rows {
            row.with_values(sql, |values| {
                values.iter().for_each(|value| all.push(*value));
                all.end_row();
                Ok(())
            })?;
        }
        Ok(self.run_many(sql, &all, Outside::CommitAll)?.changes as usize)
    }

    /// See [`Self::stage_values`].
    pub fn stage(&self, sql: &str, params: impl Params) -> Result<()> {
        params.with_values(sql, |values| self.stage_values(sql, values))
    }

    /// What `convert` makes of the first row.
    pub fn query_row<T, P: Params, F: FnOnce(&Row) -> Result<T>>(
        &self,
        sql: &str,
        params: P,
        convert: F,
    ) -> Result<T> {
        first_row(self.rows(sql, params)?, convert)
    }

    /// What `convert` makes of the only row.
    pub fn query_one<T, P: Params, F: FnOnce(&Row) -> Result<T>>(
        &self,
        sql: &str,
        params: P,
        convert: F,
    ) -> Result<T> {
        match self.output(sql, params)? {
            output if output.values.len() > 1 => {
                Err(SqlErrorKind::ManyRows.because("the query gave more than one row"))
            }
            output => first_row(output.into(), convert),
        }
    }

    /// Keeps `sql` for later runs. SQLite sees it at the first of them, so any error comes then.
    pub fn prepare(&self, sql: &str) -> Result<Statement<'_>> {
        Ok(Statement { connection: self, sql: sql.into() })
    }

    /// The same as [`Self::prepare`], since a connection keeps its recent statements anyway.
    pub fn prepare_cached(&self, sql: &str) -> Result<Statement<'_>> {
        self.prepare(sql)
    }

    /// Whether no transaction is open.
    pub fn is_autocommit(&self) -> bool {
        !self.in_transaction()
    }

    /// Defines a SQL function of one row. See [`Self::define_function`].
    pub fn create_scalar_function<T: ToSql>(
        &self,
        name: &str,
        arity: i32,
        is_deterministic: bool,
        mut function: impl FnMut(&[ValueRef<'_>]) -> Result<T> + Send + 'static,
    ) -> Result<()> {
        let mut value = move |arguments: &[ValueRef<'_>]| match function(arguments)?.to_sql()? {
            ToSqlOutput::Borrowed(value) => Value::column_result(value),
            ToSqlOutput::Owned(value) => Ok(value),
        };
        let scalar = Function::Scalar(Box::new(move |arguments| {
            value(arguments).map_err(|it| it.to_string())
        }));
        self.define_function(name, arity, is_deterministic, Some(scalar))
    }

    /// Defines a collation of texts. See [`Self::define_collation`].
    pub fn create_collation(
        &self,
        name: &str,
        compare: impl Fn(&str, &str) -> Ordering + Send + 'static,
    ) -> Result<()> {
        let collation = move |left: &[u8], right: &[u8]| {
            Ok(compare(&String::from_utf8_lossy(left), &String::from_utf8_lossy(right)))
        };
        self.define_collation(name, Some(Box::new(collation)))
    }

    fn rows(&self, sql: &str, params: impl Params) -> Result<Rows> {
        params.with_values(sql, |values| self.stream(sql, values)).map(Rows::from)
    }

    fn output(&self, sql: &str, params: impl Params) -> Result<Output> {
        params.with_values(sql, |values| self.run(sql, values))
    }
}

fn first_row<T>(mut rows: Rows, convert: impl FnOnce(&Row) -> Result<T>) -> Result<T> {
    convert(rows.next()?.ok_or_else(|| SqlErrorKind::NoRows.because("the query gave no row"))?)
}

/// A statement's text, with its connection. It holds nothing open between its runs.
#[derive(Debug)]
pub struct Statement<'a> {
    connection: &'a Connection,
    sql: String,
}

impl Statement<'_> {
    /// See [`Connection::execute`].
    pub fn execute(&mut self, params: impl Params) -> Result<usize> {
        self.connection.execute(&self.sql, params)
    }

    /// Inserts exactly one row, and returns its rowid.
    pub fn insert(&mut self, params: impl Params) -> Result<i64> {
        let output = self.connection.output(&self.sql, params)?;
        match output.changes {
            0 => Err(SqlErrorKind::NoRows.because("the statement inserted no row")),
            1 => Ok(output.last_insert_rowid),
            _ => Err(SqlErrorKind::ManyRows.because("the statement inserted more than one row")),
        }
    }

    /// Runs it, and gives its rows as [`Connection::stream`] does.
    pub fn query(&mut self, params: impl Params) -> Result<Rows> {
        self.connection.rows(&self.sql, params)
    }

    /// What `convert` makes of each row.
    pub fn query_map<T, P: Params, F: FnMut(&Row) -> Result<T>>(
        &mut self,
        params: P,
        convert: F,
    ) -> Result<impl Iterator<Item = Result<T>> + use<T, P, F>> {
        Ok(self.query(params)?.mapped(convert))
    }

    /// See [`Connection::query_row`].
    pub fn query_row<T, P: Params, F: FnOnce(&Row) -> Result<T>>(
        &mut self,
        params: P,
        convert: F,
    ) -> Result<T> {
        self.connection.query_row(&self.sql, params, convert)
    }

    /// See [`Connection::query_one`].
    pub fn query_one<T, P: Params, F: FnOnce(&Row) -> Result<T>>(
        &mut self,
        params: P,
        convert: F,
    ) -> Result<T> {
        self.connection.query_one(&self.sql, params, convert)
    }

    /// Whether it gives a row.
    pub fn exists(&mut self, params: impl Params) -> Result<bool> {
        Ok(self.query(params)?.next()?.is_some())
    }
}
