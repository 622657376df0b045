//! The node's rules, one at a time, on a perfect network. The simulator adds the chaos.

mod harness;
mod membership;
mod orders;
mod reports;
mod serving;
