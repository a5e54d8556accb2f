//! The mark of an unfinished replacement of the certificate authority.

use std::collections::BTreeSet;
use std::net::IpAddr;
use std::path::{Path, PathBuf};

use anyhow::Result;
use model::Topology;

use super::authority_in;
use crate::files;

type Machines = BTreeSet<(String, IpAddr)>;

/// It lists the machines that the new authority has signed for, and so can't shut out.
pub struct Replacement(PathBuf);

impl Replacement {
    pub fn in_folder(dir: &Path) -> Self {
        Self(authority_in(dir).with_file_name("replacement.json"))
    }

    pub fn is_unfinished(&self) -> bool {
        self.0.exists()
    }

    pub fn note_signing_for(&self, topology: &Topology) -> Result<()> {
        files::write_json(&self.0, &(&self.signed_for()? | &machines_of(topology)))
    }

    pub fn has_signed_only_for(&self, topology: &Topology) -> Result<bool> {
        Ok(self.signed_for()?.is_subset(&machines_of(topology)))
    }

    pub fn finish(&self) -> Result<()> {
        Ok(std::fs::remove_file(&self.0)?)
    }

    fn signed_for(&self) -> Result<Machines> {
        if self.is_unfinished() { files::read_json(&self.0) } else { Ok(Machines::new()) }
    }
}

fn machines_of(topology: &Topology) -> Machines {
    topology.nodes.iter().map(|node| (node.machine.clone(), node.address.ip())).collect()
}
