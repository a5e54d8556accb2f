//! The nouns that every other crate shares. This crate does no I/O and knows no other.

pub mod api;
mod arn;
mod catalog;
mod cell;
mod error;
mod event;
mod function;
mod ids;
mod invoke;
mod layer;
pub mod limits;
mod log;
mod pass;
pub mod probe;
mod tally;
mod tenant;
mod time;
mod topology;
mod url;

pub use arn::*;
pub use catalog::*;
pub use cell::*;
pub use error::*;
pub use event::*;
pub use function::*;
pub use ids::*;
pub use invoke::*;
pub use layer::*;
pub use log::*;
pub use pass::*;
pub use tally::*;
pub use tenant::*;
pub use time::*;
pub use topology::*;
pub use url::*;
