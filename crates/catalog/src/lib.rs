//! The configuration, which etcd holds. Read it through a [`Mirror`], and write it with [`Etcd`].

mod backup_time;
mod change;
mod compression;
pub mod etcd;
mod etcd_space;
mod flagged;
mod history;
mod images;
pub mod layout;
mod log_heads;
mod mirror;
mod older_cluster;
mod pages;
mod saved_catalog;
pub mod seal;
mod trigger_notes;
pub mod versions;

pub use change::Change;
pub use etcd::Etcd;
pub use flagged::FlaggedTenants;
pub use mirror::{Mirror, unreadable_record};
pub use seal::{SEAL_KEY_FILE, create_seal_key};
