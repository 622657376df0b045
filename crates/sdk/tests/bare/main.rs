//! The bare API, on real directories and a mesh in memory.

mod boots;
mod bounds;
mod repairs;
mod site;
mod strays;
mod writes;

use site::{Site, bytes_read, files, load, save, stage};
