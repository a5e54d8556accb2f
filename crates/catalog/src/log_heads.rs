//! What each control node knows of the logs' ends, for the others that it can't reach. No mirror holds these records.

use anyhow::Result;
use etcd_client::{GetOptions, KeyValue, KvClient};

use crate::Etcd;
use crate::layout::with_checksum;

const PREFIX: &str = "log-heads/";

impl Etcd {
    pub async fn put_log_heads(&self, node: &str, heads: Vec<u8>) -> Result<()> {
        let key = &with_checksum(&format!("{PREFIX}{node}"));
        let value = &self.seal.seal(key, heads);
        let put = |mut member: KvClient| async move { Ok(member.put(&**key, &**value, None).await?) };
        self.ask_one(put).await.map(drop)
    }

    /// Every node's.
    pub async fn log_heads(&self) -> Result<Vec<Vec<u8>>> {
        let get = |mut member: KvClient| async move {
            let answer = member.get(PREFIX, Some(GetOptions::new().with_prefix())).await?;
            let open = |record: &KeyValue| self.seal.open(record.key_str()?, record.value());
            answer.kvs().iter().map(open).collect()
        };
        self.ask_one(get).await
    }
}
