//! Zips of the handlers in `handlers/`, which answer with [`crate::probe::Evidence`].

use std::io::{Cursor, Write};
use std::path::Path;

use anyhow::Result;
use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use zip::ZipWriter;
use zip::write::SimpleFileOptions;

/// A library compresses to about this much.
const LIBRARY_BYTES: usize = 10_000;
const IMPORTED_LIBRARIES: usize = 20;

/// Which of the programs in `handlers/` a function runs.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Handler {
    /// Sleeps, and returns the evidence.
    Probe,
    /// Also prints a line. For Python.
    Printing,
    /// Computes in place of sleeping. For Python.
    Computing,
    /// Also buys tickets, with real [packages](crate::packages). For Python and Node.
    Checkout,
    /// The Python checkout behind each of these web frameworks.
    Django,
    FastApi,
    /// The Node checkout behind this one.
    Fastify,
    /// Also burns CPU, memory, logs or forks, and may never finish its init. For Python.
    Hostile,
    /// Streams its response, and returns no evidence. For Node.
    Streaming,
}

impl Handler {
    pub fn entry_point(self) -> &'static str {
        match self {
            Self::Probe => "probe.handler",
            Self::Printing => "printing.handler",
            Self::Computing => "computing.handler",
            Self::Checkout => "checkout.handler",
            Self::Django => "django_checkout.handler",
            Self::FastApi => "fastapi_checkout.handler",
            Self::Fastify => "fastify_checkout.handler",
            Self::Hostile => "hostile.handler",
            Self::Streaming => "streaming.handler",
        }
    }

    pub fn is_checkout(self) -> bool {
        matches!(self, Self::Checkout | Self::Django | Self::FastApi | Self::Fastify)
    }

    fn sources(self, runtime: Runtime) -> Vec<(&'static str, &'static str)> {
        macro_rules! file {
            ($folder:literal, $name:literal) => {
                ($name, include_str!(concat!("../handlers/", $folder, $name)))
            };
        }
        let (checkout, gateway) =
            (file!("checkout/python/", "checkout.py"), file!("checkout/frameworks/", "gateway.py"));
        match (self, runtime) {
            (Self::Probe, _) => vec![],
            (Self::Checkout, Runtime::Node) => vec![file!("checkout/node/", "checkout.js")],
            (Self::Checkout, _) => vec![checkout],
            (Self::Django, _) => vec![checkout, gateway, file!("checkout/frameworks/", "django_checkout.py")],
            (Self::FastApi, _) => {
                vec![checkout, gateway, file!("checkout/frameworks/", "fastapi_checkout.py")]
            }
            (Self::Printing, _) => vec![file!("", "printing.py")],
            (Self::Computing, _) => vec![file!("", "computing.py")],
            (Self::Fastify, _) => vec![
                file!("checkout/node/", "checkout.js"),
                file!("checkout/fastify/", "fastify_checkout.js"),
            ],
            (Self::Streaming, _) => vec![file!("", "streaming.js")],
            (Self::Hostile, _) => vec![file!("", "hostile.py")],
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, clap::ValueEnum)]
pub enum Runtime {
    Native,
    Python,
    Node,
}

impl Runtime {
    pub const ALL: [Self; 3] = [Self::Native, Self::Python, Self::Node];

    pub fn name(self) -> &'static str {
        match self {
            Self::Native => "native",
            Self::Python => "python",
            Self::Node => "node",
        }
    }

    pub fn in_lambda(self) -> model::Runtime {
        match self {
            Self::Native => model::Runtime::PROVIDED,
            // The checkouts' packages are locked for these versions.
            Self::Python => "python3.11".parse().expect("it is a runtime's name"),
            Self::Node => "nodejs20.x".parse().expect("it is a runtime's name"),
        }
    }

    /// Code that no cache has seen. It has the contents of the zip at `packages`, and about `bytes` of generated
    /// libraries, of which it imports a few.
    pub fn zip(
        self,
        handler: Handler,
        primed: bool,
        packages: Option<&Path>,
        stamp: u32,
        bytes: usize,
    ) -> Result<Vec<u8>> {
        let mut zip = match packages {
            Some(path) => ZipWriter::new_append(Cursor::new(std::fs::read(path)?))?,
            None => ZipWriter::new(Cursor::new(Vec::new())),
        };
        let mut add = |name: &str, content: &[u8]| -> Result<()> {
            zip.start_file(name, SimpleFileOptions::default().unix_permissions(0o755))?;
            Ok(zip.write_all(content)?)
        };
        add("stamp", stamp.to_string().as_bytes())?;
        for (name, source) in handler.sources(self) {
            add(name, source.as_bytes())?;
        }
        if primed {
            add(model::PRIMING_EVENT_FILE, include_bytes!("../handlers/checkout/priming-event.json"))?;
        }

        let libraries = bytes / LIBRARY_BYTES;
        let mut rng = SmallRng::seed_from_u64(stamp.into());
        for index in 0..libraries {
            let extension = if self == Self::Node { "js" } else { "py" };
            add(
                &format!("vendor/group{}/part{index}.{extension}", index % 50),
                self.library(&mut rng).as_bytes(),
            )?;
        }
        let imports = (0..libraries.min(IMPORTED_LIBRARIES)).map(|index| match self {
            Self::Node => format!("require('./vendor/group{index}/part{index}.js');\n"),
            _ => format!("import vendor.group{index}.part{index}\n"),
        });
        let source = |handler: &str| handler.to_owned() + &imports.collect::<String>();
        match self {
            Self::Native => add("bootstrap", include_bytes!(concat!(env!("OUT_DIR"), "/bootstrap")))?,
            Self::Python => add("probe.py", source(include_str!("../handlers/probe.py")).as_bytes())?,
            Self::Node => add("probe.js", source(include_str!("../handlers/probe.js")).as_bytes())?,
        }
        Ok(zip.finish()?.into_inner())
    }

    /// Thirty small functions to compile, and a table that does not compress.
    fn library(self, rng: &mut impl Rng) -> String {
        let mut table = [0; LIBRARY_BYTES - 600];
        rng.fill(&mut table[..]);
        let functions = (0..30).map(|index| {
            let fee = rng.random_range(1..1000);
            match self {
                Self::Node => {
                    format!("exports.price{index} = (seats) => seats.map((seat) => seat.price + {fee});\n")
                }
                _ => format!(
                    "def price{index}(seats):\n    return [seat['price'] + {fee} for seat in seats]\n"
                ),
            }
        });
        let code: String = functions.collect();
        let name = if self == Self::Node { "exports.table" } else { "table" };
        format!("{code}{name} = '{}'\n", BASE64_STANDARD.encode(table))
    }
}
