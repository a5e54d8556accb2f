//! How much of a function's init its template runs. `runtimes/README.md` has the protocol of each.

#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Mode {
    /// None. Each clone imports the handler.
    BeforeImport,
    /// The import, until its next step could differ in a fresh process or has an effect. Each clone runs the rest.
    Exact,
    /// `SnapStart`: the whole import, and the before-snapshot hooks.
    AfterImport,
    /// The same, and some invokes.
    AfterPriming,
}

impl Mode {
    /// As the runtime is told it.
    pub fn name(self) -> &'static str {
        match self {
            Self::BeforeImport => "before-import",
            Self::Exact => "exact",
            Self::AfterImport => "after-import",
            Self::AfterPriming => "after-priming",
        }
    }

    pub fn is_snap_start(self) -> bool {
        matches!(self, Self::AfterImport | Self::AfterPriming)
    }

    /// A `SnapStart` template goes on running the tenant's hooks while its clones serve.
    pub fn confines_signals(self) -> bool {
        self.is_snap_start() && linux::landlock::can_confine_signals()
    }

    /// Whether clones are sent the version's [compile cache](crate::compile_cache).
    pub fn takes_compile_cache(self) -> bool {
        self == Self::BeforeImport
    }
}
