//! Admission by measured pressure, on a model of cores and handlers.

mod bursts;
mod figures;
mod floods;
mod machine;
