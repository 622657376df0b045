//! The fleet's operator, who founds cells, gives orders and runs recoveries while the world goes
//! on.

mod attempt;
mod floors;
mod founding;
mod install;
mod mishaps;
mod orders;
mod records;
mod recovery;
mod signers;

pub use mishaps::Mishap;
pub use orders::Chore;
pub use records::Records;
