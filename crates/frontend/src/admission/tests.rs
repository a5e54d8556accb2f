//! The stages together, with a stand-in for the HTTP server.

use std::cell::Cell;
use std::net::IpAddr;
use std::rc::Rc;
use std::time::Duration;

use bytes::{Buf, BufMut};
use futures::FutureExt;
use http::{StatusCode, Version};
use model::{Principal, TenantId};
use tokio::io::{AsyncReadExt, AsyncWriteExt, DuplexStream, duplex};
use tokio::task::{spawn_local, unconstrained};
use tokio::time::{Instant, advance, timeout};
use tokio_util::io::InspectReader;

use super::Holder;
use super::connections::{Connection, Connections};
use super::frames::tests::{PREFACE, frame, ping, request};
use super::reads::ScheduledSocket;
use super::requests::RequestGuard;
use super::tuning::*;

const ADDRESS: IpAddr = IpAddr::V4(std::net::Ipv4Addr::new(192, 0, 2, 1));
const TIMEOUT: Duration = Duration::from_secs(10);

fn holder(tenant: u64) -> Holder {
    Holder::Known(Principal::Tenant(TenantId(tenant)))
}

fn requests(count: u32) -> Vec<u8> {
    (0..count).flat_map(|number| request(2 * number + 1)).collect()
}

/// A tenant's HTTP/2 connection, whose client has sent these frames and closed it.
async fn http2(
    connections: &mut Connections,
    tenant: u64,
    sent: &[u8],
) -> (Rc<Connection>, ScheduledSocket<DuplexStream>) {
    let connection = connections.admit(ADDRESS).unwrap();
    connection.reads.note_signer(Principal::Tenant(TenantId(tenant)));
    drop(connection.run_for(holder(tenant)));
    let (socket, mut client) = duplex(PREFACE.len() + sent.len());
    client.write_all(&[PREFACE, sent].concat()).await.unwrap();
    let mut socket = ScheduledSocket::new(socket, connection.clone());
    socket.read_exact(&mut [0; PREFACE.len()]).await.unwrap();
    (connection, socket)
}

/// Reads in the background, and counts the bytes.
fn count_reads(mut socket: ScheduledSocket<DuplexStream>, bytes: &Rc<Cell<usize>>) {
    let bytes = bytes.clone();
    spawn_local(async move {
        while let count @ 1.. = socket.read(&mut [0; 8192]).await.unwrap() {
            bytes.update(|bytes| bytes + count);
        }
    });
}

#[tokio::test(flavor = "local", start_paused = true)]
async fn a_backlog_larger_than_the_queue_comes_whole_and_in_order() {
    let sent = requests((READ_QUEUE_BYTES / 2 / request(1).len()) as u32 + 5000);
    let (connection, mut socket) = http2(&mut Connections::new(10), 1, &sent).await;
    let mut read = vec![0; 1 << 20];

    socket.read_exact(&mut read[..1 << 19]).await.unwrap();
    advance(READ_AHEAD_INTERVAL).await;
    // Tokio would otherwise interrupt the read-ahead long before the queue is full.
    unconstrained(socket.read_exact(&mut read[1 << 19..])).await.unwrap();
    let queue_memory = &connection.reads.limits.queue_memory;
    let mut max_queued = 0;
    while socket.read_buf(&mut (&mut read).limit(3000)).await.unwrap() > 0 {
        max_queued = max_queued.max(queue_memory.used_bytes());
    }

    assert!(read == sent);
    let bound = READ_QUEUE_BYTES / 2;
    assert!((bound / 2..=bound + READ_CHUNK_BYTES).contains(&max_queued), "{max_queued}");
    assert_eq!(queue_memory.used_bytes(), 0);
    assert!(timeout(TIMEOUT, connection.asked_to_close()).await.is_err());
}

#[tokio::test(flavor = "local", start_paused = true)]
async fn a_tenant_gets_no_more_for_having_more_connections_and_an_iteration_begins_a_bounded_number() {
    for many in [0, 3, 32] {
        let mut connections = Connections::new(100);
        let (sent, request_bytes) = (requests(5000), request(1).len());
        let (of_one, of_many) = (Rc::new(Cell::new(0)), Rc::new(Cell::new(0)));
        count_reads(http2(&mut connections, 1, &sent).await.1, &of_one);
        for _ in 0..many {
            count_reads(http2(&mut connections, 2, &sent).await.1, &of_many);
        }

        while of_one.get() < sent.len() {
            let before = of_one.get() + of_many.get();
            spawn_local(async {}).await.unwrap();
            assert!(of_one.get() + of_many.get() - before < 1024 * request_bytes);
        }

        assert!(of_many.get() < 3 * of_one.get(), "{of_many:?} against {of_one:?}");
    }
}

#[tokio::test(flavor = "local", start_paused = true)]
async fn requests_that_have_waited_too_long_are_dropped_on_that_connection_alone() {
    let mut connections = Connections::new(10);
    let sent = [requests(5000), ping()].concat();
    let (flooder, mut flood) = http2(&mut connections, 1, &sent).await;
    let mut read = vec![0; 1000 * request(1).len()];
    flood.read_exact(&mut read).await.unwrap();
    advance(READ_AHEAD_INTERVAL).await;
    flood.read_buf(&mut read).await.unwrap();
    let (neighbour, mut trickle) = http2(&mut connections, 2, &request(1)).await;

    advance(MAX_QUEUE_DELAY).await;
    while flooder.asked_to_close().now_or_never().is_none() {
        advance(2 * READ_AHEAD_INTERVAL).await;
        flooder.reads.delay.set(TIMEOUT);
        assert!(flood.read_buf(&mut read).await.unwrap() > 0, "it was never shed");
    }
    assert_eq!(
        flooder.reads.delay.get(),
        TIMEOUT,
        "the last requests' wait still counts against their timeouts"
    );
    flood.read_to_end(&mut read).await.unwrap();

    let served = read.len() / request(1).len();
    assert!(served < 2000 && read == [requests(served as u32), ping()].concat());
    assert_eq!(trickle.read_to_end(&mut Vec::new()).await.unwrap(), request(1).len());
    assert_eq!(neighbour.reads.delay.get(), Duration::ZERO);
    assert!(timeout(TIMEOUT, neighbour.asked_to_close()).await.is_err());
    assert_eq!(flooder.reads.limits.queue_memory.used_bytes(), 0);
}

/// Keeps the thread's queue full of other tenants' work, and lets 10 ms pass in each iteration.
async fn overload(connections: &mut Connections) {
    let scheduler = connections.admit(ADDRESS).unwrap().reads.limits.scheduler.clone();
    // A round of them takes seconds, even at the scheduler's largest budget.
    for tenant in 1000..100_000 {
        let scheduler = scheduler.clone();
        spawn_local(async move {
            loop {
                scheduler.turn(Some(holder(tenant)), HTTP1_REQUEST_COST).await;
            }
        });
    }
    spawn_local(async {
        loop {
            advance(Duration::from_millis(10)).await;
        }
    });
    tokio::time::sleep(Duration::from_millis(100)).await;
}

#[tokio::test(flavor = "local", start_paused = true)]
async fn a_new_http2_connection_is_shed_in_time_although_nobody_knows_whose_it_is() {
    let mut connections = Connections::new(10);
    overload(&mut connections).await;
    let connection = connections.admit(ADDRESS).unwrap();
    let (socket, mut client) = duplex(1 << 20);
    client.write_all(&[PREFACE, &requests(1000)].concat()).await.unwrap();
    let mut socket = ScheduledSocket::new(socket, connection.clone());
    socket.read_exact(&mut [0; PREFACE.len()]).await.unwrap();
    let read = Rc::new(Cell::new(0));
    count_reads(socket, &read);

    timeout(MAX_QUEUE_DELAY + 4 * READ_AHEAD_INTERVAL, connection.asked_to_close())
        .await
        .expect("it was not shed");

    // The GOAWAY waits for the client to acknowledge a ping, which must not wait for a turn either.
    advance(Duration::from_millis(50)).await;
    let before = read.get();
    client.write_all(&ping()).await.unwrap();
    tokio::time::sleep(Duration::from_millis(100)).await;
    assert!(before >= request(1).len() && read.get() >= before + ping().len(), "{before} {read:?}");
}

#[tokio::test(flavor = "local", start_paused = true)]
async fn a_shed_connection_is_drained_in_large_reads_however_little_room_the_server_has() {
    let mut connections = Connections::new(10);
    overload(&mut connections).await;
    let connection = connections.admit(ADDRESS).unwrap();
    let (socket, mut client) = duplex(1 << 20);
    let socket_reads = Rc::new(Cell::new(0));
    let counter = socket_reads.clone();
    let socket = InspectReader::new(socket, move |_| counter.update(|count| count + 1));
    let mut socket = ScheduledSocket::new(socket, connection.clone());
    client.write_all(&[PREFACE, &requests(100)].concat()).await.unwrap();
    let server = spawn_local(async move { while socket.read(&mut [0; 8]).await.unwrap() > 0 {} });
    connection.asked_to_close().await;

    socket_reads.set(0);
    let refused = request(1001).repeat(1000);
    client.write_all(&refused).await.unwrap();
    drop(client);
    server.await.unwrap();

    assert!(socket_reads.get() < refused.len() / 4096, "{socket_reads:?}");
}

/// Sends a real HTTP/2 server more uploads than it has time for. The client never acknowledges a ping.
/// Returns how many requests the server saw, and the type and the first four bytes of its frames on stream 0.
async fn shed_uploads(count: u32, body_bytes: u8) -> (u32, Vec<(u8, u32)>) {
    let mut connections = Connections::new(10);
    overload(&mut connections).await;
    let connection = connections.admit(ADDRESS).unwrap();
    let (socket, mut client) = duplex(1 << 20);
    // HEADERS with END_HEADERS, for `POST /` over `http`, and then DATA.
    let upload = |stream: u32| {
        [&[0, 0, 3, 1, 4][..], &stream.to_be_bytes(), &[0x83, 0x84, 0x86], &frame(0, stream, body_bytes)]
            .concat()
    };
    let uploads: Vec<u8> = (0..count).flat_map(|number| upload(2 * number + 1)).collect();
    client.write_all(&[PREFACE, &frame(4, 0, 0), &uploads].concat()).await.unwrap();

    let taken = Rc::new(Cell::new(0));
    let counter = taken.clone();
    spawn_local(async move {
        let mut unfinished = Vec::new();
        let accept = |request, responder| {
            counter.update(|count| count + 1);
            unfinished.push((request, responder));
        };
        let limits = http2::Limits {
            streams: count,
            header_bytes: 1000,
            stream_window: 65_535,
            connection_window: 65_535,
        };
        let mut socket = ScheduledSocket::new(socket, connection.clone());
        assert!(socket.is_http2().await?);
        let mut server = http2::Connection::new(socket, limits, accept);
        tokio::select! {
            ended = &mut server => panic!("{ended:?}"),
            () = connection.asked_to_close() => server.graceful_shutdown(),
        }
        server.await
    });

    let mut heard = Vec::new();
    _ = timeout(2 * MAX_QUEUE_DELAY, client.read_to_end(&mut heard)).await;
    let (mut heard, mut frames) = (&heard[..], Vec::new());
    while !heard.is_empty() {
        let (length, kind, _flags, stream) =
            (heard.get_uint(3), heard.get_u8(), heard.get_u8(), heard.get_u32());
        let mut payload = heard.split_off(..length as usize).unwrap();
        frames.extend(payload.try_get_u32().ok().filter(|_| stream == 0).map(|word| (kind, word)));
    }
    (taken.get(), frames)
}

#[tokio::test(flavor = "local", start_paused = true)]
async fn a_shed_gives_back_the_window_that_refused_uploads_had_used() {
    let (taken, frames) = shed_uploads(100, 200).await;

    let credit: u32 = frames.iter().filter(|(kind, _)| *kind == 8).map(|(_, increment)| increment).sum();
    assert!((1..100).contains(&taken), "{taken}");
    assert_eq!(credit, (100 - taken) * 200);
}

#[tokio::test(flavor = "local", start_paused = true)]
async fn a_shed_names_the_refused_streams_without_waiting_for_the_client() {
    let (taken, frames) = shed_uploads(100, 200).await;

    let goaways: Vec<_> = frames.iter().filter(|(kind, _)| *kind == 7).map(|(_, last)| *last).collect();
    assert_eq!(goaways, [u32::MAX >> 1, 2 * taken - 1]);
}

#[tokio::test(flavor = "local", start_paused = true)]
async fn an_http1_request_is_read_at_once_even_if_the_last_was_refused() {
    let mut connections = Connections::new(10);
    overload(&mut connections).await;
    let connection = connections.admit(ADDRESS).unwrap();
    let (socket, mut client) = duplex(100);
    let mut socket = ScheduledSocket::new(socket, connection.clone());

    for _ in 0..3 {
        client.write_all(b"POST").await.unwrap();
        let request = async {
            socket.read_exact(&mut [0; 4]).await.unwrap();
            let _guard = RequestGuard::new(connection.clone(), Version::HTTP_11);
            connection.begin_request().await?;
            connection.admit_invoke(holder(1), Duration::from_secs(1), Instant::now()).await
        };
        _ = timeout(Duration::from_secs(1), request).await.expect("it had no answer within its timeout");
    }
}

#[tokio::test(flavor = "local", start_paused = true)]
async fn an_http1_invoke_overtakes_a_flood_which_is_refused_in_time() {
    let mut connections = Connections::new(10_000);
    let mut invoke = |tenant| {
        let connection = connections.admit(ADDRESS).unwrap();
        spawn_local(async move {
            connection.admit_invoke(holder(tenant), Duration::from_secs(1), Instant::now()).await
        })
    };
    let flood: Vec<_> = (0..5000).map(|_| invoke(1)).collect();

    assert!(invoke(2).await.unwrap().is_ok());
    assert!(flood.iter().filter(|invoke| invoke.is_finished()).count() < 2500);

    advance(Duration::from_millis(501)).await;
    let last = futures::future::join_all(flood).await.pop().unwrap().unwrap();
    assert_eq!(last.unwrap_err().status, StatusCode::SERVICE_UNAVAILABLE);
}

#[tokio::test(flavor = "local", start_paused = true)]
async fn a_floods_refusals_leave_late_in_its_timeout_and_a_few_at_a_time() {
    let mut connections = Connections::new(10_000);
    let refused = Rc::new(std::cell::Cell::new(0));
    for _ in 0..5000 {
        let (connection, refused) = (connections.admit(ADDRESS).unwrap(), refused.clone());
        spawn_local(async move {
            let turn = connection.admit_invoke(holder(1), Duration::from_secs(1), Instant::now()).await;
            refused.update(|count| count + u32::from(turn.is_err()));
        });
    }
    let refused_after_an_iteration = async || spawn_local(async {}).await.map(|()| refused.get()).unwrap();
    refused_after_an_iteration().await;

    advance(Duration::from_millis(600)).await;
    assert_eq!(refused_after_an_iteration().await, 0);
    advance(Duration::from_millis(350)).await;
    assert!((1..1000).contains(&refused_after_an_iteration().await));
    tokio::time::sleep(Duration::from_millis(1)).await;
    assert!(refused.get() > 4000);
}

#[tokio::test(flavor = "local", start_paused = true)]
async fn an_invoke_that_lay_unread_is_still_refused_within_its_timeout() {
    let mut connections = Connections::new(10_000);
    let (arrived, timeout) = (Instant::now(), Duration::from_secs(1));
    advance(Duration::from_millis(400)).await;
    let flood = Vec::from_iter((0..5000).map(|_| {
        let connection = connections.admit(ADDRESS).unwrap();
        spawn_local(async move { connection.admit_invoke(holder(1), timeout, arrived).await })
    }));
    spawn_local(async {}).await.unwrap();

    advance(Duration::from_millis(550)).await;

    assert!(futures::future::join_all(flood).await.into_iter().any(|turn| turn.unwrap().is_err()));
    assert!(arrived.elapsed() < timeout, "{:?}", arrived.elapsed());
}

/// How long it takes to read so many requests from a client that never lets up.
async fn serve(
    (connection, mut socket): (Rc<Connection>, ScheduledSocket<DuplexStream>),
    status: impl Fn(u32) -> Option<StatusCode>,
) -> Duration {
    let began = Instant::now();
    let mut number = 0;
    while socket.read_exact(&mut request(1)).await.is_ok() {
        let guard = RequestGuard::new(connection.clone(), Version::HTTP_2);
        if let Some(status) = status(number) {
            guard.answered(status);
        }
        number += 1;
    }
    began.elapsed()
}

#[tokio::test(flavor = "local", start_paused = true)]
async fn floods_of_bad_requests_share_one_rate_and_hold_up_nobody_else() {
    let mut connections = Connections::new(10);
    let mut client = async |tenant| {
        let (connection, socket) = http2(&mut connections, tenant, &requests(10_000)).await;
        // A stranger's backlog is never shed.
        drop(connection.run_for(Holder::stranger(ADDRESS)));
        (connection, socket)
    };
    let (first, second, third) = (client(1).await, client(2).await, client(3).await);

    let (refused, cancelled, at_its_limit) = tokio::join!(
        serve(first, |_| Some(StatusCode::FORBIDDEN)),
        serve(second, |_| None),
        serve(third, |n| Some(if n % 2 == 0 { StatusCode::OK } else { StatusCode::TOO_MANY_REQUESTS })),
    );

    assert!(refused.max(cancelled) > Duration::from_millis(1900), "{refused:?} {cancelled:?}");
    assert_eq!(at_its_limit, Duration::ZERO);
}

#[tokio::test(flavor = "local", start_paused = true)]
async fn a_few_hundred_bad_requests_are_refused_at_once() {
    let client = http2(&mut Connections::new(10), 1, &requests(500)).await;
    assert_eq!(serve(client, |_| Some(StatusCode::FORBIDDEN)).await, Duration::ZERO);
}

#[tokio::test(flavor = "local")]
async fn a_newcomers_handshake_goes_ahead_of_a_crowds_and_the_whole_crowd_is_served() {
    let (mut connections, served) = (Connections::new(10_000), Rc::new(Cell::new(0)));
    let mut arrive = |host: u8| {
        let (connection, served) = (connections.admit([192, 0, 2, host].into()).unwrap(), served.clone());
        spawn_local(async move { connection.handshake(async { served.replace(served.get() + 1) }).await })
    };
    let crowd: Vec<_> = (0..5000).map(|_| arrive(1)).collect();

    assert!(arrive(2).await.unwrap() < 128);
    futures::future::join_all(crowd).await;
    assert_eq!(served.get(), 5001);
}
