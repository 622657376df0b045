//! What earlier releases stored, and the meshes and programs that still run release 0.6 or 0.7.
//! Some tests run release 0.4, to have it store what no later release does.

mod beside_keepers;
mod copies;
mod homes;
mod hosts;
mod left_disks;
mod new_logs;
mod new_names;
mod rolling;
pub mod running;
mod stored;
mod stored_by_0_1;
mod stored_logs;
mod stored_since_0_2;
mod stores;
mod too_old;
mod two_cells;
mod volume_format;
