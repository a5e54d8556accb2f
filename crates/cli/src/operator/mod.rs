//! What an operator asks of a running cluster, with the key in its folder.

mod backup;
mod backup_events;
mod domains;
mod partitions;
mod runtimes;
mod status;
mod tenants;
mod usage;
mod wait;
mod workers;
mod zones;

pub use self::backup::{Backup, Restore};
pub use self::domains::DomainCommand;
pub use self::partitions::PartitionCommand;
pub use self::runtimes::{RuntimeCommand, show_progress};
pub use self::status::{HostRow, NodeRow, Status, StatusCommand};
pub use self::tenants::{TenantCommand, create_tenant};
pub use self::usage::Usage;
pub use self::workers::WorkerCommand;
pub use self::zones::ZoneCommand;
