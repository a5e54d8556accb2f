//! What a shard's dispatcher knows of its triggers' last runs and errors, for its successors. No mirror holds these records.

use anyhow::Result;
use etcd_client::{GetOptions, KvClient, Txn, TxnOp};

use crate::Etcd;
use crate::layout::with_checksum;

const NOTES_PER_PAGE: usize = 5000;

impl Etcd {
    /// Each is given by its name. `None` deletes it.
    pub async fn put_trigger_notes(&self, shard: usize, notes: Vec<(String, Option<Vec<u8>>)>) -> Result<()> {
        let write = |(name, note): (String, Option<Vec<u8>>)| {
            let key = with_checksum(&format!("trigger-notes/{shard}/{name}"));
            note.map_or(TxnOp::delete(&*key, None), |note| {
                TxnOp::put(&*key, self.seal.seal(&key, note), None)
            })
        };
        let writes = &Txn::new().and_then(Vec::from_iter(notes.into_iter().map(write)));
        self.ask_one(|mut member: KvClient| async move { Ok(member.txn(writes.clone()).await?) })
            .await
            .map(drop)
    }

    pub async fn trigger_notes(&self, shard: usize) -> Result<Vec<Vec<u8>>> {
        let (mut from, end) = (format!("trigger-notes/{shard}/"), &format!("trigger-notes/{shard}0"));
        let mut notes = Vec::new();
        loop {
            let first = &*from;
            let get = |mut member: KvClient| async move {
                let options = GetOptions::new().with_range(&**end).with_limit(NOTES_PER_PAGE as i64);
                let open = |it: &etcd_client::KeyValue| {
                    Ok((it.key_str()?.to_owned(), self.seal.open(it.key_str()?, it.value())?))
                };
                member.get(first, Some(options)).await?.kvs().iter().map(open).collect::<Result<Vec<_>>>()
            };
            let page = self.ask_one(get).await?;
            let next = page.get(NOTES_PER_PAGE - 1).map(|(last, _)| format!("{last}\0"));
            notes.extend(page.into_iter().map(|(_, note)| note));
            let Some(next) = next else { return Ok(notes) };
            from = next;
        }
    }
}
