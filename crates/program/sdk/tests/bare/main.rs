//! The bare API, on real directories and a mesh in memory.

mod appends;
mod boots;
mod bounds;
mod btrfs;
mod damage;
mod repairs;
mod site;
mod strays;
mod writes;

use site::{Site, append, bytes_read, files, load, save, stage, stage_append, start_log};
