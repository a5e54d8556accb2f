//! What an operator asks of a running cluster, with the key in its folder.

mod backup;
mod orders;
mod status;
mod tenants;

pub use self::backup::{Backup, Restore};
pub use self::orders::{PartitionCommand, WorkerCommand};
pub use self::status::{Status, StatusCommand};
pub use self::tenants::{TenantCommand, create_tenant};
