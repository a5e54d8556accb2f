//! Keeps a call that has ended from changing anything later. `journal/configuration.md` compares other ways.
//!
//! A call can wait here for an upload, a prewarm or a lock, and in a socket while this node is paused. Meanwhile its client
//! may hang up, or be told that the call failed, and go on to make another change. So between reading the catalog and
//! committing, a change asks the front-end whether its client is still waiting. If it is, no later call of that client is in
//! the snapshot, and the commit's compare-and-swap fails if one has been saved since.
//!
//! The question is a response with [`STILL_WAITING_HEADER`]. The front-end says yes by sending a request with that header on the
//! same connection, and the call's next question or its real response answers that request.

use std::sync::{Arc, LazyLock, Mutex};
use std::time::Duration;

use axum::extract::connect_info::Connected;
use axum::extract::{ConnectInfo, Request};
use axum::http::{Method, StatusCode};
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use axum::serve::IncomingStream;
use model::{STILL_WAITING_HEADER, WAITED_HEADER};
use tokio::sync::{mpsc, oneshot, watch};
use tokio::task::JoinHandle;
use tokio::time::{Instant, sleep, timeout};

use crate::FrontEnds;
use crate::error::{Error, INTERRUPTED, Result, unavailable};

const ANSWER_TIMEOUT: Duration = Duration::from_secs(5);
/// A call may follow a probe that was answered just before this node began to stop.
const LAST_CALLS_ARRIVE_WITHIN: Duration = Duration::from_millis(100);
/// No front-end waits longer for a call.
const FINISH_CALLS_WITHIN: Duration = Duration::from_secs(45);

/// Whether the process is stopping. Each call in progress holds a receiver.
static IS_STOPPING: LazyLock<watch::Sender<bool>> = LazyLock::new(Default::default);

/// Sending on it says yes, and dropping it says no.
type Question = oneshot::Sender<()>;

tokio::task_local! {
    /// `None`, or unset, for the platform's own changes.
    static QUESTIONS: Option<mpsc::Sender<Question>>;
    static ARRIVED: Instant;
}

/// When the call that this task serves reached its front-end. The platform's own changes have not waited.
pub fn arrival() -> Instant {
    ARRIVED.try_with(|arrived| *arrived).unwrap_or_else(|_| Instant::now())
}

/// Fails unless the client of the call that this task serves was still waiting at some moment after this began.
pub async fn check_client_is_waiting() -> Result<()> {
    let Ok(Some(questions)) = QUESTIONS.try_with(Clone::clone) else { return Ok(()) };
    let (question, answer) = oneshot::channel();
    let ask = async { questions.send(question).await.is_ok() && answer.await.is_ok() };
    if timeout(ANSWER_TIMEOUT, ask).await == Ok(true) {
        return Ok(());
    }
    metrics::counter!("lanternfish_control_changes_abandoned_total").increment(1);
    Err(Error::unavailable(INTERRUPTED))
}

/// For bookkeeping that must be saved whether or not the client is still waiting, or its key is still good.
pub async fn regardless_of_client<T>(work: impl Future<Output = T>) -> T {
    QUESTIONS.scope(None, crate::keys::SIGNING_KEY.scope(None, work)).await
}

/// A front-end's connection, with the call that awaits an answer on it. Closing the connection drops the question.
#[derive(Clone)]
pub struct Connection {
    pub frontend: String,
    awaiting_answer: Arc<Mutex<Option<(Call, Question)>>>,
}

struct Call {
    task: JoinHandle<Response>,
    questions: mpsc::Receiver<Question>,
    _in_progress: watch::Receiver<bool>,
}

/// Fails front-ends' probes, and returns once no call is in progress. The server's own shutdown would close a connection
/// between a question and its answer.
pub async fn finish_calls() {
    IS_STOPPING.send_replace(true);
    sleep(LAST_CALLS_ARRIVE_WITHIN).await;
    _ = timeout(FINISH_CALLS_WITHIN, IS_STOPPING.closed()).await;
}

/// A call runs in a task of its own, which goes on even if its client hangs up. Otherwise a tenant could have zips stored, or
/// threads kept busy, by calls that end before any quota counts them.
pub async fn run_call(
    ConnectInfo(connection): ConnectInfo<Connection>,
    request: Request,
    next: Next,
) -> Result<Response> {
    if request.method() == Method::OPTIONS && *IS_STOPPING.borrow() {
        return Err(Error::unavailable("This control node is stopping; retry."));
    }
    let awaiting_answer = || connection.awaiting_answer.lock().expect("nothing panics while it is held");
    let asked = awaiting_answer().take().filter(|_| request.headers().contains_key(STILL_WAITING_HEADER));
    let mut call = match asked {
        Some((call, question)) => {
            // If the answer is too late, the call has failed, and its response says so.
            _ = question.send(());
            call
        }
        None => {
            let (sender, questions) = mpsc::channel(1);
            let waited = request.headers().get(WAITED_HEADER).and_then(|it| it.to_str().ok()?.parse().ok());
            let now = Instant::now();
            let arrived = now.checked_sub(Duration::from_millis(waited.unwrap_or(0))).unwrap_or(now);
            let call = ARRIVED.scope(arrived, QUESTIONS.scope(Some(sender), next.run(request)));
            Call { task: tokio::spawn(call), questions, _in_progress: IS_STOPPING.subscribe() }
        }
    };
    tokio::select! {
        ended = &mut call.task => {
            ended.map_err(|cause| unavailable("The call failed, and may have taken effect", &cause.into()))
        }
        Some(question) = call.questions.recv() => {
            *awaiting_answer() = Some((call, question));
            // Anything that mistook this for the answer must not take the change to be saved.
            Ok((StatusCode::SERVICE_UNAVAILABLE, [(STILL_WAITING_HEADER, "?")]).into_response())
        }
    }
}

impl Connected<IncomingStream<'_, FrontEnds>> for Connection {
    fn connect_info(stream: IncomingStream<'_, FrontEnds>) -> Self {
        Self { frontend: stream.io().peer().name.to_string(), awaiting_answer: Arc::default() }
    }
}
