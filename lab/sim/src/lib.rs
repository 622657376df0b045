//! A seeded, deterministic simulator.
