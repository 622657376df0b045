//! Tests that run real processes. They are one binary, so that they can share the machine's cores.

mod adversary;
mod bench;
mod dev;
mod disks;
mod launches;
mod node;
mod relays;
mod samples;
mod scenarios;
mod support;
