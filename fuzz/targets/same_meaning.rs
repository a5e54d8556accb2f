//! Two requests that verify under one signature mean the same.
#![no_main]

#[path = "../../crates/frontend/tests/alterations/mod.rs"]
mod alterations;

libfuzzer_sys::fuzz_target!(|choices: &[u8]| {
    alterations::check(choices);
});
