# Each target installs what it lacks on a Debian machine. See scripts/install-tools.
export PATH := $(CURDIR)/target/node/node_modules/.bin:$(HOME)/.cargo/bin:$(PATH):/usr/sbin:/sbin

.PHONY: build test networks packages simulate mutants audit lint demo build-tools lab-tools test-tools

build: lab-tools
	cargo build --release --locked

test: lint
	cargo test --workspace --locked --no-fail-fast
	scripts/check-laptop
	cd clients/typescript && npm test
	clients/csharp/build && mono target/csharp/Decant.Tests.exe
	target/debug/decant-lab run workloads/smoke.toml --report target/smoke.json

packages: test-tools
	scripts/check-packages

networks: test-tools
	cargo test --locked -p decant-e2e --test networks -- --include-ignored --nocapture

demo: build-tools
	cargo run --release --locked --package arcade --example demo

simulate: build-tools
	cargo run --release --locked -p decant-sim -- sweep 100000

mutants: build-tools
	scripts/mutants

audit: lab-tools
	cargo build --release --locked -p audit-game -p decant-cli
	python3 -m unittest testing.audit.check.test_planted
	python3 -m testing.audit run $(AUDIT)

lint: test-tools
	cargo fmt --all --check
	cargo clippy --workspace --all-targets --locked -- -D warnings
	RUSTDOCFLAGS=-Dwarnings cargo doc --workspace --no-deps --locked
	scripts/mutants --check

build-tools:
	@scripts/install-tools build

lab-tools:
	@scripts/install-tools lab

test-tools:
	@scripts/install-tools test
