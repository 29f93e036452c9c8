# Everything is built in the release profile, so RocksDB is compiled once.
export PATH := $(or $(CARGO_HOME),$(HOME)/.cargo)/bin:$(PATH)

.PHONY: build test demo prerequisites

build: prerequisites
	cargo build --release --locked --workspace

test: build
	cargo fmt --all --check
	cargo clippy --release --locked --workspace --all-targets -- -D warnings
	cargo test --release --locked --workspace

demo: build
	@scripts/demo

prerequisites:
	@scripts/install-prerequisites
