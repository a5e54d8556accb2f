//! The life of one request.

use std::io;
use std::rc::Rc;

use bytes::Bytes;
use http::request::Parts;
use http::{HeaderName, HeaderValue, Request, Response, Version};
use hyper::body::Incoming;
use model::{NodeConfig, RequestId};
use store::Mirror;
use store::nats::events::EventQueue;
use tokio_rustls::TlsAcceptor;

use crate::auth::{Caller, Keys};
use crate::body::{Download, OVERHEAD_BYTES, Upload};
use crate::budget::{Budget, Holder, Standing};
use crate::connection::Connection;
use crate::directory::Directory;
use crate::error::ApiError;
use crate::invoke::{self, Invokes};
use crate::proxy::Proxy;
use crate::route::Route;
use crate::url::{self, Urls};

pub const REQUEST_ID: HeaderName = HeaderName::from_static("x-amzn-requestid");

/// All that one serving thread owns.
pub struct Gateway {
    pub tls: TlsAcceptor,
    requires_tls: bool,
    budget: Rc<Budget>,
    directory: Directory,
    keys: Keys,
    invokes: Invokes,
    proxy: Proxy,
}

impl Gateway {
    pub fn new(config: &NodeConfig, mirror: Mirror, events: EventQueue) -> anyhow::Result<Self> {
        let identity = wire::Identity::load(config)?;
        Ok(Self {
            tls: crate::tls::acceptor(&config.credentials_dir)?,
            requires_tls: config.settings.frontend_requires_tls,
            budget: Budget::new(config.settings.frontend_thread_memory_mb << 20),
            directory: Directory::new(mirror),
            keys: Keys::new(&config.topology.region),
            invokes: Invokes::new(config, &identity, events),
            proxy: Proxy::new(config, &identity),
        })
    }

    /// Fails, which resets the stream, only for a client that is flooding us and not reading its refusals.
    pub async fn serve(
        self: Rc<Self>,
        connection: Rc<Connection>,
        request: Request<Incoming>,
    ) -> io::Result<Response<Download>> {
        let request_id = RequestId::random();
        let (request, incoming) = request.into_parts();
        let mut charge = self.budget.open(connection.holder());
        let standing = charge.set(OVERHEAD_BYTES);
        let is_connections_only = request.version != Version::HTTP_2 || connection.take_first_turn();
        let mut upload =
            Upload { incoming, connection: &connection, charge: &mut charge, is_connections_only };

        let answer = match standing {
            Standing::FarOver if !is_connections_only => return Err(io::ErrorKind::QuotaExceeded.into()),
            Standing::Over if !is_connections_only => Err(ApiError::over_budget()),
            _ => match self.answer(&request, request_id, &mut upload).await {
                Ok(response) => Ok(response),
                Err(error) => {
                    upload.discard().await;
                    Err(error)
                }
            },
        };
        let mut response = answer.unwrap_or_else(|error| {
            error.count();
            tracing::debug!(%request_id, peer = %connection.peer, ?error, "refused a request");
            error.into_response()
        });
        let length = response.body().len();
        if charge.set(OVERHEAD_BYTES + length) == Standing::FarOver && length > OVERHEAD_BYTES {
            metrics::counter!("lanternfish_frontend_shed_total", "what" => "answer").increment(1);
            response = match Route::of(&request.method, &request.uri) {
                _ if url::Address::of(&request).is_some() => url::failed(),
                Route::Manage { .. } => ApiError::over_budget().into_response(),
                _ => invoke::result_dropped(response),
            };
            charge.set(OVERHEAD_BYTES);
        }
        response.headers_mut().insert(REQUEST_ID, header_of(request_id));
        Ok(response.map(|rest| Download { rest, connection, charge: Some(charge) }))
    }

    async fn answer(
        &self,
        request: &Parts,
        request_id: RequestId,
        upload: &mut Upload<'_>,
    ) -> Result<Response<Bytes>, ApiError> {
        if self.requires_tls && !upload.connection.is_private.get() {
            return Err(ApiError::denied("This endpoint serves only HTTPS."));
        }
        if let Some(address) = url::Address::of(request) {
            let urls = Urls { directory: &self.directory, keys: &self.keys, invokes: &self.invokes };
            return Box::pin(urls.serve(address, request, request_id, upload)).await;
        }
        let route = Route::of(&request.method, &request.uri);
        let (caller, body) =
            self.keys.authenticate(&self.directory, request, upload, route.body_limit()).await?;
        let holder = Holder::Known(caller.principal());
        if upload.charge.hand_to(holder) > Standing::Fair {
            return Err(ApiError::over_budget());
        }
        let _running = upload.connection.run_for(holder);
        match (route, caller) {
            (Route::Invoke { function }, Caller::Tenant(account)) => {
                self.invokes.serve(&self.directory, account, function, request, request_id, body).await
            }
            (Route::Invoke { .. }, Caller::Operator) => {
                Err(ApiError::denied("The operator has no functions. Sign with a tenant's key."))
            }
            (Route::Manage { .. }, caller) => {
                Box::pin(self.proxy.forward(caller.principal(), request, request_id, body)).await
            }
        }
    }
}

pub fn header_of(request_id: RequestId) -> HeaderValue {
    let mut text = [0; uuid::fmt::Hyphenated::LENGTH];
    HeaderValue::from_str(request_id.0.hyphenated().encode_lower(&mut text)).expect("a UUID is ASCII")
}
