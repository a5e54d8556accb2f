//! `lanternfish backup` and `restore`. They call the stores directly, so they need no other node to be up,
//! and secrets never pass through a front-end.

use std::fs::File;
use std::io::{BufReader, BufWriter};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use blobs::backup::{CodeFolder, Parts, Restored, Saved};
use clap::Args;
use model::Catalog;

use super::backup_events::{self, SavedEvents};
use crate::files;
use crate::folder::Folder;
use crate::output::say;
use crate::plan::{self, Plan};

#[derive(Args)]
pub struct Backup {
    /// Where to write it
    file: PathBuf,
    /// Leave out history and usage, as when the bucket has lost part of them
    #[arg(long)]
    without_history: bool,
    /// Leave out logs, as when there is no room for them
    #[arg(long)]
    without_logs: bool,
    /// Leave out queued events and dead letters, as when there is no room for them
    #[arg(long)]
    without_events: bool,
    #[command(flatten)]
    code: CodeOption,
    #[command(flatten)]
    folder: Folder,
}

impl Backup {
    pub async fn run(self) -> Result<()> {
        let scratch = tempfile::tempdir()?;
        let config = Plan::read(&self.folder.dir)?.act_as_control(&self.folder.dir, scratch.path())?;
        let path = std::path::absolute(&self.file)?;
        let folder = path.parent().context("that is not the name of a file")?;
        let draft = tempfile::NamedTempFile::new_in(folder)
            .with_context(|| format!("writing in {}", folder.display()))?;
        let mut writer = BufWriter::new(draft.as_file());
        let code = self.code.beside(&self.file);
        let Saved { catalog: saved, copied, left_out, logs_left_out, has_unchecked_logs, lost_code } =
            blobs::backup::save(
                &config,
                &mut writer,
                &code,
                Parts { history: !self.without_history, logs: !self.without_logs },
            )
            .await?;
        writer.into_inner().map_err(|error| error.into_error())?.sync_all()?;
        let mut events = None;
        if !self.without_events {
            let added = backup_events::save(&self.folder.dir, draft.as_file(), folder, &saved).await;
            events = Some(added.context("copying events, which --without-events leaves out")?);
        }
        blobs::backup::verify(&config, BufReader::new(draft.reopen()?)).context("reading the backup back")?;
        durable::persist(draft, &path)?;
        say!("Saved {} to {}.", contents(&saved), self.file.display());
        for key in left_out {
            say!(
                "Warning: {key} is damaged or lost in the bucket, so the backup's history lacks its counts."
            );
        }
        for code in lost_code {
            say!(
                "Warning: {code} is damaged or lost in the bucket, so the backup lacks it. Deploying it again mends it."
            );
        }
        for key in logs_left_out {
            say!("Warning: {key} is damaged or lost in the bucket, so the backup's logs lack its lines.");
        }
        if has_unchecked_logs {
            say!(
                "Warning: no control node answered, and only they would know if the bucket had lost its newest log lines."
            );
        }
        match events {
            Some((count, None)) => say!("It has {count} queued event(s) and dead letter(s)."),
            Some((count, Some(error))) => say!(
                "Warning: it has {count} queued event(s) and dead letter(s), and may lack others: {error:#}."
            ),
            None => say!("It has no queued events or dead letters."),
        }
        if self.without_logs {
            say!("It has no logs.");
        }
        say!("Copied {copied} new zip(s) to {}.", code.0.display());
        say!(
            "Restoring takes that file, that folder and {}; keep a copy of the key elsewhere.",
            plan::seal_key_in(&self.folder.dir).display()
        );
        Ok(())
    }
}

#[derive(Args)]
pub struct Restore {
    /// What `lanternfish backup` wrote
    file: PathBuf,
    /// The saved cluster's secrets/seal.key [default: this cluster's]
    #[arg(long, value_name = "FILE")]
    seal_key: Option<PathBuf>,
    /// Leave out history and usage, as when their files are lost
    #[arg(long)]
    without_history: bool,
    /// Leave out logs, as when their files are lost
    #[arg(long)]
    without_logs: bool,
    /// Leave out queued events and dead letters, as when the stores have no room for them
    #[arg(long)]
    without_events: bool,
    #[command(flatten)]
    code: CodeOption,
    #[command(flatten)]
    folder: Folder,
}

impl Restore {
    pub async fn run(self) -> Result<()> {
        let (dir, scratch) = (&self.folder.dir, tempfile::tempdir()?);
        let config = Plan::read(dir)?.act_as_control(dir, scratch.path())?;
        let file = File::open(&self.file).with_context(|| format!("reading {}", self.file.display()))?;
        let seal_key = self.seal_key.unwrap_or_else(|| plan::seal_key_in(dir));
        let operator = files::read_json(&config.credentials_dir.join(plan::OPERATOR_KEY_FILE))?;
        let code = self.code.beside(&self.file);
        let mut events = SavedEvents::new(dir, &self.file, !self.without_events);
        let restored = blobs::backup::restore(
            &config,
            BufReader::new(file),
            &code,
            &seal_key,
            &plan::bucket::prefix_for(&seal_key)?,
            &operator,
            (Parts { history: !self.without_history, logs: !self.without_logs }, &mut events),
        )
        .await?;
        match restored {
            Restored::Now { catalog, has_logs, lengthened } => {
                say!("Restored {}.", contents(&catalog));
                if events.count > 0 {
                    say!(
                        "Its {} event(s) may have run since, so they are dead letters, unless they are still in the queue. \
                         Their tenants can run them with `lanternfish events redrive`.",
                        events.count
                    );
                }
                if !events.are_whole {
                    say!(
                        "Warning: queued events and dead letters may be missing. They were left out, or could not be read."
                    );
                }
                say!(
                    "Events that were accepted after the backup, and went with the stores' disks, will not run."
                );
                if !has_logs {
                    say!(
                        "Warning: logs may be missing, unless the bucket still has them. They were left out or lost, or are newer than the backup."
                    );
                }
                if lengthened > 0 {
                    say!(
                        "{lengthened} log group(s) keep the longer retention that they were given after the backup."
                    );
                }
            }
            Restored::Earlier(saved) => say!(
                "This backup's {} had been restored here already. Nothing was changed, so all changes since then stay.",
                contents(&saved)
            ),
        }
        Ok(())
    }
}

#[derive(Args)]
struct CodeOption {
    /// The folder of code, history and logs, which backups share [default: lanternfish-code, beside the file]
    #[arg(long, value_name = "DIR")]
    code: Option<PathBuf>,
}

impl CodeOption {
    fn beside(self, backup: &Path) -> CodeFolder {
        CodeFolder(self.code.unwrap_or_else(|| backup.with_file_name("lanternfish-code")))
    }
}

fn contents(catalog: &Catalog) -> String {
    let functions: usize = catalog.accounts.values().map(|account| account.functions.len()).sum();
    format!("{} tenant(s) and {functions} function(s)", catalog.tenants().count())
}
