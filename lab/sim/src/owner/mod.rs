//! The fleet's owner, who founds cells, gives orders and runs recoveries while the world goes on.

mod founding;
mod orders;

pub use orders::Chore;
