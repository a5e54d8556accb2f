//! A write to a folder goes to `NAME#1` first. A process that is killed leaves that file, and listings don't show it.

use std::path::Path;
use std::time::Duration;

use crate::Bucket;

impl Bucket {
    /// Removes those that nothing has written to for `idle`. If a write was only paused, it fails.
    pub async fn remove_drafts(&self, idle: Duration) {
        if let Some(folder) = self.folder.clone() {
            _ = tokio::task::spawn_blocking(move || remove_beneath(&folder, idle)).await;
        }
    }
}

fn remove_beneath(folder: &Path, idle: Duration) {
    for entry in folder.read_dir().into_iter().flatten().flatten() {
        let name = entry.file_name();
        let is_draft =
            name.to_string_lossy().rsplit_once('#').is_some_and(|(_, it)| it.parse::<u32>().is_ok());
        let age = || entry.metadata().ok()?.modified().ok()?.elapsed().ok();
        if entry.file_type().is_ok_and(|kind| kind.is_dir()) {
            remove_beneath(&entry.path(), idle);
        } else if is_draft && age() >= Some(idle) {
            _ = std::fs::remove_file(entry.path());
        }
    }
}
