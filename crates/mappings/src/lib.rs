//! Event source mappings: pollers that feed functions from tenants' own SQS queues and Kafka topics.
//!
//! A broker keeps a message until its run has succeeded, so pollers hold nothing that may not be lost. Brokers are tenants'
//! programs. So each shard's pollers have a thread apart from the dispatcher's, each tenant has a [`budget`] of it, and
//! every connection is made by [`dial`].

mod access;
mod batch;
mod budget;
mod dial;
mod fields;
mod filter;
mod grants;
mod kafka;
mod lanes;
mod orphans;
mod poller;
mod spec;
mod sqs;
mod status;
mod supervisor;
mod tuning;

pub use access::check_access;
pub use filter::Filters;
pub use spec::is_polled;
pub use supervisor::Pollers;

/// All that reads a broker's bytes, for the fuzzers.
pub mod parsers {
    pub use crate::kafka::codec::Reader;
    pub use crate::kafka::event::RecordFormat;
    pub use crate::kafka::{answers, records};
    pub use crate::sqs::client::{Received, Results, parse as parse_sqs};
}
