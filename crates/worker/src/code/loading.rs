//! Admission for zips that are on their way to the disk, which take memory and threads.
//!
//! A tenant's loads first queue for an allowance of its own, and only then for the memory that all share. So however
//! long the backlogs of others, a tenant waits for, and shares the CPU with, only a few loads of each.
//!
//! A container image may take minutes, so it queues for the shared memory again with each of its parts.

use std::cell::RefCell;
use std::collections::HashMap;
use std::sync::Arc;

use model::TenantId;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, SemaphorePermit};

const MEMORY_KB: u32 = 512 << 10;
const ALLOWANCE_KB: u32 = MEMORY_KB / 4;
const MAX_LOADS_PER_TENANT: u32 = 4;
/// Two of a tenant's images leave room for one of its zips.
const IMAGE_OF_ALLOWANCE_KB: u32 = ALLOWANCE_KB / 8 * 3;
/// One image may be loading for each so much of the shared memory.
const MEMORY_PER_IMAGE_KB: u64 = 16 << 10;
/// So many of those places are kept for images that unpack in seconds.
const PLACES_FOR_SMALL_IMAGES: usize = 2;
const SMALL_IMAGE_BYTES: u64 = 1 << 30;

pub struct LoadingRoom {
    memory: Semaphore,
    /// For the one load that may take over twice an allowance. No load is charged more than one.
    oversized: Semaphore,
    /// Between its parts an image keeps a thread and a decoder.
    images: Semaphore,
    large_images: Semaphore,
    allowances: ByTenant,
    /// A tenant loads one large image at a time, so that it takes one of their places.
    large_turns: ByTenant,
}

#[derive(Default)]
struct ByTenant(RefCell<HashMap<TenantId, Arc<Semaphore>>>);

/// Dropping it admits the next load.
pub struct Place<'a> {
    _shared: SemaphorePermit<'a>,
    _allowance: OwnedSemaphorePermit,
    _oversized: Option<SemaphorePermit<'a>>,
    _turn: Option<OwnedSemaphorePermit>,
}

impl LoadingRoom {
    /// Loads may take a quarter of a small worker's memory, but one tenant's always leave room for another's.
    pub fn new(workers_bytes: u64) -> Self {
        let kilobytes = ((workers_bytes >> 10) / 4).clamp((ALLOWANCE_KB / 4 * 5).into(), MEMORY_KB.into());
        let images = (kilobytes / MEMORY_PER_IMAGE_KB) as usize;
        Self {
            memory: Semaphore::new(kilobytes as usize),
            oversized: Semaphore::new(1),
            images: Semaphore::new(images),
            large_images: Semaphore::new(images - PLACES_FOR_SMALL_IMAGES),
            allowances: ByTenant::default(),
            large_turns: ByTenant::default(),
        }
    }

    pub async fn enter(&self, tenant: TenantId, zip_bytes: u64) -> Place<'_> {
        let needed = needed_kb(zip_bytes);
        let kilobytes = needed.min(ALLOWANCE_KB.into()) as u32;
        let of_allowance = kilobytes.max(ALLOWANCE_KB / MAX_LOADS_PER_TENANT);
        let allowance = self.allowance_of(tenant).acquire_many_owned(of_allowance).await;
        let oversized =
            if needed > 2 * u64::from(ALLOWANCE_KB) { self.oversized.acquire().await.ok() } else { None };
        let memory = self.memory.acquire_many(kilobytes).await;
        Place {
            _oversized: oversized,
            _turn: None,
            _shared: memory.expect("it is never closed"),
            _allowance: allowance.expect("it is never closed"),
        }
    }

    pub async fn enter_image(&self, tenant: TenantId, disk_bytes: u64) -> Place<'_> {
        let is_large = disk_bytes > SMALL_IMAGE_BYTES;
        let turn = if is_large { self.large_turns.of(tenant, 1).acquire_owned().await.ok() } else { None };
        let allowance = self.allowance_of(tenant).acquire_many_owned(IMAGE_OF_ALLOWANCE_KB).await;
        let large = if is_large { self.large_images.acquire().await.ok() } else { None };
        Place {
            _oversized: large,
            _turn: turn,
            _shared: self.images.acquire().await.expect("it is never closed"),
            _allowance: allowance.expect("it is never closed"),
        }
    }

    pub async fn enter_part(&self, part_bytes: u64) -> SemaphorePermit<'_> {
        let kilobytes = needed_kb(part_bytes).min(ALLOWANCE_KB.into()) as u32;
        self.memory.acquire_many(kilobytes).await.expect("it is never closed")
    }

    fn allowance_of(&self, tenant: TenantId) -> Arc<Semaphore> {
        self.allowances.of(tenant, ALLOWANCE_KB)
    }
}

impl ByTenant {
    fn of(&self, tenant: TenantId, permits: u32) -> Arc<Semaphore> {
        let mut all = self.0.borrow_mut();
        all.retain(|_, semaphore| Arc::strong_count(semaphore) > 1);
        all.entry(tenant).or_insert_with(|| Semaphore::new(permits as usize).into()).clone()
    }
}

/// A blob is in memory both sealed and opened. The rest is for buffers, and what is kept of a zip's table of contents.
fn needed_kb(blob_bytes: u64) -> u64 {
    2 * (blob_bytes >> 10) + 1024
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    fn expect_room_for_a_large_image_beside_those_of(tenants: u64) {
        let room = LoadingRoom::new(512 << 20);
        let enter = |tenant| room.enter_image(TenantId(tenant), 10 << 30).now_or_never();
        let _places = Vec::from_iter((1..=tenants).flat_map(|tenant| [enter(tenant), enter(tenant)]));

        assert!(enter(0).is_some(), "it waits");
    }

    #[test]
    fn seven_tenants_large_images_leave_room_for_anothers_on_the_smallest_worker() {
        expect_room_for_a_large_image_beside_those_of(7);
    }

    /// Expected to fail: see `journal/bugs/large_images_take_all_loads.md`.
    #[test]
    #[should_panic(expected = "it waits")]
    fn and_so_do_eight_tenants() {
        expect_room_for_a_large_image_beside_those_of(8);
    }
}
