//! One lane's connections to the front-ends.

use std::cell::Cell;
use std::time::Duration;

use anyhow::Result;
use bytes::{Bytes, BytesMut};
use futures::FutureExt;
use http::uri::{Authority, PathAndQuery, Scheme};
use http::{Request, Uri};
use model::RequestId;
use tokio::net::TcpStream;

use super::{Plan, http1, http2, tls};
use crate::api::{Api, Probe};
use crate::clock::{self, now_us};
use crate::stages::ServerTiming;

const CONNECT_TIMEOUT: Duration = Duration::from_secs(2);
/// How long a front-end that took no request is passed over.
const SHUNNED_US: u64 = 200_000;
const HEALTH_CHECK_INTERVAL_S: f64 = 0.5;

pub struct Client {
    endpoints: Vec<Endpoint>,
    turn: Cell<usize>,
}

struct Endpoint {
    host: Authority,
    pool: Pool,
    tls: Option<tls::Connector>,
    shunned_until_us: Cell<u64>,
    abandoned_at_us: u64,
    is_healthy: Cell<bool>,
}

enum Pool {
    Http1(http1::Pool),
    Http2(http2::Pool),
}

impl Pool {
    async fn connect_ahead(&self) {
        match self {
            Self::Http1(pool) => pool.connect_ahead().await,
            Self::Http2(pool) => pool.connect_ahead(),
        }
    }
}

#[derive(Default)]
pub struct Reply {
    pub status: u16,
    pub function_error: bool,
    pub body: BytesMut,
    pub timing: Option<ServerTiming>,
    /// Only of a 202.
    pub event_id: Option<RequestId>,
}

pub enum Lost {
    /// The server surely did not act on the request.
    NotSent(String),
    Unanswered(String),
}

impl Client {
    pub fn new(plan: &Plan, first_turn: usize, start_us: u64) -> Result<Self> {
        let clients = plan.load.clients;
        let endpoint = |(index, host): (usize, &String)| {
            let pool = if plan.load.http1 {
                Pool::Http1(http1::Pool::new(host, !clients.never_reuse_connections))
            } else {
                Pool::Http2(http2::Pool::new(
                    host,
                    plan.lanes_per_machine * plan.machines,
                    clients.http2_connections,
                ))
            };
            let tls = plan.trust.as_ref().map(|trust| tls::Connector::new(trust, index)).transpose()?;
            let abandons = clients.abandons.filter(|&(lost, _)| lost == index);
            let abandoned_at_us = abandons.map_or(u64::MAX, |(_, at_s)| start_us + clock::micros(at_s));
            Ok(Endpoint {
                host: host.parse()?,
                pool,
                tls,
                shunned_until_us: Cell::new(0),
                abandoned_at_us,
                is_healthy: Cell::new(plan.load.health_checks.is_empty()),
            })
        };
        Ok(Self {
            endpoints: plan.endpoints.iter().enumerate().map(endpoint).collect::<Result<_>>()?,
            turn: Cell::new(first_turn),
        })
    }

    pub fn uri(&self, endpoint: usize, url_host: Option<&Authority>, path: &PathAndQuery) -> Uri {
        let uri = match url_host {
            Some(host) => Uri::builder().scheme(Scheme::HTTPS).authority(host.clone()),
            None => Uri::builder().scheme(Scheme::HTTP).authority(self.endpoints[endpoint].host.clone()),
        };
        uri.path_and_query(path.clone()).build().expect("every part is there, and parsed")
    }

    /// Keeps handshakes out of the first invokes' times.
    pub async fn connect_ahead(&self) {
        futures::future::join_all(self.endpoints.iter().map(|endpoint| endpoint.pool.connect_ahead())).await;
    }

    /// Makes the plan's health checks, for ever.
    pub async fn check_health(&self, plan: &Plan) -> ! {
        let api = Api::new(plan.region.clone(), Vec::new());
        let checks = self.endpoints.iter().zip(&plan.load.health_checks).map(async |(endpoint, url)| {
            loop {
                let is_healthy = api.probe(url).await == Probe::Ready;
                // A machine that lost its power would reset the connections that were idle meanwhile.
                if !endpoint.is_healthy.replace(is_healthy) && is_healthy {
                    endpoint.pool.connect_ahead().await;
                }
                clock::sleep(HEALTH_CHECK_INTERVAL_S).await;
            }
        });
        futures::future::join_all(checks).await;
        std::future::pending().await
    }

    pub fn choose(&self) -> usize {
        let now_us = now_us();
        for _ in &self.endpoints {
            self.turn.update(|turn| (turn + 1) % self.endpoints.len());
            let endpoint = &self.endpoints[self.turn.get()];
            if endpoint.is_healthy.get()
                && (endpoint.shunned_until_us.get()..endpoint.abandoned_at_us).contains(&now_us)
            {
                break;
            }
        }
        self.turn.get()
    }

    /// The future is small and holds no request, since a lane has tens of thousands of them at once.
    pub fn send(
        &self,
        endpoint: usize,
        request: Request<Bytes>,
    ) -> impl Future<Output = Result<Reply, Lost>> {
        let endpoint = &self.endpoints[endpoint];
        let tls = endpoint.tls.as_ref().filter(|_| request.uri().scheme() == Some(&Scheme::HTTPS));
        let reply = match (tls, &endpoint.pool) {
            (Some(tls), _) => tls.send(endpoint.host.as_str(), request).boxed_local().left_future(),
            (None, Pool::Http1(pool)) => pool.send(request).boxed_local().left_future(),
            (None, Pool::Http2(pool)) => pool.send(request).right_future(),
        };
        reply.inspect(|result| {
            if let Err(Lost::NotSent(_)) = result {
                endpoint.shunned_until_us.set(now_us() + SHUNNED_US);
            }
        })
    }
}

pub async fn connect(host: &str) -> std::io::Result<TcpStream> {
    let stream = tokio::time::timeout(CONNECT_TIMEOUT, TcpStream::connect(host)).await??;
    stream.set_nodelay(true)?;
    Ok(stream)
}

impl Reply {
    /// The status and the start of the body, without the words that differ from one invoke to the next.
    pub fn summary(&self) -> String {
        let body = String::from_utf8_lossy(&self.body[..self.body.len().min(260)]);
        let words: Vec<_> = body.split(' ').filter(|word| word.matches('-').count() < 4).collect();
        format!("{} {}", self.status, words.join(" "))
    }
}
