//! Decides how a run or an init ended, whose fault that was, and how much of it is billed. It does no I/O.
//!
//! A function is blamed only on evidence from its own run, and never for time that the platform withheld. Its tenant can
//! make a sandbox's end look like anything, so only the platform's own records count in its favour.

#[cfg(test)]
mod tests;

use std::os::unix::process::ExitStatusExt;
use std::process::ExitStatus;
use std::time::Duration;

use bytes::Bytes;
use init::channel::{self, Garbled};
use linux::cgroup::RunWaits;
use model::{Ending, Outcome, RequestId, Timeout, limits};

/// A shorter delay is ordinary. It excuses no timeout, and stays on the bill.
pub(crate) const MAX_HOLD_UP: Duration = Duration::from_millis(200);

const KILLED: &str = "The sandbox was killed";
const NO_MORE_MEMORY: &str = "It failed while its worker had no more memory for this account";

#[derive(Debug)]
pub enum RunResult {
    /// The handler never saw the event, so a retry is safe, and nothing is counted or billed.
    NeverBegan,
    Ended(Verdict),
}

#[derive(Debug)]
pub struct Verdict {
    pub outcome: Outcome,
    pub took: Duration,
    pub billed: Duration,
}

/// All that is known of a run or an init when it has ended. The defaults say that nothing was in its way.
#[derive(Debug, Default)]
pub struct Evidence {
    pub stage: Stage,
    pub end: End,
    pub timeout_s: u32,
    pub memory_mb: u32,
    pub allowed: Duration,
    pub took: Duration,
    pub killed_by: Option<Killer>,
    pub oom_kill: Option<OomKill>,
    /// The kernel may have failed one of its system calls, because its tenant had no more memory.
    pub may_have_been_refused_memory: bool,
    /// It alone wanted more memory than its worker has.
    pub has_outgrown_worker: bool,
    /// How much of its timeout the platform had taken before it began.
    pub late_by: Duration,
    /// How long it may have waited for its worker: to be thawed, or to have its output read.
    pub held_up: Duration,
    pub waits: RunWaits,
    pub cpu_time: Duration,
    /// Its tenant has had all the free CPU that this worker [allows](crate::waiver).
    pub is_waiver_spent: bool,
}

#[derive(Clone, Copy, Debug, Default)]
pub enum Stage {
    #[default]
    Init,
    /// An invoke was waiting for an init, which goes on.
    AwaitingInit(RequestId),
    Handler(RequestId),
}

/// What the worker saw of the end.
#[derive(Debug, Default)]
pub enum End {
    Returned(Bytes),
    Threw(Bytes),
    #[default]
    OutOfTime,
    /// Init reports how the runtime ended. There is no status if init itself has ended.
    Exited(Option<ExitStatus>),
    Garbled(Garbled),
    /// The function shut down the channel's socket.
    ChannelClosed,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Killer {
    /// The worker or its guard, for a reason that is not the function's.
    Platform,
    /// The worker, because the sandbox's sockets or locks held too much memory.
    KernelMemoryLimit,
    /// The worker, because the sandbox used the room for `/tmp` as memory.
    MemoryLimit,
    /// A signal from outside the sandbox, which the kernel's OOM killer may have sent.
    Outsider,
}

/// Whose limit it was, when the kernel's OOM killer has ended one of a sandbox's processes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum OomKill {
    AtOwnLimit,
    ByMachine,
}

pub fn judge(evidence: Evidence) -> Verdict {
    let Some(reason) = evidence.platforms_fault() else {
        let withheld = Some(evidence.waits.total()).filter(|&waited| waited > MAX_HOLD_UP);
        let billed = evidence.took.saturating_sub(withheld.unwrap_or_default());
        return Verdict { took: evidence.took, billed, outcome: evidence.into_functions_outcome() };
    };
    Verdict {
        outcome: if evidence.has_outgrown_worker {
            Outcome::outgrew_worker()
        } else {
            Outcome::unknown(reason)
        },
        took: evidence.took,
        billed: if evidence.is_waiver_spent { evidence.cpu_time.min(evidence.took) } else { Duration::ZERO },
    }
}

impl RunResult {
    /// For a run that nothing can have held up.
    pub fn billed_in_full(outcome: Outcome, took: Duration) -> Self {
        Self::Ended(Verdict { outcome, took, billed: took })
    }

    /// For an invoke whose sandbox never became ready. If the platform stopped the init, another try may succeed, unless the
    /// init was too large for a whole worker.
    pub fn after_init(verdict: Verdict) -> Self {
        match verdict.outcome.ending == Ending::PlatformError && !verdict.outcome.has_outgrown_worker() {
            true => Self::NeverBegan,
            false => Self::Ended(verdict),
        }
    }

    pub fn outcome(self) -> Option<Outcome> {
        match self {
            Self::NeverBegan => None,
            Self::Ended(verdict) => Some(verdict.outcome),
        }
    }
}

impl Evidence {
    /// The reason, if this ending is not the function's own. The first rule that matches decides.
    fn platforms_fault(&self) -> Option<&'static str> {
        let was_refused = self.may_have_been_refused_memory && !self.is_waiver_spent;
        match (&self.end, self.killed_by, self.oom_kill) {
            (End::Returned(_), ..) => None,
            // The kernel may have taken only a child, for which the handler then failed, or waited in vain.
            (End::Threw(_) | End::OutOfTime, _, Some(OomKill::ByMachine)) => {
                Some("One of its processes was killed, because its machine ran out of memory")
            }
            (End::Threw(_), None, None) if was_refused => Some(NO_MORE_MEMORY),
            (End::Threw(_), ..) => None,
            (_, Some(Killer::Platform), _) => Some(KILLED),
            (_, Some(Killer::KernelMemoryLimit | Killer::MemoryLimit), _) => None,
            (End::OutOfTime | End::Exited(_), _, None) if was_refused => Some(NO_MORE_MEMORY),
            (End::OutOfTime, ..) => self.excuse_for_timeout(),
            (End::Exited(_), _, Some(OomKill::ByMachine)) => {
                Some("The sandbox was killed, because its machine ran out of memory")
            }
            (End::Exited(_), Some(Killer::Outsider), None) => Some(KILLED),
            (End::Exited(_) | End::Garbled(_) | End::ChannelClosed, ..) => None,
        }
    }

    fn excuse_for_timeout(&self) -> Option<&'static str> {
        let ordinary = MAX_HOLD_UP.max(self.allowed / 100);
        if self.held_up > ordinary {
            // The handler may even have finished meanwhile, so this holds whatever is left of the waiver.
            Some("Its time ran out while its worker was held up")
        } else if self.is_waiver_spent {
            None
        } else if self.late_by > ordinary {
            Some("Its time ran out after its start was held up by the platform")
        } else if self.waits.for_memory > ordinary {
            Some(NO_MORE_MEMORY)
        } else if self.waits.total() > ordinary.max(self.allowed / 10) {
            // Cores are shared, so some wait for one is part of any run. It may have needed only the time that it lost.
            Some("Its time ran out after it had waited for a core")
        } else {
            None
        }
    }

    /// Lambda's answer for what the function did.
    fn into_functions_outcome(self) -> Outcome {
        let out_of_memory =
            |what: &str| ("Runtime.OutOfMemory", format!("{what} (the limit is {} MB)", self.memory_mb));
        let (error_type, message) = match (self.end, self.killed_by) {
            (End::Returned(result), _) => return Outcome::success(result),
            (End::Threw(error), _) => {
                return Outcome { ending: Ending::FunctionError, ..Outcome::success(error) };
            }
            (_, Some(Killer::KernelMemoryLimit)) => {
                out_of_memory("The function's sockets or file locks held too much memory")
            }
            (_, Some(Killer::MemoryLimit)) => out_of_memory(&exit_message(None)),
            (End::OutOfTime, _) => return timed_out(self.stage, self.timeout_s, self.allowed),
            (End::Garbled(Garbled::TooLarge(limit)), _) => return channel::response_too_large(limit),
            (End::Garbled(garbled), _) => ("Runtime.InvalidResponse", garbled.to_string()),
            (End::ChannelClosed, _) => {
                ("Runtime.InvalidResponse", "The function shut down the runtime's file descriptor 3".into())
            }
            (End::Exited(status), _) if self.oom_kill.is_some() => out_of_memory(&exit_message(status)),
            (End::Exited(status), _) => ("Runtime.ExitError", exit_message(status)),
        };
        match self.stage {
            Stage::Init => Outcome::function_error(error_type, &message),
            Stage::AwaitingInit(id) | Stage::Handler(id) => {
                Outcome::function_error(error_type, &format!("RequestId: {id} Error: {message}"))
            }
        }
    }
}

fn timed_out(stage: Stage, timeout_s: u32, allowed: Duration) -> Outcome {
    match stage {
        Stage::Init => {
            let seconds = limits::init_timeout(timeout_s).as_secs();
            Outcome::function_error("Sandbox.Timedout", &format!("Init timed out after {seconds}.00 seconds"))
        }
        Stage::AwaitingInit(id) => {
            Outcome { timeout: Some(Timeout::InInit), ..Outcome::timed_out(id, timeout_s) }
        }
        Stage::Handler(id) => Outcome::timed_out(id, timeout_s).after(allowed),
    }
}

fn exit_message(status: Option<ExitStatus>) -> String {
    let reason = match status.map(|status| (status.code(), status.signal())) {
        Some((Some(0), _)) => return "Runtime exited without providing a reason".into(),
        Some((Some(code), _)) => format!("exit status {code}"),
        Some((_, Some(libc::SIGABRT))) => "signal: aborted".into(),
        Some((_, Some(libc::SIGSEGV))) => "signal: segmentation fault".into(),
        Some((_, Some(signal))) if signal != libc::SIGKILL => format!("signal: {signal}"),
        _ => "signal: killed".into(),
    };
    format!("Runtime exited with error: {reason}")
}
