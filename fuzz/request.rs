//! What several targets share.

use http::Request;

/// An HTTP/1 request, with all that follows its head as the body.
pub fn request(bytes: &[u8]) -> Option<Request<&[u8]>> {
    let mut headers = [httparse::EMPTY_HEADER; 32];
    let mut head = httparse::Request::new(&mut headers);
    let httparse::Status::Complete(length) = head.parse(bytes).ok()? else { return None };
    let request = Request::builder().method(head.method?).uri(head.path?);
    let request = head.headers.iter().fold(request, |request, line| request.header(line.name, line.value));
    request.body(&bytes[length..]).ok()
}
