use std::env;
use std::process::Command;

use rayon::prelude::*;

use crate::clauses::{CLAUSES, Clause};

#[test]
fn every_clause_is_still_in_the_code() {
    assert_eq!(env!("LOST_CLAUSES"), "", "quote their new wording in crates/sabotage/src/clauses.rs");
}

#[test]
fn the_loss_of_any_one_clause_is_noticed() {
    let unnoticed: Vec<_> =
        CLAUSES.par_iter().filter(|clause| !is_noticed(clause)).map(|it| it.name).collect();
    assert!(unnoticed.is_empty(), "the proof still passes without {unnoticed:?}");
}

/// Runs the clause's witness in this same program, with the clause switched off.
fn is_noticed(Clause { name, witness, .. }: &Clause) -> bool {
    let mut test = Command::new(env::current_exe().unwrap());
    let output =
        test.args(["--ignored", witness]).env("WITHOUT", name).env("RUST_BACKTRACE", "0").output().unwrap();
    let text = String::from_utf8_lossy(&output.stdout);
    let complaint = text.lines().skip_while(|line| !line.contains("panicked at")).nth(1);
    println!("without {name}: {witness}: {:.150}", complaint.unwrap_or("PASSES"));
    complaint.is_some()
}
