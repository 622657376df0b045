//! When a pragma may change a setting of its connection.
//! journal/foreign-keys-in-sqlalchemy.md has the reasons.

use std::cell::Cell;

/// When a connection's settings may change. No rule lets a closure change `foreign_keys`.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub enum SettingsRule {
    /// As on a plain file, where a transaction ignores some pragmas.
    #[default]
    Always,
    /// For a pooled connection, whose transactions begin unasked.
    OutsideTransactions,
    /// For one that goes back to its pool unasked, where it would lose the setting.
    Never,
}

/// Judges the program's pragmas as SQLite prepares them, which is when most of them act.
#[derive(Default)]
pub struct SettingsGuard {
    pub rule: Cell<SettingsRule>,
    /// The statement at hand is the program's, and not the engine's own.
    pub is_watching: Cell<bool>,
    pub has_changed: Cell<bool>,
}

impl SettingsGuard {
    /// Notes that the pragma `name` is about to change a setting, or says why it may not.
    pub fn admit(&self, name: &[u8], in_transaction: bool, in_closure: bool) -> Result<(), String> {
        if !self.is_watching.get() {
            return Ok(());
        }
        let name = String::from_utf8_lossy(name).to_ascii_lowercase();
        let why = match self.rule.get() {
            SettingsRule::Always if in_closure && name == "foreign_keys" => {
                "in a closure, where SQLite would ignore it; set it before the closure"
            }
            SettingsRule::OutsideTransactions if in_transaction => {
                "inside a transaction; set it in a connect listener, or on the driver's connection \
                 before the transaction begins"
            }
            SettingsRule::Never => {
                "in a session that gives its connection back at each commit; set it in a connect \
                 listener, or set it on a connection and bind the session to that"
            }
            _ => {
                self.has_changed.set(true);
                return Ok(());
            }
        };
        Err(format!("PRAGMA {name} cannot be changed {why}"))
    }
}
