"""What the tests share: a cluster, its tenants, functions to deploy, and ways to wait and to expect."""

from .cluster import BINARY, Cluster
from .code import RUNTIMES, returning, sample_code, zip_of
from .hold import Hold
from .http2 import Http2, dial
from .known_bugs import KnownBug, known_bug, symptom
from .load import Load
from .machines import Machines
from .support import ROOT, at_once, browse, eventually, exclusively, refused, require, run, skip_unless
from .tenant import INVOKE, ROLE, SAMPLE, Answer, Caller, Tenant
from .timeouts import scenes
from .urls import EVERYONE, open_as_deploy_does, open_url
