//! Every management call that the endpoint serves: which keys may make it, whether a rate may refuse it, and where it waits.
//! Control refuses a call that is not in this table, whatever handlers it has.

use http::Method;

use self::Effect::{Changes, Reads, Removes};
use self::Need::{Account, AnyKey, Named, Operator, WholeKey};
use crate::KeyAction::{self, Deploy, Read};

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Operation {
    pub need: Need,
    pub effect: Effect,
    pub lane: Lane,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Need {
    AnyKey,
    /// A limited key needs this for the functions that the call names. A list leaves out the others.
    Named(KeyAction),
    /// A limited key needs this for all functions.
    Account(KeyAction),
    /// One that is not limited.
    WholeKey,
    Operator,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Effect {
    Reads,
    /// The tenant's rates and quotas may refuse it.
    Changes,
    /// It only takes away data, a right or a trigger. No rate or quota refuses it, and it does not wait behind other calls.
    Removes,
}

/// At a front-end, calls wait in separate lanes (bulkheads), so that those which a slow bucket holds up delay no others.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Lane {
    /// Needs only etcd and NATS.
    Catalog,
    /// Stores or fetches zips.
    Code,
    /// Reads logs, history or usage.
    Reports,
}

impl Lane {
    pub const COUNT: usize = 3;
}

impl Operation {
    /// For a service with paths of its own.
    pub fn at(method: &Method, path: &str) -> Option<Self> {
        let path = path.strip_suffix('/').unwrap_or(path);
        let fits = |pattern: &str| {
            let mut segments = path.split('/');
            pattern.split('/').all(|part| segments.next().is_some_and(|it| part == it || part == "*"))
                && segments.next().is_none()
        };
        find(BY_PATH, fits, method.as_str())
    }

    /// For a service that [names its operations](operation_name).
    pub fn named(service: &str, name: &str) -> Option<Self> {
        find(BY_NAME, |it| it == service, name)
    }

    const fn in_lane(self, lane: Lane) -> Self {
        Self { lane, ..self }
    }
}

/// Whether calls to this path [name their operation](operation_name).
pub fn is_rpc_path(path: &str) -> bool {
    path == "/" || path.starts_with("/service/")
}

/// From the path of Smithy's RPC v2, the `X-Amz-Target` of the JSON protocols, or the form of the query protocol.
pub fn operation_name<'a>(path: &'a str, target: &'a str, body: &'a [u8]) -> &'a str {
    let in_form = || str::from_utf8(body).ok()?.split('&').find_map(|field| field.strip_prefix("Action="));
    let in_head = path.rsplit_once("/operation/").or(target.rsplit_once('.')).map(|(_, name)| name);
    in_head.or_else(in_form).unwrap_or_default()
}

/// A path or a service, its methods or operations with spaces between them, and what holds for those.
type Row = (&'static str, &'static str, Operation);

fn find(rows: &[Row], fits: impl Fn(&str) -> bool, name: &str) -> Option<Operation> {
    let has_it = |(place, names, _): &&Row| fits(place) && names.split(' ').any(|it| it == name);
    rows.iter().find(has_it).map(|(.., operation)| *operation)
}

const fn op(effect: Effect, need: Need) -> Operation {
    Operation { need, effect, lane: Lane::Catalog }
}

/// `*` stands for one segment.
#[rustfmt::skip]
const BY_PATH: &[Row] = &[
    ("/2015-03-31/functions", "GET", op(Reads, Named(Read))),
    ("/2015-03-31/functions", "POST", op(Changes, Named(Deploy)).in_lane(Lane::Code)),
    ("/2015-03-31/functions/*", "GET", op(Reads, Named(Read))),
    ("/2015-03-31/functions/*", "DELETE", op(Removes, WholeKey)),
    ("/2015-03-31/functions/*/configuration", "GET", op(Reads, Named(Read))),
    ("/2015-03-31/functions/*/configuration", "PUT", op(Changes, Named(Deploy))),
    ("/2015-03-31/functions/*/code", "PUT", op(Changes, Named(Deploy)).in_lane(Lane::Code)),
    ("/2015-03-31/functions/*/versions", "GET", op(Reads, Named(Read))),
    ("/2015-03-31/functions/*/versions", "POST", op(Changes, Named(Deploy))),
    ("/2015-03-31/functions/*/aliases", "GET", op(Reads, Named(Read))),
    ("/2015-03-31/functions/*/aliases", "POST", op(Changes, Named(Deploy))),
    ("/2015-03-31/functions/*/aliases/*", "GET", op(Reads, Named(Read))),
    ("/2015-03-31/functions/*/aliases/*", "PUT", op(Changes, Named(Deploy))),
    ("/2015-03-31/functions/*/aliases/*", "DELETE", op(Removes, Named(Deploy))),
    ("/2015-03-31/functions/*/policy", "GET", op(Reads, Named(Read))),
    ("/2015-03-31/functions/*/policy", "POST", op(Changes, WholeKey)),
    ("/2015-03-31/functions/*/policy/*", "DELETE", op(Removes, WholeKey)),
    ("/2015-03-31/event-source-mappings", "GET", op(Reads, WholeKey)),
    ("/2015-03-31/event-source-mappings", "POST", op(Changes, WholeKey)),
    ("/2015-03-31/event-source-mappings/*", "GET", op(Reads, WholeKey)),
    ("/2015-03-31/event-source-mappings/*", "PUT", op(Changes, WholeKey)),
    ("/2015-03-31/event-source-mappings/*", "DELETE", op(Removes, WholeKey)),
    ("/2016-08-19/account-settings", "GET", op(Reads, Account(Read))),
    ("/2017-03-31/tags/*", "GET", op(Reads, Named(Read))),
    ("/2017-03-31/tags/*", "POST", op(Changes, Named(Deploy))),
    ("/2017-03-31/tags/*", "DELETE", op(Removes, Named(Deploy))),
    ("/2017-10-31/functions/*/concurrency", "PUT", op(Changes, WholeKey)),
    ("/2017-10-31/functions/*/concurrency", "DELETE", op(Removes, WholeKey)),
    ("/2018-10-31/layers", "GET", op(Reads, Account(Read))),
    ("/2018-10-31/layers/*/versions", "GET", op(Reads, Account(Read))),
    ("/2018-10-31/layers/*/versions", "POST", op(Changes, Account(Deploy)).in_lane(Lane::Code)),
    ("/2018-10-31/layers/*/versions/*", "GET", op(Reads, Account(Read))),
    ("/2018-10-31/layers/*/versions/*", "DELETE", op(Removes, WholeKey)),
    ("/2019-09-25/functions/*/event-invoke-config", "GET", op(Reads, Named(Read))),
    ("/2019-09-25/functions/*/event-invoke-config", "PUT POST", op(Changes, Named(Deploy))),
    ("/2019-09-25/functions/*/event-invoke-config", "DELETE", op(Removes, Named(Deploy))),
    ("/2019-09-25/functions/*/event-invoke-config/list", "GET", op(Reads, Named(Read))),
    ("/2019-09-30/functions/*/concurrency", "GET", op(Reads, Named(Read))),
    ("/2019-09-30/functions/*/provisioned-concurrency", "GET", op(Reads, Named(Read))),
    ("/2019-09-30/functions/*/provisioned-concurrency", "PUT", op(Changes, WholeKey)),
    ("/2019-09-30/functions/*/provisioned-concurrency", "DELETE", op(Removes, WholeKey)),
    ("/2020-06-30/functions/*/code-signing-config", "GET", op(Reads, Named(Read))),
    ("/2021-07-20/functions/*/runtime-management-config", "GET", op(Reads, Named(Read))),
    ("/2021-07-20/functions/*/runtime-management-config", "PUT", op(Changes, WholeKey)),
    ("/2021-10-31/functions/*/url", "GET", op(Reads, Named(Read))),
    ("/2021-10-31/functions/*/url", "PUT POST", op(Changes, Named(Deploy))),
    ("/2021-10-31/functions/*/url", "DELETE", op(Removes, Named(Deploy))),
    ("/2021-10-31/functions/*/urls", "GET", op(Reads, Named(Read))),
    ("/2024-08-31/functions/*/recursion-config", "GET", op(Reads, Named(Read))),
    ("/2024-08-31/functions/*/recursion-config", "PUT", op(Changes, WholeKey)),

    ("/schedules", "GET", op(Reads, WholeKey)),
    ("/schedules/*", "GET", op(Reads, WholeKey)),
    ("/schedules/*", "PUT POST", op(Changes, WholeKey)),
    ("/schedules/*", "DELETE", op(Removes, WholeKey)),
    ("/schedule-groups", "GET", op(Reads, WholeKey)),
    ("/schedule-groups/*", "GET", op(Reads, WholeKey)),
    ("/schedule-groups/*", "POST", op(Changes, WholeKey)),
    ("/schedule-groups/*", "DELETE", op(Removes, WholeKey)),
    ("/tags/*", "GET", op(Reads, WholeKey)),
    ("/tags/*", "POST", op(Changes, WholeKey)),
    ("/tags/*", "DELETE", op(Removes, WholeKey)),

    ("/lanternfish/v1/account", "GET", op(Reads, Named(Read))),
    ("/lanternfish/v1/code/*/*/*/*", "GET", op(Reads, Named(Deploy)).in_lane(Lane::Code)),
    ("/lanternfish/v1/dead-letters", "GET", op(Reads, WholeKey)),
    ("/lanternfish/v1/dead-letters/*", "GET", op(Reads, WholeKey)),
    ("/lanternfish/v1/dead-letters/redrive", "POST", op(Changes, WholeKey)),
    ("/lanternfish/v1/dead-letters/purge", "POST", op(Removes, WholeKey)),
    ("/lanternfish/v1/figures", "GET", op(Reads, Account(Read))),
    ("/lanternfish/v1/functions/*/aliases/*/rollback", "POST", op(Changes, Named(Deploy))),
    ("/lanternfish/v1/functions/*/init-check", "POST", op(Changes, Named(Deploy))),
    ("/lanternfish/v1/functions/*/logs", "GET", op(Reads, Named(Read)).in_lane(Lane::Reports)),
    ("/lanternfish/v1/functions/*/template", "GET", op(Reads, Named(Read))),
    ("/lanternfish/v1/functions/*/triggers", "PUT", op(Changes, Named(Deploy))),
    ("/lanternfish/v1/history", "GET", op(Reads, Account(Read)).in_lane(Lane::Reports)),
    ("/lanternfish/v1/history/functions", "GET", op(Reads, Account(Read)).in_lane(Lane::Reports)),
    ("/lanternfish/v1/keys", "GET", op(Reads, WholeKey)),
    ("/lanternfish/v1/keys", "POST", op(Changes, WholeKey)),
    ("/lanternfish/v1/keys/*", "DELETE", op(Removes, WholeKey)),
    ("/lanternfish/v1/triggers", "GET", op(Reads, Named(Read))),

    ("/lanternfish/v1/backlogs", "GET", op(Reads, Operator)),
    ("/lanternfish/v1/cluster-version", "PUT", op(Changes, Operator)),
    ("/lanternfish/v1/domains", "GET", op(Reads, Operator)),
    ("/lanternfish/v1/hosts", "PUT", op(Changes, Operator)),
    ("/lanternfish/v1/hosts/*/partition", "PUT", op(Changes, Operator)),
    ("/lanternfish/v1/key-uses", "POST", op(Changes, Operator)),
    ("/lanternfish/v1/nodes", "GET", op(Reads, Operator)),
    ("/lanternfish/v1/partitions/*", "PUT", op(Changes, Operator)),
    ("/lanternfish/v1/partitions/*/hosts", "PUT", op(Changes, Operator)),
    ("/lanternfish/v1/status", "GET", op(Reads, Operator)),
    ("/lanternfish/v1/tenants", "GET", op(Reads, Operator)),
    ("/lanternfish/v1/tenants", "POST", op(Changes, Operator)),
    ("/lanternfish/v1/tenants/*", "PUT", op(Changes, Operator)),
    ("/lanternfish/v1/tenants/*/deletion", "PUT", op(Changes, Operator)),
    ("/lanternfish/v1/tenants/*/domains/*", "PUT", op(Changes, Operator)),
    ("/lanternfish/v1/tenants/*/domains/*", "DELETE", op(Removes, Operator)),
    ("/lanternfish/v1/tenants/*/networks/grant", "POST", op(Changes, Operator)),
    ("/lanternfish/v1/tenants/*/networks/withdraw", "POST", op(Removes, Operator)),
    ("/lanternfish/v1/tenants/*/partition", "PUT", op(Changes, Operator)),
    ("/lanternfish/v1/tenants/*/suspension", "PUT", op(Changes, Operator)),
    ("/lanternfish/v1/usage", "GET", op(Reads, Operator).in_lane(Lane::Reports)),
];

#[rustfmt::skip]
const BY_NAME: &[Row] = &[
    ("sts", "GetCallerIdentity", op(Reads, AnyKey)),
    ("monitoring", "GetMetricStatistics GetMetricData ListMetrics", op(Reads, Account(Read)).in_lane(Lane::Reports)),

    ("logs", "FilterLogEvents GetLogEvents DescribeLogStreams", op(Reads, Named(Read)).in_lane(Lane::Reports)),
    ("logs", "DescribeLogGroups", op(Reads, Named(Read))),
    ("logs", "ListTagsForResource ListTagsLogGroup", op(Reads, WholeKey)),
    ("logs", "CreateLogGroup PutRetentionPolicy TagResource TagLogGroup", op(Changes, WholeKey)),
    ("logs", "DeleteLogGroup DeleteRetentionPolicy UntagResource UntagLogGroup", op(Removes, WholeKey)),

    ("iam", "GetRole ListRoles ListRoleTags ListInstanceProfilesForRole", op(Reads, WholeKey)),
    ("iam", "GetRolePolicy ListRolePolicies ListAttachedRolePolicies", op(Reads, WholeKey)),
    ("iam", "GetPolicy ListPolicies ListPolicyTags GetPolicyVersion ListPolicyVersions ListEntitiesForPolicy", op(Reads, WholeKey)),
    ("iam", "CreateRole UpdateRole UpdateRoleDescription UpdateAssumeRolePolicy TagRole", op(Changes, WholeKey)),
    ("iam", "PutRolePolicy AttachRolePolicy PutRolePermissionsBoundary", op(Changes, WholeKey)),
    ("iam", "CreatePolicy TagPolicy CreatePolicyVersion SetDefaultPolicyVersion", op(Changes, WholeKey)),
    ("iam", "DeleteRole UntagRole DeleteRolePolicy DetachRolePolicy DeleteRolePermissionsBoundary", op(Removes, WholeKey)),
    ("iam", "DeletePolicy UntagPolicy DeletePolicyVersion", op(Removes, WholeKey)),

    ("secretsmanager", "GetSecretValue BatchGetSecretValue DescribeSecret GetResourcePolicy", op(Reads, WholeKey)),
    ("secretsmanager", "ListSecrets ListSecretVersionIds GetRandomPassword", op(Reads, WholeKey)),
    ("secretsmanager", "CreateSecret UpdateSecret PutSecretValue UpdateSecretVersionStage RestoreSecret TagResource", op(Changes, WholeKey)),
    ("secretsmanager", "DeleteSecret DeleteResourcePolicy UntagResource", op(Removes, WholeKey)),

    ("events", "DescribeRule ListRules ListRuleNamesByTarget ListTargetsByRule ListTagsForResource", op(Reads, WholeKey)),
    ("events", "PutRule EnableRule PutTargets TagResource", op(Changes, WholeKey)),
    ("events", "DeleteRule DisableRule RemoveTargets UntagResource", op(Removes, WholeKey)),

    ("application-autoscaling", "DescribeScalableTargets DescribeScheduledActions", op(Reads, WholeKey)),
    ("application-autoscaling", "DescribeScalingPolicies ListTagsForResource", op(Reads, WholeKey)),
    ("application-autoscaling", "RegisterScalableTarget PutScheduledAction TagResource", op(Changes, WholeKey)),
    ("application-autoscaling", "DeregisterScalableTarget DeleteScheduledAction UntagResource", op(Removes, WholeKey)),
];

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_row_hides_another() {
        for (path, methods, operation) in BY_PATH {
            for method in methods.split(' ') {
                assert_eq!(
                    Operation::at(&method.parse().unwrap(), path),
                    Some(*operation),
                    "{method} {path}"
                );
            }
        }
        for (service, names, operation) in BY_NAME {
            for name in names.split(' ') {
                assert_eq!(Operation::named(service, name), Some(*operation), "{service} {name}");
            }
        }
    }

    #[test]
    fn nothing_is_known_by_a_likeness_to_what_is_listed() {
        assert_eq!(Operation::at(&Method::HEAD, "/2017-03-31/tags/f"), None);
        assert_eq!(Operation::at(&Method::DELETE, "/2015-03-31/functions/f/code"), None);
        assert_eq!(Operation::at(&Method::GET, "/2015-03-31/functions/f/configuration/more"), None);
        assert_eq!(Operation::named("iam", "DeleteUser"), None);
        assert_eq!(Operation::named("sts", "GetRole"), None);
        assert_eq!(Operation::named("sts", ""), None);
    }
}
