//! The fleet's operator, who founds cells, gives orders and runs recoveries while the world goes
//! on.
//!
//! The rules of founding and recovery are the product's own, from `tallyguard-recovery-rules`. These
//! modules supply the laptops, the root holders and the hosts, and whatever goes wrong with them.

mod attempt;
mod floors;
mod founding;
mod holders;
mod install;
mod mishaps;
mod misuse;
mod office;
mod orders;
mod planning;
mod recovery;
// Planted bugs need debug assertions.
#[cfg(all(test, debug_assertions))]
mod sequences;
mod shutting_out;
mod signers;
mod workstation;

pub use mishaps::Mishap;
pub use office::Office;
pub use orders::Chore;
