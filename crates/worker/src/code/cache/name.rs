//! What a zip is called, in the cache and on its disk.

use std::fmt;
use std::path::{Path, PathBuf};

use blobs::encrypted::EncryptedBlob;
use hex::FromHex;
use model::TenantId;

/// Two tenants never share one, even for the same bytes: they would share its pages in memory.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Name {
    pub tenant: TenantId,
    parcel: [u8; 32],
}

impl Name {
    pub fn new(tenant: TenantId, parcel: EncryptedBlob) -> Self {
        Self { tenant, parcel: parcel.name }
    }

    /// Where the sealed zip lies, if the cache in `root` has it. It may be damaged.
    pub fn zip_in(self, root: &Path) -> PathBuf {
        root.join(format!("{self}.zip"))
    }

    /// The reverse of [`Self::zip_in`].
    pub fn of_zip(path: &Path) -> Option<Self> {
        let (tenant, parcel) = path.file_name()?.to_str()?.strip_suffix(".zip")?.split_once('-')?;
        Some(Self { tenant: tenant.parse().ok()?, parcel: FromHex::from_hex(parcel).ok()? })
    }
}

impl fmt::Display for Name {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}-{}", self.tenant, hex::encode(self.parcel))
    }
}
