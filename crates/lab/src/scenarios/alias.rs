//! Under load an alias is moved, a limit lowered and a function deleted, also while the news can't get
//! everywhere. The checker holds every invoke to each change that was acknowledged before it was sent.

use anyhow::{Result, ensure};
use model::Role;

use super::scaled;
use crate::api::Refusal;
use crate::check;
use crate::clock::{self, micros, now_us};
use crate::cluster::Shape;
use crate::faults::Fault;
use crate::functions::{Limit, Spec};
use crate::handlers::Runtime;
use crate::load::{Call, Spread, Stream};
use crate::session::{Lab, Options};

const INVOKES_PER_S: usize = 1500;
const FAULT_AT_S: f64 = 1.5;
/// Long enough for a change to be acknowledged after a takeover, and for 5 s of invokes after that.
const FAULT_S: f64 = 8.0;

pub async fn run(options: &Options) -> Result<Lab> {
    let shape = Shape { separate_machines: true, workers: 5, ..Shape::default() };
    let lab = Lab::open(options, shape, 1).await?;
    // Invokes go to both front-ends, and changes to the one that is never cut off.
    lab.cluster.api.pin(1);
    let names = |roles: &[Role]| lab.cluster.names(roles);

    change_under_load(&lab, "healthy", None).await?;
    let deaf_frontend = Fault::cut(&names(&[Role::Frontend])?[..1], &names(&[Role::Etcd])?);
    change_under_load(&lab, "frontend_cut_from_etcd", Some(deaf_frontend)).await?;

    // It keeps its front-ends and two workers of five, and never learns that it has been replaced.
    let mut lost = names(&[Role::Etcd, Role::Control])?;
    lost.extend(names(&[Role::Worker])?.into_iter().skip(2));
    let deposed = Fault::cut(&[lab.cluster.owner(0).await?], &lost);
    change_under_load(&lab, "deposed_owner", Some(deposed)).await?;

    // The same, but its front-end and its workers know of no other owner.
    let mut island = vec![lab.cluster.owner(0).await?];
    island.extend(
        names(&[Role::Frontend])?.into_iter().take(1).chain(names(&[Role::Worker])?.into_iter().take(2)),
    );
    let mainland: Vec<_> = names(&Role::ALL)?.into_iter().filter(|name| !island.contains(name)).collect();
    change_under_load(&lab, "island", Some(Fault::cut(&island, &mainland))).await?;
    Ok(lab)
}

async fn change_under_load(lab: &Lab, case: &str, fault: Option<Fault>) -> Result<()> {
    if !lab.wants(case) || fault.as_ref().map(|fault| lab.can_inject(fault)).transpose()? == Some(false) {
        return Ok(());
    }
    let spec = Spec { timeout_s: 2, partition: Some(0), ..Spec::new(Runtime::Python) };
    let moved = lab.deploy(Spec { aliased: true, ..spec }).await?;
    let next = lab.publish(&moved).await?;
    let limited = lab.deploy(Spec { limit: Limit::Reserved(40), ..spec }).await?;
    let doomed = lab.deploy(spec).await?;

    let per_s = scaled(INVOKES_PER_S, lab.options.scale.unwrap_or(1.0), 150) as f64;
    // Each function has about 20 runs at once, whatever the rate.
    let calls = [&moved, &limited, &doomed]
        .map(|function| Call::to(function).lasting(Spread::with_mean(60.0 / per_s, 0.5, 1.0)));
    let seconds = if fault.is_some() { FAULT_S } else { 1.0 };
    let (invokes, acknowledged_ms) = lab
        .drive_while(case, Stream::steady(per_s, FAULT_AT_S + seconds + 1.5, calls), async |start| {
            start.at(FAULT_AT_S).await;
            let faults = lab.inject_all(fault).await?;
            let changes = async {
                tokio::try_join!(
                    insist(async || lab.move_alias(&moved, &next).await),
                    insist(async || lab.reserve(&limited, 5).await),
                    insist(async || lab.delete(&doomed).await.or_else(unless_gone)),
                )?;
                Ok((now_us() - start.plus_us(FAULT_AT_S)) as f64 / 1e3)
            };
            let heal = async {
                start.at(FAULT_AT_S + seconds).await;
                lab.heal_all(faults).await
            };
            Ok(tokio::try_join!(changes, heal)?.0)
        })
        .await?;
    lab.cluster.until_serving().await?;

    let stale_us = invokes.all().filter_map(|entry| check::staleness_us(&lab.record(), entry)).max();
    lab.report_case(case, "stale_ms", stale_us.unwrap_or(0) as f64 / 1e3);
    lab.report_case(case, "acknowledged_ms", acknowledged_ms);
    Ok(())
}

/// Asks until the change is acknowledged.
async fn insist(change: impl AsyncFn() -> Result<()>) -> Result<()> {
    let deadline_us = now_us() + micros(60.0);
    while let Err(error) = change().await {
        ensure!(now_us() < deadline_us, error);
        clock::sleep(0.05).await;
    }
    Ok(())
}

/// An earlier try at deleting took effect after all.
fn unless_gone(error: anyhow::Error) -> Result<()> {
    let is_gone = error.downcast_ref().is_some_and(|refusal: &Refusal| refusal.status == 404);
    if is_gone { Ok(()) } else { Err(error) }
}
