//! What earlier releases stored, and the meshes and programs that still run them.

mod from_0_1;
mod rolling;
mod running;
mod stored;
mod stored_by_0_1;
mod stored_since_0_2;
mod two_cells;
