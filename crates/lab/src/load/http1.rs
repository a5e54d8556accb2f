//! HTTP/1.1 with keep-alive: one write and, mostly, one read for each invoke.

use std::cell::RefCell;

use anyhow::{Context, Result, ensure};
use bytes::{Bytes, BytesMut};
use http::Request;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::TcpStream;

use super::client::{Lost, Reply, connect};
use crate::stages::ServerTiming;

pub struct Pool {
    host: String,
    reuses_connections: bool,
    idle: RefCell<Vec<TcpStream>>,
}

impl Pool {
    pub fn new(host: &str, reuses_connections: bool) -> Self {
        Self { host: host.into(), reuses_connections, idle: RefCell::default() }
    }

    pub async fn connect_ahead(&self) {
        let stream = connect(&self.host).await;
        self.idle.borrow_mut().extend(stream);
    }

    pub async fn send(&self, request: Request<Bytes>) -> Result<Reply, Lost> {
        let mut stream = match self.reuse() {
            Some(stream) => stream,
            None => Box::pin(connect(&self.host)).await.map_err(|error| Lost::NotSent(error.to_string()))?,
        };
        let (reply, keep_alive) = exchange(&mut stream, &request).await?;
        if !self.reuses_connections {
            // A reset leaves no TIME_WAIT, which would use up the machine's ports.
            stream.set_zero_linger().ok();
        } else if keep_alive {
            self.idle.borrow_mut().push(stream);
        }
        Ok(reply)
    }

    /// An idle connection that the server has not closed.
    fn reuse(&self) -> Option<TcpStream> {
        let open = |stream: &TcpStream| {
            stream.try_read(&mut [0]).is_err_and(|error| error.kind() == std::io::ErrorKind::WouldBlock)
        };
        std::iter::from_fn(|| self.idle.borrow_mut().pop()).find(open)
    }
}

fn encode(request: &Request<Bytes>) -> Vec<u8> {
    let path = request.uri().path_and_query().map_or("/", |path| path.as_str());
    let host = request.uri().authority().map_or("", |host| host.as_str());
    let length = request.body().len().to_string();
    let start = ["POST ", path, " HTTP/1.1\r\nhost: ", host, "\r\ncontent-length: ", &length];
    let mut parts = Vec::from(start.map(str::as_bytes));
    for (name, value) in request.headers() {
        parts.extend([b"\r\n", name.as_str().as_bytes(), b": ", value.as_bytes()]);
    }
    parts.extend([b"\r\n\r\n", &request.body()[..]]);
    parts.concat()
}

/// Returns the reply, and whether the connection may be used again.
pub async fn exchange(
    stream: &mut (impl AsyncRead + AsyncWrite + Unpin),
    request: &Request<Bytes>,
) -> Result<(Reply, bool), Lost> {
    write_and_read(stream, encode(request)).await.map_err(|error| Lost::Unanswered(error.to_string()))
}

async fn write_and_read(
    stream: &mut (impl AsyncRead + AsyncWrite + Unpin),
    message: Vec<u8>,
) -> Result<(Reply, bool)> {
    stream.write_all(&message).await?;
    stream.flush().await?;
    let mut buffer = BytesMut::with_capacity(1024);
    loop {
        ensure!(stream.read_buf(&mut buffer).await? > 0, "the connection closed");
        if let Some(head) = Head::parse(&buffer)?.filter(|head| buffer.len() >= head.bytes + head.body_bytes)
        {
            let body = buffer.split_off(head.bytes);
            return Ok((
                Reply {
                    status: head.status,
                    function_error: head.function_error,
                    event_id: head.event_id,
                    timing: head.timing,
                    body,
                },
                head.keep_alive,
            ));
        }
    }
}

struct Head {
    bytes: usize,
    body_bytes: usize,
    status: u16,
    function_error: bool,
    event_id: Option<model::RequestId>,
    timing: Option<ServerTiming>,
    keep_alive: bool,
}

impl Head {
    fn parse(buffer: &[u8]) -> Result<Option<Self>> {
        let mut headers = [httparse::EMPTY_HEADER; 24];
        let mut response = httparse::Response::new(&mut headers);
        let httparse::Status::Complete(bytes) = response.parse(buffer)? else { return Ok(None) };
        let header = |name| response.headers.iter().find(|header| header.name.eq_ignore_ascii_case(name));
        Ok(Some(Self {
            bytes,
            body_bytes: str::from_utf8(header("content-length").context("no content-length")?.value)?
                .parse()?,
            status: response.code.unwrap_or_default(),
            function_error: header("x-amz-function-error").is_some(),
            event_id: (response.code == Some(202))
                .then(|| str::from_utf8(header("x-amzn-requestid")?.value).ok()?.parse().ok())
                .flatten(),
            timing: header("server-timing").and_then(|header| ServerTiming::parse(header.value)),
            keep_alive: header("connection").is_none_or(|header| header.value != b"close"),
        }))
    }
}
