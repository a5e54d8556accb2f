//! Counting, from any thread. Each has a table of its own, whose lock only the reporter ever contends for.

use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use http::StatusCode;
use model::{Answer, Ending, InvokeError, LogId, Qualifier, Target, TenantId, Version, VersionId};
use rustc_hash::FxHashMap;
use smol_str::SmolStr;

use crate::counts::Counts;
use crate::row::{Resolution, Row, Series};
use crate::tuning::{MAX_REFUSED_SERIES, SAMPLE_MS};

const SAMPLES_PER_MINUTE: u64 = 60_000 / SAMPLE_MS;

/// Off in a process that has no reporter to empty the tables.
static IS_ON: AtomicBool = AtomicBool::new(false);
static RECORDERS: Mutex<Vec<Arc<Mutex<Recorder>>>> = Mutex::new(Vec::new());

thread_local! {
    static RECORDER: Arc<Mutex<Recorder>> = {
        let recorder = Arc::<Mutex<Recorder>>::default();
        lock(&RECORDERS).push(recorder.clone());
        recorder
    };
}

/// A run that has just ended.
pub struct Run {
    pub duration: Duration,
    /// The part of that time which the platform did not withhold.
    pub billed: Duration,
    pub is_error: bool,
    pub is_cold: bool,
}

/// For workers. The run is counted in the minute in which it began.
pub fn count_run(version: &Version, qualifier: Option<&Qualifier>, run: Run) {
    record(|recorder, unix_ms| recorder.run(version, qualifier, run, unix_ms));
}

/// For callers: counts what the worker can't know of an invoke. A wrong name or key is not counted.
pub fn count_result(target: &Target, result: &Result<Answer, InvokeError>) {
    let count: fn(&mut Counts) = match result {
        Ok(answer) if answer.outcome.ending == Ending::PlatformError => |it| it.unknown_outcomes += 1,
        Err(InvokeError::FunctionAtLimit | InvokeError::TenantAtLimit) => |it| it.throttles += 1,
        Err(error) if error.is_our_fault() => |it| it.unserved += 1,
        _ => return,
    };
    record(|recorder, unix_ms| count(recorder.refusals(target, unix_ms)));
}

/// For an invoke that a front-end refuses without asking for a lease.
pub fn count_refusal(target: &Target, status: StatusCode) {
    let count: fn(&mut Counts) = match status {
        StatusCode::TOO_MANY_REQUESTS => |it| it.throttles += 1,
        StatusCode::SERVICE_UNAVAILABLE => |it| it.unserved += 1,
        _ => return,
    };
    record(|recorder, unix_ms| count(recorder.refusals(target, unix_ms)));
}

fn record(count: impl FnOnce(&mut Recorder, u64)) {
    if IS_ON.load(Ordering::Relaxed) {
        RECORDER.with(|recorder| count(&mut lock(recorder), wire::unix_ms()));
    }
}

pub fn switch_on() {
    IS_ON.store(true, Ordering::Relaxed);
}

/// Empties every thread's table.
pub fn take_all() -> Vec<Counted> {
    let recorders = lock(&RECORDERS).clone();
    let take = |recorder: &Arc<Mutex<Recorder>>| std::mem::take(&mut *lock(recorder));
    recorders.iter().map(take).flat_map(Recorder::into_rows).collect()
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("nothing panics while it is held")
}

/// A worker's row comes with the tenant's log ID, as proof that it has run that tenant's code.
pub type Counted = (Row, Option<LogId>);

#[derive(Default)]
pub struct Recorder {
    /// By version and minute. There is a row for each qualifier, and seldom more than one.
    runs: FxHashMap<(VersionId, u64), (LogId, Vec<Row>)>,
    /// The names are the tenant's choice, so the inner map keeps the standard hasher.
    refusals: FxHashMap<TenantId, std::collections::HashMap<(Series, u64), Counts>>,
}

impl Recorder {
    pub fn run(&mut self, version: &Version, qualifier: Option<&Qualifier>, run: Run, unix_ms: u64) {
        let us = run.duration.as_micros() as u32;
        let began_ms = unix_ms.saturating_sub(u64::from(us / 1000));
        let counts = &mut self.row(version, qualifier, began_ms / 60_000).counts;
        counts.invocations += 1;
        counts.errors += u64::from(run.is_error);
        counts.cold_starts += u64::from(run.is_cold);
        counts.megabyte_ms += u64::from(version.memory_mb) * run.billed.as_micros().div_ceil(1000) as u64;
        counts.durations.record(us);

        // A run that begins in the millisecond in which another ends must not share a sample with it.
        let mut samples = began_ms.div_ceil(SAMPLE_MS)..unix_ms.div_ceil(SAMPLE_MS);
        while !samples.is_empty() {
            let minute = samples.start / SAMPLES_PER_MINUTE;
            let end = samples.end.min((minute + 1) * SAMPLES_PER_MINUTE);
            let running = &mut self.row(version, qualifier, minute).running;
            (samples.start..end).for_each(|sample| running.increment((sample % SAMPLES_PER_MINUTE) as u16));
            samples.start = end;
        }
    }

    fn row(&mut self, version: &Version, qualifier: Option<&Qualifier>, minute: u64) -> &mut Row {
        let (_, rows) =
            self.runs.entry((version.id, minute)).or_insert_with(|| (version.log, Vec::with_capacity(1)));
        let place = rows.iter().position(|row| row.series.qualifier.as_ref() == qualifier);
        let place = place.unwrap_or_else(|| {
            let series = Series {
                tenant: version.tenant,
                function: SmolStr::new(&version.function_name),
                qualifier: qualifier.cloned(),
                version: Some(version.number),
            };
            rows.push(Row { series, time: minute * 60, ..Row::default() });
            rows.len() - 1
        });
        &mut rows[place]
    }

    pub fn refusals(&mut self, Target { tenant, function, qualifier }: &Target, unix_ms: u64) -> &mut Counts {
        let rows = self.refusals.entry(*tenant).or_default();
        let series = Series {
            tenant: *tenant,
            function: function.into(),
            qualifier: qualifier.clone(),
            version: None,
        };
        let mut key = (series, Resolution::Minute.floor(unix_ms / 1000));
        if rows.len() >= MAX_REFUSED_SERIES && !rows.contains_key(&key) {
            key.0 = Series::of_account(*tenant);
        }
        rows.entry(key).or_default()
    }

    pub fn into_rows(self) -> impl Iterator<Item = Counted> {
        let with_proof = |(log, rows): (LogId, Vec<Row>)| rows.into_iter().map(move |row| (row, Some(log)));
        let refusals = self.refusals.into_values().flatten();
        let refusals =
            refusals.map(|((series, time), counts)| (Row { series, time, counts, ..Row::default() }, None));
        self.runs.into_values().flat_map(with_proof).chain(refusals)
    }
}
