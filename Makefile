# Needs Debian and Rust. Each target fetches whatever else it needs, and says so first. `make help` lists them.

.PHONY: build profile dist chart check test long lint test-programs scenarios crate-tests ci-cases cases newest-clients known-issues
.PHONY: drills promises promises-self-test soak fingerprint replay model fuzz
.PHONY: fuzz-guided mutants golden settings fixture demo example map bench audit client-suites pulsar calls transactions peers yardstick plots advisories help tools

# A command whose output is filtered must still be able to fail.
SHELL := bash
.SHELLFLAGS := -o pipefail -c

## Build target/release/ledgerline.
build: tools
	cargo build --release --locked -p ledgerline --config tools/profile/config.toml

## Record the profile by which `make build` optimises, after a change to the path of a message.
profile: tools
	tools/profile/record

## Write a stripped binary and a Debian package, with its units and etcd, into target/dist.
dist: build
	scripts/dist target/release/ledgerline target/dist

## Try the Helm chart without containers. It needs helm, kubectl and Kubernetes' servers, which conda-forge has.
chart: build
	scripts/check-chart target/release/ledgerline

## Test the core, and simulate 300 seeds. It takes a minute, so run it while you work.
check: tools
	scripts/total cargo test --quiet --locked --no-fail-fast -p structure $(patsubst crates/core/%,-p %,$(wildcard crates/core/*))
	cargo run --quiet --profile soak --locked -p sim -- --first 0 --seeds 300 | grep -vE '^(\||never reached)'

# Real clusters go last: beside the simulator, which takes every core, their nodes would rightly be judged sick.
## Run what CI runs: the linters, every Rust test, and the cases that guard against losses. None depends on chance.
test: tools
	scripts/provide java python go chromium promtool prometheus strace network haproxy seaweedfs linters python-linters
	scripts/together 'make test-programs' 'tests/cases/build newer'
	scripts/together 'make lint' 'make crate-tests'; status=$$?; \
		scripts/together 'make scenarios' 'make ci-cases' && exit $$status

## Judge at length: every scenario and case, the promise check, and 100,000 fresh seeds. It takes 40 minutes on 32 quiet cores.
long: build
	$(MAKE) --keep-going scenarios cases newest-clients promises promises-self-test soak DEFAULT_FAILOVER=1

# The next three share this one build, which any other choice of packages would repeat with other features.
test-programs: tools
	cargo test --workspace --locked --no-run

TEST := scripts/total cargo test --workspace --locked --no-fail-fast

## Run the Rust tests that break real processes under stock clients.
scenarios: tools
	$(TEST) --test cluster

# Cargo runs one test program at a time, so they go in four groups.
## Run all the other Rust tests.
crate-tests: tools
	scripts/together '$(TEST) --lib --bins' '$(TEST) --doc' 'nice $(TEST) --test "*" -- planted_bug' \
		'$(TEST) --test "*" -- --skip planted_bug --skip scenarios::'

## Run the cases that tests/cases/ci.txt lists, on the debug build.
ci-cases: test-programs
	tests/cases/run target/debug/ledgerline --ci

## Run the black-box cases, each of which once showed a bug: make cases CASES='topics admin/late-skip'.
cases: build
	tests/cases/run target/release/ledgerline $(CASES)

## Run the cases that use Java's and Go's clients with the newest releases that the registries have.
newest-clients: build
	tests/cases/run target/release/ledgerline $(addsuffix @latest,topics clients producers reattach transactions compaction schemas feeds)

## Run the cases of the open bugs, each of which must fail as tests/cases/expected-failures.txt says.
known-issues: build
	tests/cases/run target/release/ledgerline --open

## Rewrite the golden files, after a deliberate change to a stored or transmitted format. See crates/core/formats/README.md.
golden:
	UPDATE_GOLDEN=1 cargo test --quiet --workspace --lib golden -- --nocapture

## Rewrite docs/reference/settings.md, after a change to a setting or to its comment.
settings:
	UPDATE_SETTINGS=1 cargo test --quiet -p ledgerline --lib reference

## Write small data directories that every later build must open: make fixture NAME=format-3.
fixture: build
	scripts/fixture target/release/ledgerline tests/fixtures/$(NAME)

## Simulate fresh seeds on every core, and print how often each fault and rare branch was reached.
SEEDS ?= 100000
soak: tools
	cargo run --profile soak --locked -p sim -- --seeds $(SEEDS) --compare-paths

## Print a digest of what the fixed seeds do. A change that only moves code leaves it as it was.
fingerprint: tools
	@cargo run --quiet --profile soak --locked -p sim -- --first 0 --seeds 1000 | grep -E '^(digest|seed [0-9]+ failed)'

## Print the whole trace of one seed: make replay SEED=7.
replay: tools
	cargo run --quiet --profile soak --locked -p sim -- --replay $(SEED) --compare-paths

## Check the protocol's model at the sizes that are too large for `make test`.
model: tools
	cargo run --profile soak --locked -p model

## Fuzz every target with fresh seeds, on one core each.
FUZZ_SECONDS ?= 300
fuzz: tools
	cargo run --profile soak --locked -p fuzz -- --seconds $(FUZZ_SECONDS)

## Fuzz one target, guided by coverage: make fuzz-guided TARGET=disk.
fuzz-guided: tools
	cargo install --locked --root target/tools cargo-fuzz
	mkdir -p target/corpus/$(TARGET)
	FUZZ_TARGET=$(TARGET) target/tools/bin/cargo-fuzz run --fuzz-dir crates/checks/fuzz/guided --target-dir target/guided \
		--sanitizer none --debug-assertions guided target/corpus/$(TARGET) -- -max_total_time=$(FUZZ_SECONDS) -len_control=0 -timeout=20

## Change the ledger protocol, the journal and deduplication in many small ways, and list those that no test notices.
JOBS ?= 4
mutants: tools
	JOBS=$(JOBS) scripts/mutants

## Run a small Harbormesh on this machine, and kill a broker half-way.
demo: build
	@scripts/demo

## Run the example, in which billing bills each scan once through two crashes: make example CLIENT=java.
CLIENT ?= python
example: build
	@examples/harbormesh/run target/release/ledgerline $(CLIENT)

## Show the example's trucks on a live map in your browser.
map: build
	@examples/harbormesh/map/run target/release/ledgerline

## Rehearse every failure three times under load, and hold it to its limits: make drills DRILLS=broker-crash.
drills: build
	@tests/cases/build
	@scripts/provide first-release
	cargo run --release --locked -p drills -- $(DRILLS)

## Have the official Java client check every promise under one workload: make audit WORKLOAD=broker-crash.
WORKLOAD ?= smoke
audit: build
	@scripts/provide java
	rm -rf target/audit
	tools/audit/audit run tools/audit/workloads/$(WORKLOAD).json --out target/audit \
		--init '$(CURDIR)/target/release/ledgerline cluster init'

## Break a real cluster under four stock clients, and judge every promise: make promises SEED=7 SCENARIOS='storm mixed'.
MINUTES ?= 2
promises: $(if $(BINARY),,build)
	tools/promises/check $(or $(BINARY),target/release/ledgerline) $(if $(SEED),--seed $(SEED)) --minutes $(MINUTES) $(PROMISES_FLAGS) $(SCENARIOS)

## Show that each check of the promise check can fail, and that no excuse covers what merely looks alike.
promises-self-test: build
	tools/promises/check target/release/ledgerline --self-test

## Run five clients' own test suites against standalone: make client-suites SUITES='go node'. See tools/client-suites.
client-suites: build
	@scripts/provide python3 go client-suites
	tools/client-suites/run target/release/ledgerline $(SUITES)

## Put Apache Pulsar under the same auditor: make pulsar WORKLOAD=broker-crash.
pulsar:
	@scripts/provide java python3
	rm -rf target/pulsar
	tools/audit/audit run tools/audit/workloads/$(WORKLOAD).json --out target/pulsar \
		--init '$(CURDIR)/tools/peers/pulsar/init --profile fast-failover'

## Time the stock clients' ordinary calls, such as a subscribe or a seek, beside Apache Pulsar.
calls: build
	@tests/cases/build
	PATH=$(CURDIR)/target/tools:$(CURDIR)/target/tools/go/bin:$$PATH tools/calls/compare \
		'$(CURDIR)/target/release/ledgerline cluster init' tools/peers/pulsar/init

## Time transactions beside Apache Pulsar.
transactions: build
	@scripts/provide java python3
	PATH=$(CURDIR)/target/tools:$$PATH tools/peers/transactions/compare --kill 5 target/release/ledgerline pulsar pulsar-batched

## Put Ledgerline, Kafka and NATS under the same load. It wants a quiet machine with 32 cores.
SERVER_CORES = $(shell cores=$$(nproc); echo $$((cores < 16 ? (cores + 1) / 2 : 8)))
SERVER_CPUS ?= 0-$(shell echo $$(($(SERVER_CORES) - 1)))
CLIENT_CPUS ?= $(SERVER_CORES)-$(shell echo $$(($$(nproc) - 1)))
peers: build
	@scripts/provide java go python3
	rm -rf target/peers
	PATH=$(CURDIR)/target/tools:$(CURDIR)/target/tools/go/bin:$$PATH tools/peers/others/compare \
		target/release/ledgerline target/peers $(SERVER_CPUS) $(CLIENT_CPUS) --tools target/tools/peers
	PATH=$(CURDIR)/target/tools:$$PATH tools/peers/streams/compare target/release/ledgerline kafka kafka-fsync \
		--server-cpus $(SERVER_CPUS) --client-cpus $(CLIENT_CPUS)

## Time Ledgerline against the least that any durable broker must do. It wants a quiet machine with 32 cores.
bench: build
	@scripts/provide java python3
	export PATH=$(CURDIR)/target/tools:$$PATH; status=0; \
	for tool in yardstick/ratio 'yardstick/ratio --shape few-sockets' peers/streams/compare; do \
		tools/$$tool target/release/ledgerline --server-cpus $(SERVER_CPUS) --client-cpus $(CLIENT_CPUS) || status=1; \
	done; exit $$status

yardstick: bench

## Draw the plots of the journal and the manual again.
plots:
	@scripts/provide matplotlib
	target/tools/matplotlib/bin/python scripts/plot

## Check the dependencies' licences and sources, and look them up in the RustSec database, which is fetched from GitHub.
advisories:
	@scripts/provide cargo-deny
	target/tools/bin/cargo-deny --locked check

## List these targets.
help:
	@awk '/^## / { text = substr($$0, 4) } /^[a-z-]+:/ && text { sub(/:.*/, ""); printf "%-14s %s\n", $$0, text; text = "" }' Makefile

# In a folder of its own, it need not wait for a build.
## Check the formatting, and deny every warning of clippy, rustdoc, ruff and mypy.
lint: tools
	scripts/provide linters
	scripts/lint-python
	cargo fmt --all --check
	cargo clippy --target-dir target/lint --workspace --all-targets --locked -- -D warnings
	RUSTDOCFLAGS="-D warnings" cargo doc --target-dir target/lint --workspace --no-deps --locked --keep-going

tools:
	@scripts/provide compiler etcd
