# `quick` is for daily work.
PROFILE := release
BIN := target/$(PROFILE)
export LANTERNFISH ?= $(CURDIR)/$(BIN)/lanternfish
VENV := target/venv
CARGO_DENY := target/tools/bin/cargo-deny
CRATE_TESTS := cargo test --locked --no-fail-fast --workspace --exclude proof --exclude sabotage
STAGES := $(MAKE) --no-print-directory --keep-going --jobs 8 --output-sync
ENGINES := $(BIN)/etcd $(BIN)/nats-server

.PHONY: help dist build programs rust-programs up test lint lint-scripts test-proofs test-binaries test-servers previous-release test-rust test-cluster test-audit audit audit-long audit-region audit-tenants audit-calm deny fuzz test-vm
.DELETE_ON_ERROR:
# Cargo would take make's number of jobs for its own.
export CARGO_MAKEFLAGS =

help: ## List the targets
	@awk -F':.*## ' '/^[a-z]/ && NF == 2 { printf "  make %-16s %s\n", $$1, $$2 }' $(MAKEFILE_LIST)

up: ## Build, and run a local cluster with an example function until Ctrl-C
	@scripts/need cargo cc go
	@$(MAKE) --no-print-directory programs
	@$(BIN)/lanternfish runtime prepare python3.13
	@exec $(BIN)/lanternfish up --example

build: programs ## Leave the programs, the storage engines and the runtimes in target/release
	@scripts/need --install npm mvn
	$(BIN)/lanternfish runtime prepare --export $(BIN)/runtimes

programs: $(ENGINES) rust-programs

rust-programs:
	@scripts/need cargo cc
	cargo build --profile $(PROFILE) --locked --workspace --bins --exclude proof --exclude sabotage

dist: build ## Make one archive for machines that have no compiler
	@scripts/dist

# Each of the first goals leaves most cores idle for minutes. Debian's packages come before, as apt takes a lock.
# The last two judge deadlines, so each runs alone (journal/test-time.md). A stage that fails keeps no later one from running.
test: ## Install what the tests need, and run them all
	@scripts/need --install python3 venv node npm mvn $$(cat tests/programs.txt)
	@mkdir -p target && rm -f target/stages.txt
	@status=0; \
		$(STAGES) STAGE_FLAGS=--jobs=3 $(addprefix stage-,build test-proofs lint test-binaries test-servers previous-release) || status=1; \
		$(STAGES) --output-sync=none --jobs 1 STAGE_FLAGS=--assume-old=build stage-test-rust stage-test-cluster || status=1; \
		cat target/stages.txt; exit $$status

stage-%:
	@scripts/stage $* $(STAGE_FLAGS) PROFILE=$(PROFILE)

lint: lint-scripts $(VENV)/installed ## Check formatting and types, and run the linters
	@scripts/need cargo cc rustfmt clippy
	cargo fmt --all --check
	cargo clippy --locked --workspace --all-targets -- -D warnings
	$(VENV)/bin/ruff check
	$(VENV)/bin/ruff format --check

lint-scripts: $(VENV)/installed scripts/lint/node_modules/installed
	scripts/lint/run

test-proofs: ## Run the simulation and the model checker, and show that they catch planted bugs
	@scripts/need cargo cc
	cargo test --locked -p proof -p sabotage

test-binaries:
	@scripts/need cargo cc
	$(CRATE_TESTS) --no-run

test-servers:
	@scripts/need --install $$(cat tests/programs.txt)
	@scripts/install-garage
	@scripts/install-brokers
	@scripts/install-opentofu

previous-release:
	@scripts/need cargo cc go git
	@scripts/build-previous-release

test-rust: build target/release/etcd target/release/nats-server ## Run the other crates' own tests
	@scripts/need --install $$(cat tests/programs.txt)
	$(CRATE_TESTS)

# Each test has a cluster of some twenty processes, so a worker for every core would only slow them all.
test-cluster: build $(VENV)/installed test-servers previous-release ## Run tests/ against real clusters; ARGS go to pytest
	$(VENV)/bin/pytest -n auto --maxprocesses 14 --durations 20 $(ARGS)

# It judges deadlines, so nothing may run beside it. This seed's faults begin by killing a worker and an owner.
test-audit: ## Run the short audit with one minute of faults, if this machine can
	@if [ "$$(id -u)" = 0 ] && [ "$$(nproc)" -ge 16 ] && unshare --net --mount true; then \
		$(MAKE) --no-print-directory audit ARGS="--seed 172 --seconds 60"; \
	else \
		echo "SKIPPED: the short audit, which needs root, network namespaces and 16 cores"; \
	fi

audit: build $(VENV)/installed ## Check the promises from outside, as root; ARGS such as --seed 2 --seconds 3600
	@scripts/need --install ip nft
	@scripts/install-garage
	$(VENV)/bin/python -m audit short $(ARGS)

audit-long: build $(VENV)/installed ## The same, with faults of over a minute and half-alive nodes; ARGS such as --seed 2
	@scripts/need --install ip nft
	@scripts/install-garage
	$(VENV)/bin/python -m audit long $(ARGS)

audit-region: build $(VENV)/installed ## The same, as zones and the bucket are lost and the cluster is upgraded; ARGS such as --seed 2
	@scripts/need --install ip nft
	@scripts/install-garage
	$(VENV)/bin/python -m audit region $(ARGS)

audit-tenants: build $(VENV)/installed ## The same, for default clones, usage, triggers and who may reach what; ARGS such as --seed 2
	@scripts/need --install ip nft
	@scripts/install-garage
	@scripts/install-brokers
	$(VENV)/bin/python -m audit tenants $(ARGS)

audit-calm: build $(VENV)/installed ## Check the promises that those four don't reach, as root; ARGS go to pytest
	@scripts/need --install ip openssl
	$(VENV)/bin/pytest -o 'python_files=check_*.py' audit/calm $(ARGS)

# The advisories come from RustSec's Git repository. `make test` needs only package registries, so it leaves this out.
deny: $(CARGO_DENY) ## Check the Rust dependencies' licences, sources and security advisories
	$(CARGO_DENY) --locked check licenses sources
	$(CARGO_DENY) --locked check advisories

fuzz: ## Fuzz every parser of outside bytes for ten minutes
	fuzz/run

test-vm: build $(VENV)/installed ## Test sandboxes on cgroup v2, as root and not, in an emulated Debian machine; ARGS pick pytest's tests
	@scripts/need --install mmdebstrap mke2fs
	tests/vm/run $(ARGS)

target/%/etcd: PACKAGE = go.etcd.io/etcd/server/v3
target/%/nats-server: PACKAGE = github.com/nats-io/nats-server/v2
$(sort $(ENGINES) target/release/etcd target/release/nats-server): engines/go.mod engines/go.sum
	@scripts/need go
	CGO_ENABLED=0 go build -C engines -trimpath -buildvcs=false -ldflags=-s -o $(CURDIR)/$@ $(PACKAGE)
	@touch $@

$(CARGO_DENY):
	@scripts/need cargo cc git
	cargo install --quiet --locked --root target/tools cargo-deny@0.22.3

$(VENV)/installed: tests/requirements.txt
	@scripts/need --install python3 venv
	test -x $(VENV)/bin/pip || python3 -m venv $(VENV)
	$(VENV)/bin/pip install --quiet --disable-pip-version-check -r $<
	@touch $@

scripts/lint/node_modules/installed: scripts/lint/package-lock.json
	@scripts/need --install node npm
	npm ci --silent --prefix scripts/lint
	@touch $@
