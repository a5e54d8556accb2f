//! What an operator asks of a running cluster, with the key in its folder.

mod status;
mod tenants;

pub use self::status::{Status, StatusCommand};
pub use self::tenants::{TenantCommand, create_tenant};
