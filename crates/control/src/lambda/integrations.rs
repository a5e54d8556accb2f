//! A version's `VpcConfig`, `TracingConfig` and `DeadLetterConfig`. The second is only stored.

use std::collections::BTreeSet;

use model::{Account, Destination, Integrations, VpcConfig};
use serde::Deserialize;
use serde_json::{Value, json};

use super::event_policies::{check_role, destination};
use super::named::Named;
use crate::error::{Error, Result};

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
pub struct Wanted {
    vpc_config: Option<VpcConfig>,
    tracing_config: Option<Tracing>,
    dead_letter_config: Option<DeadLetters>,
}

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
struct Tracing {
    mode: Option<String>,
}

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
struct DeadLetters {
    target_arn: Option<String>,
}

impl Wanted {
    /// `None` if the call leaves it as it is.
    pub fn dead_letter_target(
        &self,
        named: &Named,
        account: &Account,
        role: &str,
    ) -> Result<Option<Option<Destination>>> {
        let target = |config: &DeadLetters| match config.target_arn.as_deref().unwrap_or_default() {
            "" => Ok(None),
            arn if arn.starts_with("arn:aws:lambda:") => {
                check_role(named, account, ("provided", role), arn)?;
                destination(named, account, arn).map(Some)
            }
            arn => Err(Error::invalid(format!(
                "DeadLetterConfig's target {arn} would get nothing, as Lanternfish Functions has no queues or topics. \
                 Name one of your functions, or leave it out: `lanternfish events` keeps every failed event."
            ))),
        };
        self.dead_letter_config.as_ref().map(target).transpose()
    }

    pub fn apply(&self, integrations: &mut Integrations) -> Result<()> {
        if let Some(vpc) = &self.vpc_config {
            if vpc.subnet_ids.is_empty() != vpc.security_group_ids.is_empty() {
                return Err(Error::invalid(
                    "SubnetIds and SecurityGroupIds must coexist or be both empty lists.",
                ));
            }
            if vpc.subnet_ids.is_empty() {
                integrations.vpc = None;
            } else if !integrations.vpc.as_ref().is_some_and(|stored| is_same(stored, vpc)) {
                return Err(Error::invalid(
                    "VpcConfig would protect nothing, as Lanternfish Functions has no subnets or security groups. Leave it \
                     out: every function reaches the internet, and the private networks that the operator has granted.",
                ));
            }
        }
        if let Some(tracing) = &self.tracing_config {
            integrations.is_traced = match tracing.mode.as_deref() {
                Some("Active") => true,
                Some("PassThrough" | "") | None => false,
                Some(_) => return Err(Error::malformed("tracingConfig.mode", "be Active or PassThrough")),
            };
        }
        Ok(())
    }
}

/// Clients repeat what an earlier release stored, and Terraform does so in any order.
fn is_same(one: &VpcConfig, other: &VpcConfig) -> bool {
    let [one, other] = [one, other].map(|it| {
        (
            BTreeSet::from_iter(it.subnet_ids.iter().chain(&it.security_group_ids)),
            it.ipv6_allowed_for_dual_stack,
        )
    });
    one == other
}

pub fn describe(integrations: &Integrations, own_arn: &str, described: &mut Value) {
    described["TracingConfig"] =
        json!({ "Mode": if integrations.is_traced { "Active" } else { "PassThrough" } });
    if let Some(vpc) = &integrations.vpc {
        described["VpcConfig"] = json!(vpc);
        described["VpcConfig"]["VpcId"] = json!("vpc-00000000");
    }
    if let Some(Destination { function, qualifier }) = &integrations.dead_letter_target {
        let account = own_arn.split(":function:").next().unwrap_or_default();
        let qualifier = qualifier.as_ref().map(|it| format!(":{it}")).unwrap_or_default();
        described["DeadLetterConfig"] =
            json!({ "TargetArn": format!("{account}:function:{function}{qualifier}") });
    }
}

#[test]
fn a_stored_vpc_config_can_be_repeated_or_removed_but_not_changed() {
    let vpc = |subnets: &[&str], groups: &[&str]| json!({ "SubnetIds": subnets, "SecurityGroupIds": groups });
    let stored = serde_json::from_value(vpc(&["subnet-a", "subnet-b"], &["sg-1"])).ok();
    let mut integrations = Integrations { vpc: stored, ..Integrations::default() };
    let mut keeps_one = |vpc: Value| {
        let wanted: Wanted = serde_json::from_value(json!({ "VpcConfig": vpc })).unwrap();
        wanted.apply(&mut integrations).ok().map(|()| integrations.vpc.is_some())
    };

    assert_eq!(keeps_one(vpc(&["subnet-b", "subnet-a"], &["sg-1"])), Some(true));
    assert_eq!(keeps_one(vpc(&["subnet-a", "subnet-b"], &["sg-2"])), None);
    assert_eq!(keeps_one(vpc(&[], &[])), Some(false));
}
