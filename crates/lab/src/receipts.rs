//! Evidence that events ran. An event's result goes to nobody, so its handler reports straight to the
//! lab, over a connection that the platform has no part in.

use std::collections::HashMap;
use std::net::{SocketAddr, UdpSocket};
use std::sync::{Arc, Mutex, MutexGuard};

use anyhow::{Context, Result};
use model::Role;
use tokio::io::{AsyncReadExt, BufReader};
use tokio::net::{TcpListener, TcpStream};

use crate::clock::now_us;
use crate::probe;
use crate::record::Receipt;
use crate::session::Lab;

pub struct Collector {
    pub address: SocketAddr,
    receipts: Arc<Mutex<HashMap<u64, Receipt>>>,
}

impl Collector {
    /// Listens on whichever of our addresses leads to the workers.
    pub async fn start(lab: &Lab) -> Result<Self> {
        let worker = lab.cluster.with_role(Role::Worker)?.pop().context("there is no worker")?;
        let route = UdpSocket::bind("0.0.0.0:0")?;
        route.connect(worker.metrics.parse::<http::Uri>()?.authority().context("no address")?.as_str())?;
        let listener = TcpListener::bind((route.local_addr()?.ip(), 0)).await?;
        let collector = Self { address: listener.local_addr()?, receipts: Arc::default() };
        let receipts = collector.receipts.clone();
        tokio::spawn(async move {
            while let Ok((stream, _)) = listener.accept().await {
                tokio::spawn(collect(stream, receipts.clone()));
            }
        });
        Ok(collector)
    }

    /// By token.
    pub fn receipts(&self) -> MutexGuard<'_, HashMap<u64, Receipt>> {
        self.receipts.lock().expect("nothing panics while it holds this")
    }
}

async fn collect(stream: TcpStream, receipts: Arc<Mutex<HashMap<u64, Receipt>>>) {
    let (mut stream, mut bytes) = (BufReader::new(stream), [0; probe::Receipt::BYTES]);
    while stream.read_exact(&mut bytes).await.is_ok() {
        let probe::Receipt { token, fingerprint } = bytes.into();
        let mut receipts = receipts.lock().expect("nothing panics while it holds this");
        let first = Receipt { first_us: now_us(), runs: 0, fingerprint: Some(fingerprint) };
        let receipt = receipts.entry(token).or_insert(first);
        receipt.runs += 1;
        receipt.fingerprint.take_if(|earlier| *earlier != fingerprint);
    }
}
