//! Between Rust's types and SQLite's.

use crate::{Error, Result, SqlErrorKind, Value, ValueRef};

/// A parameter's value.
#[derive(Debug, Clone, PartialEq)]
pub enum ToSqlOutput<'a> {
    /// It lies in the parameter.
    Borrowed(ValueRef<'a>),
    /// It was made for the call.
    Owned(Value),
}

impl ToSqlOutput<'_> {
    pub(super) fn as_ref(&self) -> ValueRef<'_> {
        match self {
            Self::Borrowed(value) => *value,
            Self::Owned(value) => value.into(),
        }
    }
}

/// A type that can be a parameter.
pub trait ToSql {
    /// Its value for SQLite.
    fn to_sql(&self) -> Result<ToSqlOutput<'_>>;
}

/// A type that a column can be read as.
pub trait FromSql: Sized {
    /// Fails with [`SqlErrorKind::Conversion`] if the value does not fit.
    fn column_result(value: ValueRef<'_>) -> Result<Self>;
}

/// It shows no value, since errors are often logged.
fn misfit<T>(value: ValueRef<'_>) -> Error {
    let found = match value {
        ValueRef::Null => "NULL",
        ValueRef::Integer(_) => "this integer",
        ValueRef::Real(_) => "a real number",
        ValueRef::Text(_) => "this text",
        ValueRef::Blob(_) => "this blob",
    };
    SqlErrorKind::Conversion.because(format!("{found} does not fit {}", std::any::type_name::<T>()))
}

macro_rules! to_sql {
    ($($type:ty => |$it:ident| $value:expr;)*) => {$(
        impl ToSql for $type {
            fn to_sql(&self) -> Result<ToSqlOutput<'_>> {
                let $it = self;
                Ok(ToSqlOutput::Borrowed($value))
            }
        }
    )*};
}

to_sql! {
    bool => |it| ValueRef::Integer((*it).into());
    f32 => |it| ValueRef::Real((*it).into());
    f64 => |it| ValueRef::Real(*it);
    str => |it| ValueRef::Text(it.as_bytes());
    String => |it| ValueRef::Text(it.as_bytes());
    [u8] => |it| ValueRef::Blob(it);
    Vec<u8> => |it| ValueRef::Blob(it);
    Value => |it| it.into();
    ValueRef<'_> => |it| *it;
}

impl<const N: usize> ToSql for [u8; N] {
    fn to_sql(&self) -> Result<ToSqlOutput<'_>> {
        self[..].to_sql()
    }
}

impl<T: ToSql + ?Sized> ToSql for &T {
    fn to_sql(&self) -> Result<ToSqlOutput<'_>> {
        T::to_sql(self)
    }
}

impl<T: ToSql + ?Sized> ToSql for Box<T> {
    fn to_sql(&self) -> Result<ToSqlOutput<'_>> {
        T::to_sql(self)
    }
}

impl<T: ToSql> ToSql for Option<T> {
    fn to_sql(&self) -> Result<ToSqlOutput<'_>> {
        self.as_ref().map_or(Ok(ToSqlOutput::Borrowed(ValueRef::Null)), T::to_sql)
    }
}

macro_rules! from_sql {
    ($($type:ty { $($pattern:pat => $value:expr),* })*) => {$(
        impl FromSql for $type {
            fn column_result(value: ValueRef<'_>) -> Result<Self> {
                #[allow(unreachable_patterns)]
                let converted = match value {
                    $($pattern => $value,)*
                    _ => None,
                };
                converted.ok_or_else(|| misfit::<Self>(value))
            }
        }
    )*};
}

from_sql! {
    bool { ValueRef::Integer(it) => Some(it != 0) }
    f32 { ValueRef::Integer(it) => Some(it as f32), ValueRef::Real(it) => Some(it as f32) }
    f64 { ValueRef::Integer(it) => Some(it as f64), ValueRef::Real(it) => Some(it) }
    String { ValueRef::Text(it) => str::from_utf8(it).ok().map(Self::from) }
    Vec<u8> { ValueRef::Blob(it) => Some(it.to_vec()) }
    Value {
        ValueRef::Null => Some(Self::Null),
        ValueRef::Integer(it) => Some(Self::Integer(it)),
        ValueRef::Real(it) => Some(Self::Real(it)),
        ValueRef::Text(it) => str::from_utf8(it).ok().map(|text| Self::Text(text.into())),
        ValueRef::Blob(it) => Some(Self::Blob(it.to_vec()))
    }
}

macro_rules! integers {
    ($($type:ty)*) => {$(
        to_sql! { $type => |it| ValueRef::Integer(integer(*it)?); }
        from_sql! { $type { ValueRef::Integer(it) => narrowed(it) } }
    )*};
}

integers!(i8 i16 i32 i64 isize u8 u16 u32 u64 usize);

fn integer(number: impl TryInto<i64>) -> Result<i64> {
    let why = "an integer must fit in 64 signed bits";
    number.try_into().map_err(|_| SqlErrorKind::Conversion.because(why))
}

fn narrowed<T: TryFrom<i64>>(integer: i64) -> Option<T> {
    integer.try_into().ok()
}

impl<const N: usize> FromSql for [u8; N] {
    fn column_result(value: ValueRef<'_>) -> Result<Self> {
        match value {
            ValueRef::Blob(bytes) if let Ok(array) = bytes.try_into() => Ok(array),
            _ => Err(misfit::<Self>(value)),
        }
    }
}

impl<T: FromSql> FromSql for Option<T> {
    fn column_result(value: ValueRef<'_>) -> Result<Self> {
        (value != ValueRef::Null).then(|| T::column_result(value)).transpose()
    }
}
