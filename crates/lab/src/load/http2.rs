//! HTTP/2 by prior knowledge, on as many connections as the invokes in flight need.

use std::{
    cell::{Cell, RefCell},
    rc::Rc,
};

use anyhow::Result;
use bytes::Bytes;
use h2::client::SendRequest;
use http::{Request, header::AUTHORIZATION};
use tokio::{sync::OnceCell, task::JoinHandle};

use super::client::{Lost, Reply, connect};

/// A front-end gives each connection to one of its threads, so a lane spreads over a few.
const FIRST_CONNECTIONS: usize = 4;
/// What every server allows, until it says more.
const FIRST_STREAMS: usize = 100;
const WINDOW_BYTES: u32 = 1 << 30;

pub struct Pool {
    host: String,
    /// Each invoke in flight holds a clone, so the reference count is the load.
    connections: RefCell<Vec<Rc<Connection>>>,
    turn: Cell<usize>,
}

type Connection = OnceCell<Result<Open, String>>;

struct Open {
    sender: SendRequest<Bytes>,
    driver: JoinHandle<Result<(), h2::Error>>,
}

impl Pool {
    pub fn new(host: &str) -> Self {
        let connections = (0..FIRST_CONNECTIONS).map(|_| Rc::default()).collect();
        Self { host: host.into(), connections: RefCell::new(connections), turn: Cell::new(0) }
    }

    pub async fn connect_ahead(&self) {
        let connections = self.connections.borrow().clone();
        futures::future::join_all(connections.iter().map(|connection| self.opened(connection))).await;
    }

    pub async fn send(&self, request: Request<Bytes>) -> Result<Reply, Lost> {
        let connection = self.choose();
        let open = self.opened(&connection).await.as_ref().map_err(|why| Lost::NotSent(why.clone()))?;
        let (mut head, body) = request.into_parts();
        if let Some(signature) = head.headers.get_mut(AUTHORIZATION) {
            // No two are alike, so they would only churn the header tables at both ends.
            signature.set_sensitive(true);
        }
        let sent = open.sender.clone().send_request(Request::from_parts(head, ()), false);
        let (response, mut stream) = sent.map_err(|error| {
            open.driver.abort();
            Lost::NotSent(error.to_string())
        })?;
        // If this fails, the response says why, or is a refusal that came before the body.
        stream.send_data(body, true).ok();
        receive(response).await.map_err(|error| match error.reason() {
            Some(h2::Reason::REFUSED_STREAM) => Lost::NotSent(error.to_string()),
            _ => Lost::Unanswered(error.to_string()),
        })
    }

    /// The next connection with a stream to spare. It stays the choice for a few invokes, to share a write.
    fn choose(&self) -> Rc<Connection> {
        let mut connections = self.connections.borrow_mut();
        self.turn.update(|turn| turn + 1);
        for _ in 0..connections.len() {
            let index = self.turn.get() / 16 % connections.len();
            let streams = match connections[index].get() {
                None => FIRST_STREAMS,
                Some(Ok(open)) if !open.driver.is_finished() => open.sender.current_max_send_streams(),
                Some(_) => {
                    connections[index] = Rc::default();
                    FIRST_STREAMS
                }
            };
            if Rc::strong_count(&connections[index]) <= streams {
                return connections[index].clone();
            }
            self.turn.update(|turn| turn + 16);
        }
        connections.push_mut(Rc::default()).clone()
    }

    async fn opened<'a>(&self, connection: &'a Connection) -> &'a Result<Open, String> {
        match connection.get() {
            Some(open) => open,
            None => {
                Box::pin(
                    connection.get_or_init(async || self.open().await.map_err(|error| error.to_string())),
                )
                .await
            }
        }
    }

    async fn open(&self) -> Result<Open> {
        let (sender, driver) = h2::client::Builder::new()
            .initial_max_send_streams(FIRST_STREAMS)
            .initial_window_size(WINDOW_BYTES)
            .initial_connection_window_size(WINDOW_BYTES)
            .handshake(connect(&self.host).await?)
            .await?;
        Ok(Open { sender, driver: tokio::spawn(driver) })
    }
}

async fn receive(response: h2::client::ResponseFuture) -> Result<Reply, h2::Error> {
    let (head, mut stream) = response.await?.into_parts();
    let mut body = Vec::new();
    while let Some(chunk) = stream.data().await.transpose()? {
        stream.flow_control().release_capacity(chunk.len())?;
        body.extend_from_slice(&chunk);
    }
    let function_error = head.headers.contains_key("x-amz-function-error");
    Ok(Reply { status: head.status.as_u16(), function_error, body: body.into() })
}
