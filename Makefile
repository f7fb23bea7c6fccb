# Needs Debian and Rust. Each target fetches whatever else it needs.

.PHONY: build bench test soak replay model fuzz fuzz-guided demo drills lint tools

## Build target/release/ledgerline.
build: tools
	cargo build --release --locked -p ledgerline

## Run every test: unit, simulated, and real processes under stock clients.
test: tools
	scripts/provide java python go chromium promtool
	cargo test --workspace --locked --no-fail-fast

## Simulate fresh seeds on every core, and print how often each fault and rare branch was reached.
SEEDS ?= 100000
soak: tools
	cargo run --profile soak --locked -p sim -- --seeds $(SEEDS)

## Print the whole trace of one seed: make replay SEED=7.
replay: tools
	cargo run --quiet --profile soak --locked -p sim -- --replay $(SEED)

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
	FUZZ_TARGET=$(TARGET) target/tools/bin/cargo-fuzz run --fuzz-dir crates/fuzz/guided --target-dir target/guided \
		--sanitizer none --debug-assertions guided target/corpus/$(TARGET) -- -max_total_time=$(FUZZ_SECONDS) -len_control=0 -timeout=20

## Run a small Harbormesh on this machine, and kill a broker half-way.
demo: build
	@scripts/demo

## Rehearse every failure three times under load, and hold it to its limits: make drills DRILLS=broker-crash.
drills: build
	target/release/ledgerline drill $(DRILLS)

## Find the highest rate within the latency gate, and print it for each server core.
bench: build
	@scripts/provide python3
	@scripts/bench headline

## Check the formatting, and deny every clippy warning.
lint: tools
	scripts/provide linters
	cargo fmt --all --check
	cargo clippy --workspace --all-targets --locked -- -D warnings

tools:
	@scripts/provide compiler etcd
