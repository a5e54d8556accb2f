//! How nodes talk to one another.
//!
//! An [`Authority`] gives each node a certificate that names it and its role. With its [`Identity`] a node
//! [`connect`]s or runs a [`Listener`], and gets a [`Stream`] to a peer that has proved who it is.
//! [`link`] carries typed messages over a stream, and [`keep_linked`] keeps a link up.
//!
//! This crate knows nothing of what the messages mean.

mod batching;
mod busy_poll;
mod certificate;
mod clock;
mod cluster_version;
mod coalescing;
mod cork;
mod credentials;
mod deadlines;
mod event_loop;
mod failures;
mod fair_scheduler;
pub mod frame;
mod identity;
mod link;
mod listener;
mod negotiation;
mod outage;
mod peers;
mod redial;
mod stream;
mod tasks;

pub use batching::mean_write_interval;
pub use busy_poll::{BusyPoller, Expectation};
pub use certificate::certified_key;
pub use clock::{Alarm, end_of_second, now, unix_ms, unix_s};
pub use cluster_version::{cluster_version, learn_cluster_version, learned_cluster_version};
pub use cork::Cork;
pub use credentials::{
    AUTHORITY_FILE, Authority, CERTIFICATE_FILE, Credentials, KEY_FILE, Rotation, node_hostname,
    role_hostname,
};
pub use deadlines::Deadlines;
pub use event_loop::event_loop;
pub use failures::report_failure;
pub use fair_scheduler::{FairScheduler, INVOKE_COST};
pub use identity::{Identity, Peer, crypto_provider, may_report_usage};
pub use link::{Limits, Receiver, Sender, link, link_over};
pub use listener::{Listener, listen};
pub use outage::{GIVE_UP_AFTER, Outage};
pub use peers::PeerLinks;
pub use redial::keep_linked;
pub use stream::{
    Purpose, SHARED_PORT_MARK, Stream, admit_on_shared_port, connect, connect_for_usage,
    connect_for_usage_replica, connect_to_shared_port,
};
pub use tasks::Tasks;
