//! What a tenant asks of a cluster, with the key in its environment.

mod logs;

pub use self::logs::Logs;
