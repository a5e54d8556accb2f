//! `lanternfish usage`

use anyhow::{Context, Result};
use clap::Args;
use jiff::civil::Date;
use jiff::tz::TimeZone;
use jiff::{Timestamp, ToSpan};
use serde::{Deserialize, Serialize};

use crate::api::Api;
use crate::folder::Folder;
use crate::output::{Output, note, table};
use crate::tenant::{Gaps, unix_ms};

#[derive(Args)]
pub struct Usage {
    /// A month in UTC, such as 2027-01. By default, this one
    #[arg(long, value_parser = first_day, conflicts_with_all = ["since", "until"])]
    month: Option<Date>,
    /// How long ago, such as 12h or 7d, or a time, such as 2027-01-31T09:00Z. By default, the start of this month
    #[arg(long, value_name = "TIME", value_parser = unix_ms)]
    since: Option<u64>,
    /// In the same forms as --since
    #[arg(long, value_name = "TIME", value_parser = unix_ms)]
    until: Option<u64>,
    #[command(flatten)]
    folder: Folder,
    #[command(flatten)]
    output: Output,
}

#[derive(Deserialize)]
struct Answer {
    from: i64,
    until: i64,
    tenants: Vec<TenantUsage>,
    #[serde(default)]
    gaps: Gaps,
}

#[derive(Serialize, Deserialize)]
struct TenantUsage {
    tenant: String,
    invokes: u64,
    gb_seconds: f64,
}

impl Usage {
    pub async fn run(self) -> Result<()> {
        let month =
            self.month.unwrap_or_else(|| Timestamp::now().to_zoned(TimeZone::UTC).date().first_of_month());
        let midnight =
            |day: Date| anyhow::Ok(day.to_zoned(TimeZone::UTC)?.timestamp().as_second().max(0) as u64);
        let from = self.since.map_or_else(|| midnight(month), |ms| Ok(ms / 1000))?;
        let until =
            self.until.map_or_else(|| midnight(month.checked_add(1.month())?), |ms| Ok(ms.div_ceil(1000)))?;
        let path = format!("/lanternfish/v1/usage?from={from}&until={until}");
        let Answer { from, until, mut tenants, gaps } = Api::operator(&self.folder.dir)?.get(&path).await?;
        gaps.warn()?;
        tenants.sort_by(|a, b| a.tenant.cmp(&b.tenant));
        if self.output.json {
            return tenants.iter().try_for_each(|tenant| self.output.print(tenant, || ()));
        }
        note!(
            "Runs that began from {} and before {}:",
            Timestamp::from_second(from)?,
            Timestamp::from_second(until)?
        );
        let row = |it: TenantUsage| [it.tenant, it.invokes.to_string(), format!("{:.3}", it.gb_seconds)];
        table(["TENANT", "INVOKES", "GB_SECONDS"], tenants.into_iter().map(row));
        Ok(())
    }
}

fn first_day(month: &str) -> Result<Date> {
    format!("{month}-01").parse().ok().context("a month looks like 2027-01")
}
