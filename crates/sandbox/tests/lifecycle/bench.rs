//! A machine of the test's own, and short ways to run code on it.

use std::cell::{Cell, RefCell};
use std::fs::{self, Permissions};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::rc::Rc;
use std::time::{Duration, Instant};

use model::{Ending, Invocation, LogContent, NodeConfig, Outcome, RequestId, Runtime, Settings, Version};
use sandbox::{Folders, LogWriter, Machine, Sandbox, StartError, Template, TemplateError};
use serde_json::Value;

use crate::config::config;

pub const TIMEOUT: Duration = Duration::from_secs(60);

/// Each Python, with a Node to test beside it. The first pair is the default.
pub const VERSIONS: [(&str, &str); 3] =
    [("python3.13", "nodejs22.x"), ("python3.11", "nodejs20.x"), ("python3.14", "nodejs24.x")];

type Line = (Option<RequestId>, String);

pub struct Bench {
    pub machine: Machine,
    pub dir: PathBuf,
    pub printed: Rc<RefCell<Vec<Line>>>,
    pub memory_mb: Cell<u32>,
    pub tenant: Cell<model::TenantId>,
    /// One of [`VERSIONS`].
    pub versions: Cell<(&'static str, &'static str)>,
    /// If set, `start` makes a template and returns a clone of it.
    pub clones_with_snap_start: Cell<Option<bool>>,
    /// Names and contents, to go beside the handler's file.
    pub other_files: RefCell<Vec<(&'static str, &'static str)>>,
}

impl Bench {
    pub fn run(test: impl AsyncFnOnce(&Bench)) {
        let dir = tempfile::tempdir().unwrap();
        Self::run_in(dir.path(), Settings::default(), test);
        sandbox::clean_up(dir.path()).unwrap();
    }

    pub fn run_in(dir: &Path, settings: Settings, test: impl AsyncFnOnce(&Bench)) {
        let machine = Machine::open(&NodeConfig { settings, ..config(dir) }).unwrap();
        let bench = Self {
            machine,
            dir: dir.into(),
            printed: Rc::default(),
            memory_mb: 128.into(),
            tenant: Cell::default(),
            versions: VERSIONS[0].into(),
            clones_with_snap_start: None.into(),
            other_files: RefCell::default(),
        };
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
        tokio::task::LocalSet::new().block_on(&runtime, test(&bench));
    }

    pub async fn start(&self, file: &str, source: &str) -> Sandbox {
        self.try_start(file, source).await.unwrap()
    }

    pub async fn init_error(&self, file: &str, source: &str) -> String {
        match self.try_start(file, source).await {
            Err(StartError::Init(outcome)) => error_type(&outcome),
            other => panic!("expected init to fail, not {:?}", other.map(drop)),
        }
    }

    pub async fn snap_start(&self, file: &str, source: &str) -> Result<Template, TemplateError> {
        self.template(file, source, true).await
    }

    pub async fn template(
        &self,
        file: &str,
        source: &str,
        snap_start: bool,
    ) -> Result<Template, TemplateError> {
        let (version, code) = self.deploy(file, source);
        let folders = Folders { code: &code, layers: None };
        self.machine.build_template(&Version { snap_start, ..version }, folders, self.sink(), drop).await
    }

    pub async fn clone_of(&self, template: &Template) -> Sandbox {
        template
            .start_clone(self.sink(), drop)
            .await
            .unwrap_or_else(|error| panic!("{error:?}: {:?}", self.printed))
    }

    pub fn sink(&self) -> LogWriter {
        let printed = self.printed.clone();
        LogWriter::new(&Version::default(), None, move |entry| {
            if let LogContent::Text { text, .. } = entry.content {
                printed.borrow_mut().push((entry.request_id, text));
            }
        })
    }

    async fn try_start(&self, file: &str, source: &str) -> Result<Sandbox, StartError> {
        if let Some(snap_start) = self.clones_with_snap_start.get().filter(|_| file.starts_with("app.")) {
            return match self.template(file, source, snap_start).await {
                Ok(template) => template.start_clone(self.sink(), drop).await,
                Err(TemplateError::Start(error)) => Err(error),
                Err(error) => panic!("{error}"),
            };
        }
        let (version, code) = self.deploy(file, source);
        self.machine.start(&version, Folders { code: &code, layers: None }, self.sink()).await
    }

    /// The handler is `app.handler`, and the file's name decides the runtime.
    pub fn deploy(&self, file: &str, source: &str) -> (Version, PathBuf) {
        let code = self.dir.join(RequestId::random().to_string());
        fs::create_dir(&code).unwrap();
        // A copy, because a program can't be run while another test's forked child holds it open for writing.
        fs::write(self.dir.join("source"), source).unwrap();
        std::process::Command::new("cp").arg(self.dir.join("source")).arg(code.join(file)).status().unwrap();
        for path in [code.join(file), code.clone()] {
            fs::set_permissions(path, Permissions::from_mode(0o755)).unwrap();
        }
        self.other_files.borrow().iter().for_each(|(name, text)| fs::write(code.join(name), text).unwrap());
        let (python, node) = self.versions.get();
        let runtime = match file.rsplit('.').next() {
            Some("py") => python.parse().unwrap(),
            Some("js" | "mjs") => node.parse().unwrap(),
            _ => Runtime::PROVIDED,
        };
        let (function_name, handler) = ("checkout".into(), "app.handler".into());
        let version = Version {
            id: model::VersionId(rand::random()),
            runtime,
            function_name,
            handler,
            tenant: self.tenant.get(),
            memory_mb: self.memory_mb.get(),
            tmp_mb: 16,
            // Init may take this long too. The usual 10 s is not always enough for Node in an emulated machine.
            timeout_s: TIMEOUT.as_secs() as u32,
            ..Version::default()
        };
        (version, code)
    }
}

pub fn invocation(event: Value) -> Invocation {
    Invocation { request_id: RequestId::random(), payload: event.to_string().into(), ..Invocation::default() }
}

pub async fn invoke(sandbox: &mut Sandbox, event: Value) -> Outcome {
    sandbox.invoke(&invocation(event), linux::now() + TIMEOUT).await.outcome().unwrap()
}

#[track_caller]
pub fn result(outcome: &Outcome) -> Value {
    assert_eq!(outcome.ending, Ending::Success, "{outcome:?}");
    serde_json::from_slice(&outcome.payload).unwrap()
}

#[track_caller]
pub fn error_type(outcome: &Outcome) -> String {
    assert_eq!(outcome.ending, Ending::FunctionError, "{outcome:?}");
    serde_json::from_slice::<Value>(&outcome.payload).unwrap()["errorType"].as_str().unwrap().into()
}

pub async fn eventually(what: &str, mut holds: impl FnMut() -> bool) {
    let began = Instant::now();
    while !holds() {
        assert!(began.elapsed() < TIMEOUT, "gave up waiting until {what}");
        tokio::time::sleep(Duration::from_millis(10)).await;
    }
}
