# Each target installs what it lacks on a Debian machine. See scripts/install-tools.
export PATH := $(CURDIR)/target/tools/bin:$(CURDIR)/target/node/node_modules/.bin:$(HOME)/.cargo/bin:$(PATH):/usr/sbin:/sbin

.PHONY: build test clients networks packages dependencies simulate mutants audit demo
.PHONY: lint formatting clippy rustdoc mutant-patches build-tools lab-tools test-tools

build: lab-tools
	cargo build --release --locked

test: test-tools
	@scripts/test

# The TypeScript and C# clients, with their tests. Each is built only if its sources have changed.
clients: clients/typescript/dist/built target/csharp/Decant.Tests.exe

clients/typescript/dist/built: $(shell find $(addprefix clients/typescript/,src test *.json))
	cd clients/typescript && npm run -s build
	touch $@

target/csharp/Decant.Tests.exe: $(shell find clients/csharp -name '*.cs' -o -name build)
	clients/csharp/build

packages: test-tools
	scripts/check-packages

dependencies: test-tools
	scripts/check-dependencies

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

lint: formatting clippy rustdoc mutant-patches

formatting: test-tools
	cargo fmt --all --check

clippy: test-tools
	cargo clippy --workspace --all-targets --locked -- -D warnings

rustdoc: test-tools
	RUSTDOCFLAGS=-Dwarnings cargo doc --workspace --no-deps --locked

mutant-patches:
	scripts/mutants --check

build-tools:
	@scripts/install-tools build

lab-tools:
	@scripts/install-tools lab

test-tools:
	@scripts/install-tools test
