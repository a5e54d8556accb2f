//! `proof`, run against a protocol that lacks one clause.
//!
//! ```sh
//! cargo test -p sabotage -- --nocapture        # every clause, and how its loss was noticed
//! WITHOUT=guard cargo run --release -p sabotage -- simulate
//! WITHOUT=guard TRACE=1 cargo test -p sabotage -- --ignored --nocapture NAME_OF_A_STORY
//! ```

#![allow(clippy::all, unused)]

extern crate sabotage as lease;

include!(concat!(env!("OUT_DIR"), "/proof/src/lib.rs"));
include!(concat!(env!("OUT_DIR"), "/proof/src/main.rs"));

#[cfg(test)]
mod clauses;
#[cfg(test)]
mod tests;
