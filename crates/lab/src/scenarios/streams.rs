//! Streamed responses through a function URL: how soon the first chunk arrives, how fast the rest does, and what
//! streams at full speed do to another tenant's small invokes.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use futures::future::try_join_all;
use http_body_util::BodyExt;
use serde_json::json;

use super::scaled;
use crate::cluster::Shape;
use crate::functions::Spec;
use crate::handlers::{Handler, Runtime};
use crate::load::{Call, Pace, Stream};
use crate::session::{Lab, Options};
use crate::stats::{self, Sample};

const SMALL_STREAMS: usize = 1000;
const LARGE_STREAM_MB: usize = 100;
const LARGE_STREAMS_AT_ONCE: usize = 4;
const SECONDS: f64 = 5.0;

pub async fn run(options: &Options) -> Result<Lab> {
    let scale = options.scale.unwrap_or(1.0);
    let lab = Lab::open(options, Shape { workers: 1, ..Shape::default() }, 1).await?;
    let function =
        lab.deploy(Spec { handler: Handler::Streaming, timeout_s: 120, ..Spec::new(Runtime::Node) }).await?;
    let path = format!("/2021-10-31/functions/{}/url", function.name);
    let settings = json!({ "AuthType": "NONE", "InvokeMode": "RESPONSE_STREAM" });
    let opened = lab.cluster.api.call(&function.keys, "POST", &path, settings).await?;
    let policy = format!("/2015-03-31/functions/{}/policy", function.name);
    let permission = json!({ "StatementId": "all", "Action": "lambda:InvokeFunctionUrl", "Principal": "*" });
    lab.cluster.api.call(&function.keys, "POST", &policy, permission).await?;
    let url: http::Uri = opened["FunctionUrl"].as_str().context("the answer has no URL")?.parse()?;
    let host = url.authority().context("the URL has no host")?.as_str();

    read(&lab, host, 0).await?;
    let mut waits = Vec::new();
    for _ in 0..scaled(SMALL_STREAMS, scale.min(1.0), 2) {
        waits.push(read(&lab, host, 0).await?.as_secs_f64() * 1e3);
    }
    report_waits(&lab, "first_chunk", &Sample::of(waits.into_iter()));

    let began = Instant::now();
    read(&lab, host, LARGE_STREAM_MB).await?;
    lab.report("stream_mb_per_s", LARGE_STREAM_MB as f64 / began.elapsed().as_secs_f64());

    let neighbour = lab.deploy(Spec::new(Runtime::Native)).await?;
    let small_invokes = async |title| {
        let load = Stream::new(Pace::Closed { clients: 1, seconds: SECONDS }, [Call::to(&neighbour)]);
        anyhow::Ok(stats::added_ms(lab.drive(title, load).await?.all()))
    };
    report_waits(&lab, "neighbour_alone", &small_invokes("alone").await?);
    let flood = try_join_all((0..scaled(LARGE_STREAMS_AT_ONCE, scale, 1)).map(|_| read_forever(&lab, host)));
    tokio::select! {
        waits = small_invokes("beside streams") => report_waits(&lab, "neighbour", &waits?),
        failure = flood => drop(failure?),
    }
    Ok(lab)
}

async fn read_forever(lab: &Lab, host: &str) -> Result<()> {
    loop {
        read(lab, host, LARGE_STREAM_MB).await?;
    }
}

/// Reads one whole response, and returns how long its first chunk took.
async fn read(lab: &Lab, host: &str, megabytes: usize) -> Result<Duration> {
    let began = Instant::now();
    let mut body = lab.cluster.api.browse(host, &format!("/?{megabytes}")).await?;
    let mut first_chunk = None;
    let mut bytes = 0;
    while let Some(frame) = body.frame().await {
        first_chunk.get_or_insert_with(|| began.elapsed());
        bytes += frame?.data_ref().map_or(0, |data| data.len());
    }
    ensure!(bytes == (megabytes << 20) + "firstlast".len(), "a stream of {megabytes} MB had {bytes} bytes");
    first_chunk.context("the stream was empty")
}

fn report_waits(lab: &Lab, name: &str, waits_ms: &Sample) {
    lab.report(&format!("{name}_p50_ms"), waits_ms.percentile(50.0));
    lab.report(&format!("{name}_p99_ms"), waits_ms.percentile(99.0));
}
