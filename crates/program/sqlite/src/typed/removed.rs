//! Names of earlier releases. Each use fails to compile, and says what to do.
#![expect(deprecated, reason = "these only say what to use instead")]

#[diagnostic::on_unimplemented(
    message = "`Pipelined` was removed",
    note = "`tallyguard_sqlite::transact` and `Connection::submit` give futures on any connection"
)]
pub trait PipelinedWasRemoved {}

#[diagnostic::on_unimplemented(
    message = "`register` was removed, since no other SQLite can open a sealed database",
    note = "use `tallyguard_sqlite::open`, `database_exists` or `delete_database`"
)]
pub trait RegisterWasRemoved {}

/// ```compile_fail,E0277
/// fn open(volume: &tallyguard_sdk::Volume) {
///     tallyguard_sqlite::Pipelined::open(volume, "db");
/// }
/// ```
#[doc(hidden)]
#[deprecated = "removed: `transact` and `Connection::submit` give futures on any connection"]
pub enum Pipelined {}

impl Pipelined {
    pub fn open(_: impl PipelinedWasRemoved, _: &str) -> crate::Result<Self> {
        unreachable!("no type has the trait")
    }
}

#[doc(hidden)]
#[deprecated = "removed: use `open`, `database_exists` or `delete_database`"]
pub enum Vfs {}

/// ```compile_fail,E0277
/// fn open(volume: &tallyguard_sdk::Volume) {
///     tallyguard_sqlite::register(volume);
/// }
/// ```
#[doc(hidden)]
pub fn register(_: impl RegisterWasRemoved) -> crate::Result<Vfs> {
    unreachable!("no type has the trait")
}
