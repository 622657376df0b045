//! Tests that run real processes. They are one binary, so that they can share the machine's cores.

mod adversary;
mod bench;
mod cells;
mod dev;
mod diagnoses;
mod directories;
mod disks;
mod further_files;
mod growth;
mod launches;
mod middleman;
mod node;
mod recovery;
mod relays;
mod rollouts;
mod runbooks;
mod samples;
mod scenarios;
mod services;
mod setup;
mod signing;
mod sql;
mod support;
mod takeovers;
mod upgrade;
