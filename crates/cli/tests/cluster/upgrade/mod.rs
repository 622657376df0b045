//! What release 0.1 stored, and the meshes and programs that still run it.

mod runbook;
mod stored;
