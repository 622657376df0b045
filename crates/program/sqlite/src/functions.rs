//! The program's own SQL functions and collations.
//!
//! They see their statement's unacked writes, so they must let nothing out but their result.
//! Outside a closure, the mesh confirms a statement's snapshot before the first of them is called.

use crate::{Value, ValueRef};
use std::cmp::Ordering;

/// An error is the message with which the statement fails.
pub type CallbackResult<T> = Result<T, String>;

/// A function of one row.
pub type Scalar = Box<dyn FnMut(&[ValueRef<'_>]) -> CallbackResult<Value> + Send>;

/// Makes the state for one group of rows, even an empty one.
pub type NewAggregate = Box<dyn FnMut() -> CallbackResult<Box<dyn Aggregate>> + Send>;

/// Orders two texts. If it fails inside a write, the whole transaction is rolled back.
pub type Collation = Box<dyn FnMut(&[u8], &[u8]) -> CallbackResult<Ordering> + Send>;

/// What [`Connection::define_function`](crate::Connection::define_function) takes.
pub enum Function {
    /// A function of one row.
    Scalar(Scalar),
    /// A function of a group of rows.
    Aggregate(NewAggregate),
    /// An aggregate that also has [`Aggregate::value`] and [`Aggregate::inverse`].
    Window(NewAggregate),
}

/// The state of an aggregate for one group. If its statement fails, it may just be dropped.
pub trait Aggregate: Send {
    /// Adds a row.
    fn step(&mut self, arguments: &[ValueRef<'_>]) -> CallbackResult<()>;

    /// Gives the group's result.
    fn finish(self: Box<Self>) -> CallbackResult<Value>;

    /// Gives the result so far, in a window.
    fn value(&mut self) -> CallbackResult<Value> {
        Err("this aggregate has no value for a window".into())
    }

    /// Removes a row that has left the window.
    fn inverse(&mut self, _arguments: &[ValueRef<'_>]) -> CallbackResult<()> {
        Err("this aggregate cannot remove a row from a window".into())
    }
}
