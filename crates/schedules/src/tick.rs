//! The events that one tick becomes.

use std::sync::Arc;

use bytes::Bytes;
use jiff::Timestamp;
use model::{
    Account, Destination, Event, FunctionId, RequestId, Resource, Schedule, Target, TenantId, TickTarget,
    Timer,
};
use ring::digest::{SHA256, digest};
use serde_json::json;

use crate::tuning::{DEFAULT_MAX_AGE_S, DEFAULT_RETRIES};

/// One time at which a schedule or a rule is due.
pub struct Tick {
    pub(crate) account: Arc<Account>,
    /// In the account's resources.
    pub key: Arc<str>,
    pub(crate) due_unix_ms: u64,
    /// Whether ticks before it were skipped, after a long stop.
    pub follows_gap: bool,
    /// Earlier than its due time, within a flexible window.
    pub(crate) scheduled_unix_ms: u64,
}

/// A tick's event for one target.
pub struct Offer {
    pub event: Event,
    /// It is given up if it has not been queued by then.
    pub until_unix_ms: u64,
    /// The same, for a backlog that is full.
    pub retry_until_unix_ms: u64,
}

impl Tick {
    pub fn due_unix_ms(&self) -> u64 {
        self.due_unix_ms
    }

    pub fn tenant(&self) -> TenantId {
        self.account.tenant.id
    }

    pub fn timer(&self) -> Option<&Timer> {
        self.account.resources.get(&*self.key)?.timer()
    }

    /// Takes in a later state of its account. Returns false if its timer has been replaced or deleted.
    pub fn follow(&mut self, account: &Arc<Account>) -> bool {
        let is_in_force = account.resources.get(&*self.key).and_then(|it| it.timer()) == self.timer();
        if is_in_force {
            self.account = account.clone();
        }
        is_in_force
    }

    /// Why it must be dropped. As on AWS, a schedule's role is read at each tick.
    pub fn refusal(&self, region: &str) -> Option<String> {
        if self.account.tenant.is_suspended {
            return Some("the account was suspended".into());
        }
        let Resource::Schedule(Schedule { role, target, .. }) = &**self.account.resources.get(&*self.key)?
        else {
            return None;
        };
        let Destination { function, qualifier } = &target.function;
        let arn = model::function_arn(region, self.account.tenant.id, function, qualifier.as_ref());
        let group = self.key.split('/').nth(1).unwrap_or_default();
        let source_arn = &model::schedule_group_arn(region, self.account.tenant.id, group);
        (!iam::schedule_may_invoke(&self.account, iam::Assumed { role_arn: role, source_arn }, &arn)).then(
            || {
                format!(
                    "the role {role} does not allow {} on {arn}, or does not trust Scheduler",
                    iam::INVOKE
                )
            },
        )
    }

    pub fn offers(&self, region: &str) -> Vec<Offer> {
        let (tenant, name) = (self.account.tenant.id, self.key.split_once('/').map_or("", |(_, name)| name));
        let time =
            format!("{:.0}", Timestamp::from_millisecond(self.scheduled_unix_ms as i64).unwrap_or_default());
        let standard = |id: RequestId, source: &str, arn: &str, detail| {
            let event = json!({
                "version": "0",
                "id": id,
                "detail-type": "Scheduled Event",
                "source": source,
                "account": tenant.to_string(),
                "time": time,
                "region": region,
                "resources": [arn],
                "detail": detail,
            });
            event.to_string()
        };
        match self.account.resources.get(&*self.key).map(Arc::as_ref) {
            Some(Resource::Schedule(schedule)) => {
                let (id, arn) = (self.id(schedule.timer.id, ""), schedule_arn(region, tenant, name));
                let payload = match &schedule.target.input {
                    Some(input) => fill_in(input, &arn, &time, id),
                    None => standard(id, "aws.scheduler", &arn, json!("{}")),
                };
                vec![self.offer(id, &schedule.target, payload)]
            }
            Some(Resource::Rule(rule)) => {
                let offer = |(target_id, target): (&String, &TickTarget)| {
                    let (id, arn) = (self.id(rule.timer.id, target_id), rule_arn(region, tenant, name));
                    let payload =
                        target.input.clone().unwrap_or_else(|| standard(id, "aws.events", &arn, json!({})));
                    self.offer(id, target, payload)
                };
                rule.targets.iter().map(offer).collect()
            }
            _ => Vec::new(),
        }
    }

    /// Every dispatcher, of every release, must arrive at the same.
    fn id(&self, timer: u64, target: &str) -> RequestId {
        let hash = digest(&SHA256, format!("{timer}/{}/{target}", self.scheduled_unix_ms).as_bytes());
        RequestId(uuid::Builder::from_random_bytes(hash.as_ref().as_chunks().0[0]).into_uuid())
    }

    fn offer(&self, id: RequestId, target: &TickTarget, payload: String) -> Offer {
        let Destination { function, qualifier } = target.function.clone();
        // No function has the default ID, so the event becomes a dead letter.
        let function_id = self.account.functions.get(&function).map_or(FunctionId::default(), |it| it.id);
        let event = Event {
            id,
            target: Target { tenant: self.account.tenant.id, function, qualifier },
            function_id: Some(function_id),
            accepted_unix_ms: self.due_unix_ms,
            trace: None,
            hops: 0,
            payload: Bytes::from(payload),
        };
        let max_age_ms = u64::from(target.max_age_s.unwrap_or(DEFAULT_MAX_AGE_S)) * 1000;
        // As in EventBridge, all of the retries together last for a day.
        let retries = u64::from(target.retries.unwrap_or(DEFAULT_RETRIES));
        let retry_ms = u64::from(DEFAULT_MAX_AGE_S) * 1000 * retries / u64::from(DEFAULT_RETRIES);
        Offer {
            event,
            until_unix_ms: self.due_unix_ms + max_age_ms,
            retry_until_unix_ms: self.due_unix_ms + retry_ms,
        }
    }
}

/// `name` is `GROUP/NAME`.
pub fn schedule_arn(region: &str, tenant: TenantId, name: &str) -> String {
    format!("arn:aws:scheduler:{region}:{tenant}:schedule/{name}")
}

pub fn rule_arn(region: &str, tenant: TenantId, name: &str) -> String {
    format!("arn:aws:events:{region}:{tenant}:rule/{name}")
}

/// What a schedule's input might become.
pub fn sample_input(input: &str, arn: &str) -> String {
    fill_in(input, arn, "2030-01-01T00:00:00Z", RequestId::default())
}

/// Scheduler's context attributes. The attempt is always the first, so that a tick that is queued twice is the same twice.
fn fill_in(input: &str, arn: &str, time: &str, id: RequestId) -> String {
    input
        .replace("<aws.scheduler.schedule-arn>", arn)
        .replace("<aws.scheduler.scheduled-time>", time)
        .replace("<aws.scheduler.execution-id>", &id.to_string())
        .replace("<aws.scheduler.attempt-number>", "1")
}
