//! An HTTP proxy on the loopback, through which one client makes all its connections.
//!
//! The client follows redirects and token realms wherever they lead, and reads manifests and tokens whole. A proxy is the one
//! place that sees all of its connections. So this checks each address, and bounds the bytes that one call receives. It needs no
//! login: no sandbox reaches the loopback, and any other program there could connect by itself.

use std::io;
use std::net::SocketAddr;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use anyhow::{Context, Error, Result, anyhow, ensure};
use bytes::Bytes;
use http::{Method, Request, Response, Uri};
use http_body_util::{Either, Empty};
use hyper::body::Incoming;
use hyper::service::service_fn;
use hyper::{client, server, upgrade};
use hyper_util::rt::TokioIo;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream, lookup_host};
use tokio::time::{sleep, timeout};

use crate::{Denied, EgressCheck, Unavailable};

/// An image's manifests and configuration take far less. Parsing JSON can take 64 times its size in memory.
const MAX_BYTES_PER_CALL: usize = 2 << 20;
const BUFFER_BYTES: usize = 64 << 10;
/// For each of a name's addresses.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(4);
const RECHECK_INTERVAL: Duration = Duration::from_secs(1);

pub struct Proxy {
    address: SocketAddr,
    egress: EgressCheck,
    received: AtomicUsize,
    failure: Mutex<Option<Error>>,
}

impl Proxy {
    /// It serves until its runtime ends.
    pub async fn start(egress: EgressCheck) -> io::Result<Arc<Self>> {
        let listener = TcpListener::bind("127.0.0.1:0").await?;
        let address = listener.local_addr()?;
        let proxy = Arc::new(Self { address, egress, received: 0.into(), failure: Mutex::default() });
        tokio::spawn(proxy.clone().serve(listener));
        Ok(proxy)
    }

    pub fn url(&self) -> String {
        format!("http://{}", self.address)
    }

    /// Called when the client holds nothing of what it has received so far.
    pub fn renew_allowance(&self) {
        self.received.store(0, Relaxed);
    }

    pub fn take_failure(&self) -> Option<Error> {
        self.failure.lock().expect("nothing panics while it is held").take()
    }

    fn note_failure(&self, error: Error) -> io::Error {
        *self.failure.lock().expect("nothing panics while it is held") = Some(error);
        io::ErrorKind::ConnectionAborted.into()
    }

    async fn serve(self: Arc<Self>, listener: TcpListener) {
        while let Ok((client, _)) = listener.accept().await {
            _ = client.set_nodelay(true);
            let proxy = self.clone();
            let service = service_fn(move |request| {
                let proxy = proxy.clone();
                async move { proxy.clone().forward(request).await.map_err(|error| proxy.note_failure(error)) }
            });
            let server = server::conn::http1::Builder::new();
            tokio::spawn(server.serve_connection(TokioIo::new(client), service).with_upgrades());
        }
    }

    async fn forward(
        self: Arc<Self>,
        mut request: Request<Incoming>,
    ) -> Result<Response<Either<Empty<Bytes>, Incoming>>> {
        let server = self.dial(request.uri()).await?;
        if request.method() == Method::CONNECT {
            tokio::spawn(async move {
                if let Ok(client) = upgrade::on(request).await {
                    self.relay(TokioIo::new(client), server).await;
                }
            });
            return Ok(Response::new(Either::Left(Empty::new())));
        }
        let (near, far) = tokio::io::duplex(BUFFER_BYTES);
        tokio::spawn(self.relay(far, server));
        let (mut sender, connection) = client::conn::http1::handshake(TokioIo::new(near)).await?;
        tokio::spawn(connection);
        *request.uri_mut() = request.uri().path_and_query().cloned().map(Uri::from).unwrap_or_default();
        Ok(sender.send_request(request).await.context(Unavailable)?.map(Either::Right))
    }

    /// The name is looked up once, and the address that was checked is the one connected to.
    async fn dial(&self, uri: &Uri) -> Result<TcpStream> {
        let host = uri.host().context("a URL has no host")?.trim_matches(['[', ']']);
        let addresses = lookup_host((host, uri.port_u16().unwrap_or(80))).await;
        let mut failure = None;
        for address in addresses.with_context(|| format!("looking up {host}")).context(Unavailable)? {
            if let Err(refusal) = self.check(address) {
                failure.get_or_insert(refusal);
                continue;
            }
            match timeout(CONNECT_TIMEOUT, TcpStream::connect(address))
                .await
                .map_err(io::Error::from)
                .flatten()
            {
                Ok(server) => return Ok(server),
                Err(error) => {
                    failure = Some(anyhow!("can't connect to {address}: {error}").context(Unavailable))
                }
            }
        }
        Err(failure.unwrap_or_else(|| anyhow!("{host} has no address")))
    }

    fn check(&self, address: SocketAddr) -> Result<()> {
        (self.egress)(address).map_err(|refusal| match refusal.is::<Unavailable>() {
            true => refusal,
            false => Denied(format!("{refusal:#}")).into(),
        })
    }

    async fn relay(self: Arc<Self>, client: impl AsyncRead + AsyncWrite, mut server: TcpStream) {
        let Ok(address) = server.set_nodelay(true).and_then(|()| server.peer_addr()) else { return };
        let ((mut from_client, mut to_client), (mut from_server, mut to_server)) =
            (tokio::io::split(client), server.split());
        let download = async {
            let mut buffer = vec![0; BUFFER_BYTES];
            while let Ok(count @ 1..) = from_server.read(&mut buffer).await {
                let received = self.received.fetch_add(count, Relaxed);
                ensure!(received <= MAX_BYTES_PER_CALL, "the registry's answer is too large");
                if to_client.write_all(&buffer[..count]).await.is_err() {
                    break;
                }
                // The client must take each piece of a layer as it comes, or the sockets' buffers would count as one answer.
                tokio::task::yield_now().await;
            }
            Ok(())
        };
        let recheck = async {
            loop {
                sleep(RECHECK_INTERVAL).await;
                self.check(address)?;
            }
        };
        let ended = tokio::select! {
            _ = tokio::io::copy(&mut from_client, &mut to_server) => Ok(()),
            ended = download => ended,
            refused = recheck => refused,
        };
        _ = ended.map_err(|error| self.note_failure(error));
    }
}
