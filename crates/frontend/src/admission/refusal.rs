//! Refuses a new connection without starting an HTTP server for it, which would cost several times as much.

use std::io::{Read, Write};
use std::net::TcpStream;

use super::count_shed;
use super::reads::HTTP2_START;

/// An empty SETTINGS frame, and a GOAWAY that names no stream as processed (RFC 9113, sections 3.4 and 6.8).
const HTTP2_REFUSAL: &[u8] = b"\0\0\0\x04\0\0\0\0\0\0\0\x08\x07\0\0\0\0\0\0\0\0\0\0\0\0\0";
const HTTP1_BODY: &str = r#"{"Type":"Service","Message":"This endpoint has more new connections than it can serve; retry later."}"#;

/// Gives the socket back if its client has sent nothing yet, and so is not waiting. The socket must not block.
pub fn refuse(mut socket: TcpStream) -> Option<TcpStream> {
    // Reading also keeps the close from being a reset, unless the client has sent more than this.
    let mut sent = [0; 64 << 10];
    let Ok(length) = socket.read(&mut sent) else { return Some(socket) };
    count_shed("unread_connection");
    _ = match &sent[..length] {
        start if start.starts_with(HTTP2_START) => socket.write(HTTP2_REFUSAL),
        [b'A'..=b'Z', ..] => socket.write(http1_refusal().as_bytes()),
        // A client sends no request until its TLS handshake is complete.
        _ => Ok(0),
    };
    None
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

    fn answer_to(sent: &[u8]) -> Vec<u8> {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let mut client = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        let (socket, _) = listener.accept().unwrap();
        socket.set_nonblocking(true).unwrap();
        let mut socket = refuse(socket);
        assert!(socket.is_some(), "a client that has sent nothing is not refused");
        client.write_all(sent).unwrap();
        while let Some(unread) = socket {
            socket = refuse(unread);
        }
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
}
