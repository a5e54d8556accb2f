//! `lanternfish authority`

use anyhow::Result;
use clap::Subcommand;
use model::Node;
use wire::{Authority, Rotation};

use super::agent::Request;
use super::gate::{self, Purpose};
use super::rolling::{self, Rollout};
use crate::machine::Machine;
use crate::operator::Status;
use crate::output::say;
use crate::plan::{Plan, Replacement, authority_in};

#[derive(Subcommand)]
pub enum AuthorityCommand {
    /// Replace it and every node's certificate, which shuts out any machine that has left the cluster file
    ///
    /// This restarts each node three times, and fails no invoke. If it is cut short, run it again.
    Replace(Rollout),
}

impl AuthorityCommand {
    pub async fn run(self) -> Result<()> {
        let Self::Replace(rollout) = self;
        let _alone = rolling::lock(&rollout.folder.dir)?;
        rollout.check().await?;
        let certificate = authority_in(&rollout.folder.dir);
        let mut authority = Authority::open(&certificate.with_file_name(""))?;
        // A stage that was cut short is done again, since the next is safe only once every node has had it.
        let replacement = Replacement::in_folder(&rollout.folder.dir);
        if authority.rotation() == Rotation::Settled && !replacement.is_unfinished() {
            authority = authority.advance()?;
        }
        let topology = Plan::read(&rollout.folder.dir)?.topology;
        loop {
            if authority.rotation() == Rotation::SigningWithNew {
                replacement.note_signing_for(&topology)?;
            }
            say!(
                "{}",
                match authority.rotation() {
                    Rotation::TrustingNew => "1 of 3: nodes learn to trust the new authority.",
                    Rotation::SigningWithNew => "2 of 3: nodes get certificates from it.",
                    Rotation::Settled => "3 of 3: nodes stop trusting the old one.",
                }
            );
            distribute(&rollout, &authority).await?;
            rollout.restart_outdated(Purpose::NewAuthority).await?;
            if authority.rotation() == Rotation::Settled && !replacement.has_signed_only_for(&topology)? {
                say!(
                    "A machine has left the cluster file since it got its certificates, so this begins again."
                );
                replacement.finish()?;
            } else if authority.rotation() == Rotation::Settled {
                say!(
                    "The authority is replaced. Clients that trusted the old one need {}.",
                    certificate.display()
                );
                return replacement.finish();
            }
            authority = authority.advance()?;
        }
    }
}

async fn distribute(rollout: &Rollout, authority: &Authority) -> Result<()> {
    let dir = &rollout.folder.dir;
    let (nodes, status) = (Plan::read(dir)?.topology.nodes, Status::gather(dir).await?);
    if !Machine::is_in(dir) {
        // Or copying one of these folders later would bring the old authority back.
        for node in &nodes {
            authority.issue(
                node,
                &dir.join("machines").join(&node.machine).join("credentials").join(&node.name),
            )?;
        }
    }
    let install = |machine: &str| {
        let issue = |node: &Node| Ok((node.name.clone(), authority.credentials_for(node)?));
        nodes
            .iter()
            .filter(|node| node.machine == machine)
            .map(issue)
            .collect::<Result<_>>()
            .map(Request::Install)
    };
    let machines = gate::nodes_in_service(&status).map(|node| node.machine.as_str());
    rollout.machines.ask_each(dir, machines, install).await.map(drop)
}
