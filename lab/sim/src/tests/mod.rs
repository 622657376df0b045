//! Seeds, planted bugs and scripted races. They live here because they reach inside the world.

mod harsh;
mod planted;
mod scenarios;
mod seeds;
