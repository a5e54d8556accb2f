//! Asking thousands of nodes, with the few open files that a shell allows.

use futures::{StreamExt, stream};
use reqwest::ClientBuilder;
use rustix::process::{Resource, getrlimit};

/// Beyond this, the calls would mostly wait for this process, and their time would run out.
const MAX_AT_ONCE: u64 = 512;
/// A command may ask in two ways at once, and needs other files too.
const OPEN_FILES_PER_CALL: u64 = 4;

/// Gives the answers in the order of the questions.
pub async fn ask_all<F: Future>(questions: impl IntoIterator<Item = F>) -> Vec<F::Output> {
    let open_files = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
    let at_once = (open_files / OPEN_FILES_PER_CALL).clamp(1, MAX_AT_ONCE) as usize;
    // A silent node holds up only its own turn.
    let numbered = questions.into_iter().enumerate().map(async |(index, question)| (index, question.await));
    let mut answers: Vec<_> = stream::iter(numbered).buffer_unordered(at_once).collect().await;
    answers.sort_by_key(|&(index, _)| index);
    answers.into_iter().map(|(_, answer)| answer).collect()
}

/// A client for such questions. It keeps no connection, or it would come to hold one for each node.
pub fn client(builder: ClientBuilder) -> reqwest::Result<reqwest::Client> {
    builder.pool_max_idle_per_host(0).build()
}
