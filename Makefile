# Each target installs what it lacks on a Debian machine. See scripts/install-tools.
export PATH := $(HOME)/.cargo/bin:$(PATH):/usr/sbin:/sbin

PACKAGES := $(wildcard clients/typescript/package.json)

.PHONY: build test lint demo build-tools test-tools

build: build-tools
	cargo build --release --locked

test: lint
	cargo test --workspace --locked --no-fail-fast
	$(if $(PACKAGES),cd clients/typescript && npm test)

lint: test-tools
	cargo fmt --all --check
	cargo clippy --workspace --all-targets --locked -- -D warnings

build-tools:
	@scripts/install-tools build

test-tools:
	@scripts/install-tools test
