//! Memory that is shared with a process which is not trusted.
#![allow(unsafe_code)]

use std::fs::File;
use std::io;
use std::os::fd::{AsRawFd, OwnedFd};
use std::os::unix::fs::FileExt;
use std::sync::atomic::AtomicU32;

use rustix::fs::{self, MemfdFlags, SealFlags};
use rustix::mm::{self, Advice, MapFlags, ProtFlags};

/// A mapping of a whole file. The other process may write to it at any time, so it is seen only as atomics.
pub struct SharedMemory {
    start: *mut AtomicU32,
    bytes: usize,
}

// SAFETY: a mapping belongs to no thread, and all access to it is atomic.
unsafe impl Send for SharedMemory {}

impl SharedMemory {
    /// A file whose size can never change. It has no pages yet, and whoever allocates them is charged.
    pub fn create_file(name: &str, bytes: usize) -> io::Result<OwnedFd> {
        let file = fs::memfd_create(name, MemfdFlags::CLOEXEC | MemfdFlags::ALLOW_SEALING)?;
        fs::ftruncate(&file, bytes as u64)?;
        fs::fcntl_add_seals(&file, SealFlags::SHRINK | SealFlags::GROW)?;
        Ok(file)
    }

    /// Zeroes that this process pays for, with the file by which another can [map](Self::map) them.
    pub fn create(name: &str, bytes: usize) -> io::Result<(Self, OwnedFd)> {
        let file = Self::create_file(name, bytes)?;
        fs::fallocate(&file, fs::FallocateFlags::empty(), 0, bytes as u64)?;
        Ok((Self::map(&file)?, file))
    }

    /// Unlike the first descriptor of such a file, the kernel counts this one among those that have it open.
    pub fn reopen(file: &OwnedFd) -> io::Result<OwnedFd> {
        Ok(File::options().read(true).write(true).open(format!("/proc/self/fd/{}", file.as_raw_fd()))?.into())
    }

    /// Maps every page now. It fails unless the file can't shrink, and all of its pages have been allocated.
    pub fn map(file: &OwnedFd) -> io::Result<Self> {
        let (seals, status) = (fs::fcntl_get_seals(file)?, fs::fstat(file)?);
        let bytes = status.st_size as usize;
        if !seals.contains(SealFlags::SHRINK) || (status.st_blocks as usize) * 512 < bytes {
            return Err(io::ErrorKind::InvalidInput.into());
        }
        let (access, flags) = (ProtFlags::READ | ProtFlags::WRITE, MapFlags::SHARED | MapFlags::POPULATE);
        // SAFETY: the kernel picks an unused address.
        let start = unsafe { mm::mmap(std::ptr::null_mut(), bytes, access, flags, file, 0) }?;
        let memory = Self { start: start.cast(), bytes };
        // SAFETY: the range is this mapping, which no forked child uses.
        unsafe { mm::madvise(start, bytes, Advice::LinuxDontFork) }?;
        Ok(memory)
    }

    /// Whether every page is still mapped here, and nobody can take one away again. Until then, touching the memory could
    /// wait in a page fault for a process that is punching a hole in `file`.
    pub fn is_sealed(&self, file: &OwnedFd) -> io::Result<bool> {
        const PRESENT: u64 = 1 << 63;
        if !fs::fcntl_get_seals(file)?.contains(SealFlags::FUTURE_WRITE) {
            return Ok(false);
        }
        let page = rustix::param::page_size();
        let mut entries = vec![[0; 8]; self.bytes.div_ceil(page)];
        let offset = self.start.addr() / page * size_of::<u64>();
        File::open("/proc/self/pagemap")?.read_exact_at(entries.as_flattened_mut(), offset as u64)?;
        Ok(entries.into_iter().all(|entry| u64::from_ne_bytes(entry) & PRESENT != 0))
    }

    pub fn words(&self) -> &[AtomicU32] {
        // SAFETY: the mapping is aligned and lives as long as `self`, its file can't shrink, and any bits are a valid word.
        unsafe { std::slice::from_raw_parts(self.start, self.bytes / size_of::<AtomicU32>()) }
    }
}

impl Drop for SharedMemory {
    fn drop(&mut self) {
        // SAFETY: the range is this mapping, of which nothing is borrowed any more.
        let _ = unsafe { mm::munmap(self.start.cast(), self.bytes) };
    }
}
