//! What earlier releases stored, and the meshes and programs that still run release 0.4, 0.5 or 0.6.

mod beside_keepers;
mod copies;
mod homes;
mod left_disks;
mod new_logs;
mod new_names;
mod rolling;
pub mod running;
mod stored;
mod stored_by_0_1;
mod stored_logs;
mod stored_since_0_2;
mod too_old;
mod two_cells;
mod volume_format;
