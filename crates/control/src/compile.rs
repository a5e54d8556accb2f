//! Gives Python versions their bytecode. `journal/bytecode.md` compares the places where this could be done.
//!
//! A change that brings new code waits a short time for it to be compiled, so that no worker has to start without
//! bytecode. A background task compiles whatever was left: zips that took too long, that came when this node was
//! busy, or that were restored from a backup. No failure here fails a tenant's call.

use std::collections::HashSet;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use bytecode::Job;
use bytes::Bytes;
use catalog::versions::Batch;
use model::{Account, Code, Compiled, Function, Runtime, TenantId, Version};
use rand::seq::{IteratorRandom, SliceRandom};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::task::spawn_blocking;
use tokio::time::{sleep, timeout, timeout_at};

use crate::caller::Caller;
use crate::{Control, runtimes};

/// Processes on one node. Each may take a core, at the lowest priority, and 512 MiB.
const MAX_COMPILERS: usize = 8;
const MAX_COMPILERS_PER_ZIP: usize = 4;
/// How long a tenant's call waits for a free compiler.
const QUEUE_TIMEOUT: Duration = Duration::from_secs(1);
/// How long it waits for compiling, and how much longer for the result to be stored.
const CALL_TIMEOUT: Duration = Duration::from_secs(10);
const STORE_TIMEOUT: Duration = Duration::from_secs(3);
const FETCH_EARLIER_TIMEOUT: Duration = Duration::from_secs(3);
const BACKGROUND_TIMEOUT: Duration = Duration::from_secs(60);
const BACKGROUND_INTERVAL: Duration = Duration::from_secs(5);

/// The right to run compiler processes on this node.
pub struct CompilerSlots(Arc<Semaphore>);

impl Default for CompilerSlots {
    fn default() -> Self {
        Self(Arc::new(Semaphore::new(MAX_COMPILERS)))
    }
}

impl CompilerSlots {
    /// Waits briefly for one slot. It takes more only while half of all slots stay free for other tenants.
    async fn take(&self, wanted: usize) -> Result<OwnedSemaphorePermit> {
        let first = timeout(QUEUE_TIMEOUT, self.0.clone().acquire_owned());
        let mut slots = first.await.context("every compiler is busy")??;
        while slots.num_permits() < wanted.min(MAX_COMPILERS_PER_ZIP)
            && self.0.available_permits() > MAX_COMPILERS / 2
            && let Ok(another) = self.0.clone().try_acquire_owned()
        {
            slots.merge(another);
        }
        Ok(slots)
    }
}

/// An upload that has yet to be compiled.
#[derive(Clone, Copy)]
struct Pending {
    upload: Code,
    runtime: Runtime,
    /// The compiled zip of the code that it replaces, which probably has most of its bytecode.
    earlier: Option<Code>,
}

/// When to stop compiling, and what becomes of the work done by then.
#[derive(Clone, Copy)]
enum Deadline {
    LeaveToBackground(Instant),
    KeepPartial(Instant),
}

/// Compiles and stores what a function's `$LATEST` lacks in `account`. `at_hand` has zips that need no fetching.
pub async fn compile_latest(
    caller: &Caller,
    account: &Account,
    function: &str,
    at_hand: &[(Code, Bytes)],
) -> Vec<Compiled> {
    let mut results = Vec::new();
    let end = Instant::now() + CALL_TIMEOUT;
    let latest = &account.functions[function].latest;
    let mut uploads: Vec<_> = pending_in(latest).collect();
    // The bucket may have lost the bytecode of a zip that is uploaded again.
    let repeated = at_hand.iter().map(|(upload, _)| *upload).filter(|it| latest.compiled_from(*it).is_some());
    for upload in Vec::from_iter(repeated) {
        let pending = Pending { upload, runtime: latest.runtime, earlier: None };
        uploads.extend(is_result_lost(&caller.control, account, pending).await.then_some(pending));
    }
    for pending in uploads {
        caller.begin_upload(pending.upload.zip_bytes).await;
        let zip = at_hand.iter().find(|(code, _)| *code == pending.upload).map(|(_, zip)| zip.clone());
        let compile = compile(&caller.control, account, pending, zip, Deadline::LeaveToBackground(end));
        match timeout_at((end + STORE_TIMEOUT).into(), compile).await.context("the store is slow").flatten() {
            Ok(compiled) => results.push(compiled),
            Err(error) => tracing::info!("code is left to be compiled in the background: {error:#}"),
        }
    }
    results
}

/// Adds the results to the versions that lack them, newest first, and drops those for code that a version no longer has.
pub fn attach(function: &mut Function, results: &[Compiled]) {
    let (before, mut batch) = (function.clone(), Batch::default());
    let outdated = std::iter::once(&mut function.latest).chain(function.published.values_mut().rev());
    let outdated = outdated.filter_map(|version| {
        let known = || version.compiled.iter().chain(results);
        let find = |upload| known().find(|compiled| compiled.is_of(upload, version.runtime)).copied();
        // Another runtime's result stays until this one has its own, since it may be the only copy that workers have.
        let stand_in = |upload: Code| {
            let other = version.compiled.iter().find(|it| it.upload == upload.hash && it.zip.is_some());
            other.filter(|_| version.awaiting_bytecode().any(|it| it == upload)).copied()
        };
        let wanted: Vec<_> = version.uploads().filter_map(|it| find(it).or_else(|| stand_in(it))).collect();
        (wanted != version.compiled).then_some((version, wanted))
    });
    for (version, wanted) in outdated.take_while(|(version, _)| batch.admits(&before, version)) {
        Arc::make_mut(version).compiled = wanted;
    }
}

/// Runs until it is dropped. Each round compiles one zip of each tenant that has any waiting, one at a time.
pub async fn compile_in_background(control: Arc<Control>) {
    let mut waiting = catalog::FlaggedTenants::new(|account| all_pending(account).next().is_some());
    loop {
        let mut tenants = Vec::from_iter(waiting.in_catalog(&control.mirror.catalog()).iter().copied());
        metrics::gauge!("lanternfish_tenants_awaiting_bytecode").set(tenants.len() as f64);
        // The order is random so that control nodes seldom compile the same zip.
        tenants.shuffle(&mut rand::rng());
        let mut made_progress = false;
        for tenant in tenants {
            match compile_one_of(&control, tenant).await {
                Ok(is_compiled) => made_progress |= is_compiled,
                Err(error) => tracing::warn!(%tenant, "can't compile code: {error:#}"),
            }
        }
        if !made_progress {
            sleep(BACKGROUND_INTERVAL).await;
        }
    }
}

/// Returns false if the tenant has nothing that can be compiled now.
async fn compile_one_of(control: &Arc<Control>, tenant: TenantId) -> Result<bool> {
    let Some(account) = control.mirror.catalog().accounts.get(&tenant).cloned() else { return Ok(false) };
    let chosen = all_pending(&account).choose(&mut rand::rng());
    let Some((name, pending)) = chosen.filter(|(_, pending)| {
        account.tenant.usage.has_spare_changes(wire::unix_ms())
            && (find_result(&account, *pending).is_some() || has_room(control, &account, *pending))
    }) else {
        return Ok(false);
    };
    // A node without this Python would otherwise fetch every waiting zip in every round.
    let python = runtimes::python(control, pending.runtime).await?;
    spawn_blocking(move || bytecode::check_compiler(&python)).await??;
    let deadline = Deadline::KeepPartial(Instant::now() + BACKGROUND_TIMEOUT);
    let compiled = compile(control, &account, pending, None, deadline).await?;
    let edit = |account: &mut Account| {
        account.functions.get_mut(name).into_iter().for_each(|it| attach(Arc::make_mut(it), &[compiled]));
        Ok(())
    };
    let saved = Caller::for_operator(control, tenant).save(compiled.zip.as_slice(), edit).await;
    saved.ok().context("the result could not be saved")?;
    control.mirror.catch_up().await?;
    Ok(true)
}

/// Reuses the result that another version has, or else compiles the upload and stores the new zip.
async fn compile(
    control: &Control,
    account: &Account,
    pending: Pending,
    zip: Option<Bytes>,
    deadline: Deadline,
) -> Result<Compiled> {
    if let Some(compiled) = find_result(account, pending)
        && !(zip.is_some() && is_result_lost(control, account, pending).await)
    {
        return Ok(compiled);
    }
    ensure!(has_room(control, account, pending), "the account has no room for bytecode");
    let Pending { upload, runtime, earlier } = pending;
    let python = runtimes::python(control, runtime).await?;
    let zip = if let Some(zip) = zip { zip } else { control.code.get(upload).await? };
    let mut job = spawn_blocking(move || Job::new(zip, python)).await??;
    let without_bytecode = Compiled { upload: upload.hash, runtime, zip: None };
    if job.useful_compilers() == 0 {
        return Ok(without_bytecode);
    }
    if let Some(earlier) =
        earlier.filter(|it| job.useful_compilers() > 1 && it.zip_bytes <= 4 * upload.zip_bytes)
        && let Ok(Ok(earlier)) = timeout(FETCH_EARLIER_TIMEOUT, control.code.get(earlier)).await
    {
        job = spawn_blocking(move || job.reusing(earlier)).await?;
    }
    let slots = control.compilers.take(job.useful_compilers()).await?;
    let (in_use, began) = (account.compiled_zips(), Instant::now());
    let run = move || {
        let (Deadline::LeaveToBackground(end) | Deadline::KeepPartial(end)) = deadline;
        let output = job.run(slots.num_permits(), end)?;
        ensure!(!output.timed_out || matches!(deadline, Deadline::KeepPartial(_)), "it takes too long");
        Ok(output.zip.map(|zip| (blobs::encrypted::describe(&zip, in_use), zip)))
    };
    let output = spawn_blocking(run).await?;
    metrics::histogram!("lanternfish_bytecode_compile_seconds").record(began.elapsed());
    let Some((code, zip)) = output? else { return Ok(without_bytecode) };
    control.code.put_and_mend(code, zip, &account.compiled_zips()).await?;
    Ok(Compiled { zip: Some(code), ..without_bytecode })
}

fn has_room(control: &Control, account: &Account, pending: Pending) -> bool {
    control.quotas.has_room_for_compiled(account, bytecode::max_output_bytes(pending.upload.zip_bytes))
}

fn find_result(account: &Account, Pending { upload, runtime, .. }: Pending) -> Option<Compiled> {
    account.versions().flat_map(|version| &version.compiled).find(|it| it.is_of(upload, runtime)).copied()
}

async fn is_result_lost(
    control: &Control,
    account: &Account,
    Pending { upload, runtime, .. }: Pending,
) -> bool {
    let results =
        account.versions().flat_map(|version| &version.compiled).filter(|it| it.is_of(upload, runtime));
    let zips = HashSet::<_>::from_iter(results.filter_map(|compiled| compiled.zip));
    control.code.lacks_or_has_damaged_any(Vec::from_iter(zips)).await
}

fn pending_in(version: &Version) -> impl Iterator<Item = Pending> {
    let is_replaced =
        |it: &&Compiled| it.runtime == version.runtime && version.uploads().all(|now| now.hash != it.upload);
    let earlier = version.compiled.iter().find(is_replaced).and_then(|compiled| compiled.zip);
    version.awaiting_bytecode().map(move |upload| Pending { upload, runtime: version.runtime, earlier })
}

/// Each with the name of its function.
fn all_pending(account: &Account) -> impl Iterator<Item = (&str, Pending)> {
    account.versions().flat_map(|version| pending_in(version).map(|it| (version.function_name.as_str(), it)))
}

#[cfg(test)]
mod tests {
    use catalog::Change;
    use model::{Revision, VersionNumber};

    use super::*;

    #[test]
    fn attaching_bytecode_fits_a_transaction_however_large_the_versions() {
        let code = |byte| Code { hash: model::CodeHash([byte; 32]), ..Code::default() };
        let version = |number: u32| Version {
            function_name: "f".into(),
            number: VersionNumber::Published(number),
            code: code(number.is_multiple_of(16).into()),
            revision_id: (0..3000).map(|_| format!("{:x}", rand::random::<u64>())).collect(),
            ..Version::default()
        };
        let published = (1..=512).map(|number| (number, Arc::new(version(number)))).collect();
        let mut function = Function { published, ..Function::default() };
        let account = |function: &Function| {
            let mut account = Account::default();
            account.functions.insert("f".into(), Arc::new(function.clone()));
            account
        };
        let before = account(&function);

        attach(&mut function, &[Compiled { upload: code(1).hash, runtime: version(1).runtime, zip: None }]);

        assert_eq!(function.published[&512].compiled.len(), 1);
        assert!(Change::account(Revision(0), &before, &account(&function)).group_bytes() < 8 << 20);
    }
}
