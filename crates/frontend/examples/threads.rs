//! A bare hyper server, to compare a thread for each core with work stealing: `threads own|stealing PORT`.

use http_body_util::{BodyExt, Full};
use hyper::{Request, Response, body::Incoming, service::service_fn};
use hyper_util::rt::{TokioExecutor, TokioIo};
use tokio::runtime::Builder;

fn main() -> anyhow::Result<()> {
    let arguments: Vec<String> = std::env::args().collect();
    let runtimes = match arguments[1].as_str() {
        "own" => {
            (0..4).map(|_| Builder::new_current_thread().enable_all().build()).collect::<Result<_, _>>()?
        }
        _ => vec![Builder::new_multi_thread().worker_threads(4).enable_all().build()?],
    };
    let handles: Vec<_> = runtimes.iter().map(|runtime| runtime.handle().clone()).collect();
    for runtime in runtimes {
        std::thread::spawn(move || runtime.block_on(std::future::pending::<()>()));
    }
    let listener = std::net::TcpListener::bind(("127.0.0.1", arguments[2].parse()?))?;
    for (socket, handle) in listener.incoming().flatten().zip(handles.iter().cycle()) {
        socket.set_nonblocking(true)?;
        socket.set_nodelay(true)?;
        handle.spawn(async {
            let echo = service_fn(async |request: Request<Incoming>| {
                hyper::Result::Ok(Response::new(Full::new(request.into_body().collect().await?.to_bytes())))
            });
            let socket = TokioIo::new(tokio::net::TcpStream::from_std(socket)?);
            hyper_util::server::conn::auto::Builder::new(TokioExecutor::new())
                .serve_connection(socket, echo)
                .await
        });
    }
    Ok(())
}
