//! The two stock engines that hold all durable state.
//!
//! etcd holds the configuration: read it through a [`Mirror`], and write it with [`Etcd`].
//! Its members start only through the [`gate`].
//! [`nats`] holds events, logs and code, each zip as a sealed [`parcel`].

pub mod backup;
mod change;
mod etcd;
mod etcd_space;
pub mod gate;
mod layout;
mod mirror;
pub mod nats;
pub mod parcel;
mod saved_catalog;
mod seal;

pub use change::Change;
pub use etcd::Etcd;
pub use mirror::Mirror;
pub use seal::{SEAL_KEY_FILE, create_seal_key};
