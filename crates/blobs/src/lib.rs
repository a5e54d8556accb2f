//! Tenants' code and runtimes' images, each an [`encrypted`] object in the bucket, and [`backup`]s of them with the catalog.

pub mod backup;
mod code;
pub mod collection;
pub mod encrypted;
mod inheritance;
pub mod migration;
pub mod presigned;
pub mod scrub;

pub use code::CodeStore;
pub use collection::unused_code_lifetime;
