# Needs Debian and Rust. Each target fetches whatever else it needs.

.PHONY: build test soak replay demo lint tools

## Build target/release/ledgerline.
build: tools
	cargo build --release --locked -p ledgerline

## Run every test: unit, simulated, and real processes under the official Java client.
test: tools
	scripts/provide java
	cargo test --workspace --locked --no-fail-fast

## Simulate fresh seeds on every core, and print how often each fault and rare branch was reached.
SEEDS ?= 100000
soak: tools
	cargo run --profile soak --locked -p sim -- --seeds $(SEEDS)

## Print the whole trace of one seed: make replay SEED=7.
replay: tools
	cargo run --quiet --profile soak --locked -p sim -- --replay $(SEED)

## Run a small Harbormesh on this machine, and kill a broker half-way.
demo: build
	@scripts/demo

## Check the formatting, and deny every clippy warning.
lint: tools
	scripts/provide linters
	cargo fmt --all --check
	cargo clippy --workspace --all-targets --locked -- -D warnings

tools:
	@scripts/provide compiler etcd
