//! The ways to write a statement's parameters.

use super::{ToSql, ToSqlOutput};
use crate::{Result, SqlErrorKind, ValueRef, parameter_names};
use smallvec::SmallVec;

/// `[]`, an array or a tuple of values, [`params!`](crate::params),
/// [`named_params!`](crate::named_params) or [`params_from_iter`].
pub trait Params {
    /// Calls `run` with the values, in the order that `sql` takes them.
    fn with_values<T>(self, sql: &str, run: impl FnOnce(&[ValueRef<'_>]) -> Result<T>)
    -> Result<T>;
}

/// Parameters of different types, as in `params![1, "a"]`.
#[macro_export]
macro_rules! params {
    ($($value:expr),* $(,)?) => { &[$(&$value as &dyn $crate::ToSql),*] as &[&dyn $crate::ToSql] };
}

/// Parameters by name, as in `named_params! { ":name": "a" }`.
#[macro_export]
macro_rules! named_params {
    ($($name:literal: $value:expr),* $(,)?) => {
        &[$(($name, &$value as &dyn $crate::ToSql)),*] as &[(&str, &dyn $crate::ToSql)]
    };
}

fn with_all<'a, V: ToSql + ?Sized + 'a, T>(
    values: impl IntoIterator<Item = &'a V>,
    run: impl FnOnce(&[ValueRef<'_>]) -> Result<T>,
) -> Result<T> {
    let mut outputs = SmallVec::<[ToSqlOutput<'_>; 8]>::new();
    for value in values {
        outputs.push(value.to_sql()?);
    }
    let values: SmallVec<[_; 8]> = outputs.iter().map(ToSqlOutput::as_ref).collect();
    run(&values)
}

macro_rules! positional {
    ($([$($generics:tt)*] $type:ty => |$it:pat_param| $values:expr;)*) => {$(
        impl<$($generics)*> Params for $type {
            #[allow(non_snake_case)]
            fn with_values<T>(self, _: &str, run: impl FnOnce(&[ValueRef<'_>]) -> Result<T>) -> Result<T> {
                let $it = self;
                with_all($values, run)
            }
        }
    )*};
}

positional! {
    [] () => |()| &[0; 0];
    // One type of empty array, so that `[]` needs no annotation.
    [] [&(dyn ToSql + Send + Sync); 0] => |none| none;
    [] &[&dyn ToSql] => |all| all;
    [I: IntoIterator<Item: ToSql>] ParamsFromIter<I> => |it| &it.0.into_iter().collect::<SmallVec<[_; 8]>>();
}

macro_rules! arrays {
    ($($length:literal)*) => {$(positional! {
        [V: ToSql] [V; $length] => |all| &all;
        [V: ToSql + ?Sized] &[&V; $length] => |all| all;
    })*};
}

arrays!(1 2 3 4 5 6 7 8 9 10 11 12 13 14 15 16 17 18 19 20 21 22 23 24 25 26 27 28 29 30 31 32);

macro_rules! tuples {
    () => {};
    ($first:ident $($rest:ident)*) => {
        positional! {
            [$first: ToSql, $($rest: ToSql),*] ($first, $($rest),*)
                => |($first, $($rest),*)| [&$first as &dyn ToSql, $(&$rest),*];
        }
        tuples!($($rest)*);
    };
}

tuples!(A B C D E F G H I J K L M N O P);

impl Params for &[(&str, &dyn ToSql)] {
    fn with_values<T>(
        self,
        sql: &str,
        run: impl FnOnce(&[ValueRef<'_>]) -> Result<T>,
    ) -> Result<T> {
        let names = parameter_names(sql);
        let misfit = |why| SqlErrorKind::Parameters.because(why);
        if let Some((name, _)) = self.iter().find(|(name, _)| !names.contains(&Some(name))) {
            return Err(misfit(format!("the statement has no parameter {name}")));
        }
        let value = |name: &Option<&str>| {
            let found = self.iter().find(|(given, _)| Some(*given) == *name);
            found
                .map(|(_, value)| *value)
                .ok_or_else(|| misfit(format!("{} has no value", name.unwrap_or("?"))))
        };
        with_all(names.iter().map(value).collect::<Result<Vec<_>>>()?, run)
    }
}

/// What [`params_from_iter`] gives.
pub struct ParamsFromIter<I>(I);

/// Parameters whose number is not known in advance.
pub fn params_from_iter<I: IntoIterator<Item: ToSql>>(values: I) -> ParamsFromIter<I> {
    ParamsFromIter(values)
}
