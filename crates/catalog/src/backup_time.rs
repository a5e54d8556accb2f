//! When the last backup began, if the bucket could not be told. No mirror holds this record.

use anyhow::Result;
use etcd_client::KvClient;

use crate::Etcd;
use crate::layout::with_checksum;

const PATH: &str = "backup-time";

impl Etcd {
    pub async fn put_backup_time(&self, unix_ms: u64) -> Result<()> {
        let key = &with_checksum(PATH);
        let value = &self.seal.seal(key, serde_json::to_vec(&unix_ms)?);
        let put = |mut member: KvClient| async move { Ok(member.put(&**key, &**value, None).await?) };
        self.ask_one(put).await.map(drop)
    }

    pub async fn backup_time(&self) -> Result<Option<u64>> {
        let key = &with_checksum(PATH);
        let get = |mut member: KvClient| async move {
            let answer = member.get(&**key, None).await?;
            answer
                .kvs()
                .first()
                .map(|it| Ok(serde_json::from_slice(&self.seal.open(key, it.value())?)?))
                .transpose()
        };
        self.ask_one(get).await
    }
}
