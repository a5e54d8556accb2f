//! Refuses a new connection without starting an HTTP server for it, which would cost several times as much.

use std::io::{self, Read, Write};
use std::net::{Shutdown, TcpStream};

use tokio::io::{AsyncRead, AsyncReadExt, copy, sink};

use super::count_shed;
use super::reads::HTTP2_START;
use super::timers::read_timeout;
use super::tuning::{LINGER_TIMEOUT, MAX_LINGER_BYTES};

/// An empty SETTINGS frame, and a GOAWAY that names no stream as processed (RFC 9113, sections 3.4 and 6.8).
const HTTP2_REFUSAL: &[u8] = b"\0\0\0\x04\0\0\0\0\0\0\0\x08\x07\0\0\0\0\0\0\0\0\0\0\0\0\0";
const HTTP1_BODY: &str = r#"{"Type":"Service","Message":"This endpoint has more new connections than it can serve; retry later."}"#;

/// Returns false if the client has sent nothing yet, and so is not waiting. The socket must not block, and one that
/// was refused should [`linger`].
pub fn refuse(mut socket: &TcpStream) -> bool {
    let mut sent = [0; 64 << 10];
    let Ok(length) = socket.read(&mut sent) else { return false };
    count_shed("unread_connection");
    _ = match &sent[..length] {
        start if start.starts_with(HTTP2_START) => socket.write(HTTP2_REFUSAL),
        [b'A'..=b'Z', ..] => socket.write(http1_refusal().as_bytes()),
        // A client sends no request until its TLS handshake is complete.
        _ => Ok(0),
    };
    _ = socket.shutdown(Shutdown::Write);
    true
}

/// Discards what a refused client still sends, until it closes. Closing first would answer those bytes with a reset,
/// which the client may see before the refusal (RFC 9112, section 9.6).
pub async fn linger(socket: impl AsyncRead + Unpin) -> io::Result<()> {
    let mut rest = socket.take(MAX_LINGER_BYTES);
    read_timeout(LINGER_TIMEOUT, copy(&mut rest, &mut sink())).await.map(drop)
}

fn http1_refusal() -> String {
    format!(
        "HTTP/1.1 503 Service Unavailable\r\nconnection: close\r\ncontent-type: application/json\r\n\
         x-amzn-errortype: ServiceException\r\ncontent-length: {}\r\n\r\n{HTTP1_BODY}",
        HTTP1_BODY.len()
    )
}

#[cfg(test)]
mod tests {
    use std::net::TcpListener;

    use super::*;
    use crate::admission::frames::tests::{PREFACE, request};

    /// Returns the client's end and the server's.
    fn refused_after(sent: &[u8]) -> (TcpStream, TcpStream) {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let mut client = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        let (socket, _) = listener.accept().unwrap();
        socket.set_nonblocking(true).unwrap();
        assert!(!refuse(&socket), "a client that has sent nothing is not refused");
        client.write_all(sent).unwrap();
        while !refuse(&socket) {}
        (client, socket)
    }

    fn answer_to(sent: &[u8]) -> Vec<u8> {
        let (mut client, _socket) = refused_after(sent);
        let mut answer = Vec::new();
        client.read_to_end(&mut answer).unwrap();
        answer
    }

    #[test]
    fn each_protocol_is_told_that_nothing_ran() {
        assert!(answer_to(b"POST / HTTP/1.1\r\n\r\n").starts_with(b"HTTP/1.1 503 "));
        let (settings, goaway) = ([0, 0, 0, 4, 0, 0, 0, 0, 0], [0, 0, 8, 7, 0, 0, 0, 0, 0]);
        assert_eq!(answer_to(&[PREFACE, &request(1)].concat()), [&settings[..], &goaway, &[0; 8]].concat());
        assert!(answer_to(&[0x16, 3, 1]).is_empty());
    }

    #[tokio::test(flavor = "local")]
    async fn a_client_that_is_still_sending_gets_the_refusal_and_no_reset() {
        let (mut client, socket) = refused_after(b"POST / HTTP/1.1\r\n\r\n");
        let upload = tokio::task::spawn_blocking(move || {
            (0..100).try_for_each(|_| client.write_all(&[0; 10_000]))?;
            io::read_to_string(client)
        });

        _ = linger(tokio::net::TcpStream::from_std(socket).unwrap()).await;

        assert!(upload.await.unwrap().unwrap().starts_with("HTTP/1.1 503 "));
    }
}
