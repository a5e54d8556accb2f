//! The generator against a stand-in server.

use std::convert::Infallible;
use std::sync::Arc;

use bytes::Bytes;
use http_body_util::{BodyExt, Full};
use hyper_util::rt::{TokioExecutor, TokioIo};
use hyper_util::server::conn::auto;
use model::{KeyPair, Secret};
use tokio::net::TcpListener;

use super::remote::Generator;
use super::*;
use crate::clock::now_us;
use crate::probe;
use crate::record::Outcome;

/// Answers like a handler, and then lets `tamper` at the evidence.
async fn server(tamper: fn(&mut probe::Evidence)) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap().to_string();
    let answer = move |request: http::Request<hyper::body::Incoming>| async move {
        let body = request.collect().await.unwrap().to_bytes();
        let request: probe::Request = serde_json::from_slice(&body).unwrap();
        let mut evidence = probe::Witness::new(1, rand::random()).begin(&request, now_us());
        crate::clock::sleep(request.sleep_us as f64 / 1e6).await;
        tamper(&mut evidence);
        Ok::<_, Infallible>(http::Response::new(Full::<Bytes>::from(serde_json::to_vec(&evidence).unwrap())))
    };
    tokio::spawn(async move {
        while let Ok((stream, _)) = listener.accept().await {
            tokio::spawn(async move {
                let server = auto::Builder::new(TokioExecutor::new());
                server.serve_connection(TokioIo::new(stream), hyper::service::service_fn(answer)).await
            });
        }
    });
    address
}

/// A burst of 600 invokes, which is more than a lane's first HTTP/2 connections are sure to carry.
fn burst(endpoints: Vec<String>, http1: bool, machines: usize) -> Arc<Plan> {
    let pad_bytes = Spread { median: 1000.0, sigma: 2.0, most: 200_000.0 };
    let call = Call {
        retries: 0,
        function: 0,
        weight: 1.0,
        run_s: Spread::fixed(0.1),
        pad_bytes,
        echo: true,
        event: None,
        order: false,
        detailed: false,
    };
    let clients = if http1 { 50 } else { 600 };
    let stream = Stream::new(Pace::Sweep { clients, pause_s: 0.0 }, vec![call; 600]);
    let keys = KeyPair { access_key_id: "KEY".into(), secret_access_key: Secret("secret".into()) };
    Arc::new(Plan {
        load: Load { http1, ..stream.into() },
        targets: vec![Target { keys, path_and_query: "/".into(), url_host: None, timeout_s: 60 }],
        region: "local-1".into(),
        endpoints,
        trust: None,
        seed: 1,
        first_lane: 1,
        lanes_per_machine: 1,
        machines,
        batch_window_us: 0,
    })
}

async fn outcomes(plan: Arc<Plan>) -> Vec<Outcome> {
    let harvests = generate(plan, 0, now_us(), Arc::default()).await.unwrap();
    harvests[0].entries.iter().map(|entry| entry.outcome).collect()
}

#[tokio::test]
async fn a_dead_front_end_is_passed_over_in_either_protocol() {
    let endpoints = vec!["127.0.0.1:1".into(), server(|_| ()).await];
    for http1 in [true, false] {
        assert_eq!(outcomes(burst(endpoints.clone(), http1, 1)).await, [Outcome::Success; 600]);
    }
}

#[tokio::test(flavor = "local")]
async fn a_front_end_that_fails_its_health_check_is_left_alone() {
    let (ready, silent) =
        tokio::try_join!(TcpListener::bind("127.0.0.1:0"), TcpListener::bind("127.0.0.1:0")).unwrap();
    let addresses = [&ready, &silent].map(|it| it.local_addr().unwrap().to_string());
    tokio::spawn(async move {
        while let Ok((stream, _)) = ready.accept().await {
            tokio::spawn(async move {
                let answer = async |_| Ok::<_, Infallible>(http::Response::new(String::new()));
                let server = auto::Builder::new(TokioExecutor::new());
                server.serve_connection(TokioIo::new(stream), hyper::service::service_fn(answer)).await
            });
        }
    });
    let mut plan = Arc::unwrap_or_clone(burst(addresses.to_vec(), false, 1));
    plan.load.health_checks = addresses.map(|address| format!("http://{address}/ready")).to_vec();
    let client = super::client::Client::new(&plan, 1, 0).unwrap();

    let until_only_the_ready_one_is_chosen = async {
        while [client.choose(), client.choose()] != [0, 0] {
            crate::clock::sleep(0.01).await;
        }
    };
    tokio::select! {
        () = until_only_the_ready_one_is_chosen => {}
        never = client.check_health(&plan) => never,
        () = crate::clock::sleep(120.0) => panic!("the silent front-end is still chosen"),
    }
}

#[tokio::test]
async fn an_answer_to_some_other_request_is_noticed() {
    let tamperings: [fn(&mut probe::Evidence); 3] =
        [|evidence| evidence.token += 1, |evidence| evidence.digest += 1, |evidence| evidence.pad += "x"];
    for tamper in tamperings {
        assert_eq!(outcomes(burst(vec![server(tamper).await], false, 1)).await, [Outcome::WrongAnswer; 600]);
    }
}

#[tokio::test]
async fn another_machine_carries_its_share() {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap().to_string();
    tokio::spawn(async move { remote::serve(&address).await });
    let mut generator = Generator::accept(&listener).await.unwrap();
    let plan = burst(vec![server(|_| ()).await], false, 2);

    generator.compare_clocks().await.unwrap();
    let start_us = now_us();
    let (harvests, error_us) = generator.generate(plan, 1, start_us).await.unwrap();

    assert_eq!((harvests[0].lane, harvests[0].entries.len()), (2, 300));
    let meanwhile = start_us - 2 * error_us..now_us();
    assert!(harvests[0].entries.iter().all(|entry| entry.succeeded() && meanwhile.contains(&entry.due_us)));
}
