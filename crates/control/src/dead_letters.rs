//! A tenant's dead letters. The dispatcher that holds the tenant's shard does the work.

use axum::Json;
use axum::routing::{get, post};
use model::{DeadLetter, DeadLetterAction, DeadLetterFilter, DeadLetterPage, RequestId};
use store::nats::events::Inquiry;

use crate::Routes;
use crate::caller::Caller;
use crate::error::{Error, Result, unavailable};
use crate::liveness::check_client_is_waiting;
use crate::request::{Body, Path, Query};

pub fn routes() -> Routes {
    let list = |caller, Query(filter)| ask(caller, DeadLetterAction::List, filter);
    let change = |action| post(move |caller, Body(filter)| ask(caller, action, filter));
    Routes::new()
        .route("/lanternfish/v1/dead-letters", get(list))
        .route("/lanternfish/v1/dead-letters/{id}", get(show))
        .route("/lanternfish/v1/dead-letters/redrive", change(DeadLetterAction::Redrive))
        .route("/lanternfish/v1/dead-letters/purge", change(DeadLetterAction::Purge))
}

async fn show(caller: Caller, Path(id): Path<RequestId>) -> Result<Json<DeadLetter>> {
    let filter = DeadLetterFilter { id: Some(id), ..DeadLetterFilter::default() };
    let Json(mut page) = ask(caller, DeadLetterAction::Show, filter).await?;
    page.dead_letters
        .pop()
        .map(Json)
        .ok_or_else(|| Error::not_found(format!("No dead letter has the ID {id}")))
}

async fn ask(
    caller: Caller,
    action: DeadLetterAction,
    filter: DeadLetterFilter,
) -> Result<Json<DeadLetterPage>> {
    // A shard answers only a few calls at once, so one tenant's calls take turns.
    let _turn = caller.desk.asking_dispatcher.lock().await;
    if matches!(action, DeadLetterAction::Redrive | DeadLetterAction::Purge) {
        // Only etcd is sure to know whether the key has been revoked, or the tenant suspended.
        caller.check_may_change(&*caller.account().await?)?;
        check_client_is_waiting().await?;
    }
    let page = caller.control.dispatchers.inquire(&Inquiry { tenant: caller.id, action, filter }).await;
    page.map(Json).map_err(|cause| unavailable("The event queue could not confirm this call", &cause))
}
