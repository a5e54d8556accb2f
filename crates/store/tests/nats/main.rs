//! The stores against three real NATS servers.

mod code;
mod harness;
mod logs;
