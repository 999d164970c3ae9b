# `check` and `lint` install nothing. The targets that do depend on `*-tools`, which lists what a
# Debian machine lacks and then installs it. See scripts/install-tools and CONTRIBUTING.md.
export PATH := $(CURDIR)/target/tools/bin:$(CURDIR)/target/node/node_modules/.bin:$(HOME)/.cargo/bin:$(PATH):/usr/sbin:/sbin

.PHONY: cpp-client cpp-lint kubernetes chart-lint python-lint lint-pages links
.PHONY: build check test clients networks packages dependencies simulate mutants audit known-issues demo figures
.PHONY: lint formatting clippy rustdoc mutant-patches build-tools lab-tools test-tools

# Link-time optimization generates a whole node anew for each program, so this builds only these two.
build: lab-tools
	cargo build --release --locked --bin decant --bin decant-lab

# The protocol's own tests, the simulator and the model. They start no process and need no root.
check: lint
	cargo test --locked --no-fail-fast -p decant-core -p decant-sim -p decant-model

test: test-tools
	@scripts/test

# The TypeScript and C# clients, with their tests. Each is built only if its sources have changed.
clients: clients/typescript/dist/built target/csharp/Decant.Tests.exe examples/arcade/web/dist/built

# The CMake package of the client for C and C++. It is installed if CPP_PREFIX names a folder.
CPP_PROFILE := dev
cpp-client:
	cmake -S clients/cpp -B target/cpp -DDECANT_CARGO_PROFILE=$(CPP_PROFILE) --log-level=WARNING
	CARGO_PROFILE_DEV_OPT_LEVEL=0 CARGO_PROFILE_DEV_DEBUG=0 CARGO_INCREMENTAL=0 cmake --build target/cpp
	$(if $(CPP_PREFIX),cmake --install target/cpp --prefix "$(CPP_PREFIX)")

# The demo's page, with its copy of the library.
examples/arcade/web/dist/built: clients/typescript/dist/built $(wildcard examples/arcade/web/*.*)
	clients/typescript/node_modules/.bin/tsc --project examples/arcade/web
	cp -R clients/typescript/dist/src/. $(@D)/decant-client
	touch $@

lint-pages:
	clients/typescript/node_modules/.bin/eslint --config clients/typescript/eslint.pages.js \
		$(addprefix examples/arcade/web/,board.ts main.ts) $(addprefix crates/admin/dashboard/,tail.js top.js) \
		crates/schema/tests/clients/mirror.mts testing/e2e/tests/clients/watchers/watcher.mts \
		$(addprefix testing/peers/,colyseus/views.js report.ts rig/generator.ts rig/generators.ts)
	clients/typescript/node_modules/.bin/tsc --project testing/peers
	node --test testing/peers/rig/figures.test.js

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

tools := $(CURDIR)/target/tools
python := PYTHONPATH=$(tools)/python python3

# The Helm chart under traffic, on a real control plane. It needs root, and takes fifteen minutes.
pod-programs := --release -p decant-cli -p decant --bin decant --example counter
kubernetes:
	@scripts/install-tools kubernetes
	cargo build --locked $(pod-programs)
	previous=$$(scripts/build-previous $(pod-programs)) && PREVIOUS=$$previous \
	PATH="$(tools)/etcd:$(tools)/kubernetes/bin:$$PATH" $(python) -m testing.kubernetes $(STORIES)

# These three need `test-tools`.
chart-lint:
	helm lint --strict deploy/kubernetes --values testing/kubernetes/front.yaml --set autoscaling.maxReplicas=9
	helm lint --strict deploy/kubernetes --values testing/kubernetes/balancer.yaml

cpp-lint:
	clang-format --style=file:clients/cpp/.clang-format --dry-run --Werror $(wildcard clients/cpp/tests/*.c) \
		$(shell find clients/cpp crates/schema/tests -name '*.[ch]pp')
	clang-tidy --quiet clients/cpp/tests/game_loop.hpp -- -std=c++17 -Iclients/cpp/include
	clang-tidy --quiet clients/cpp/tests/plain.c -- -Iclients/cpp/include

python-lint:
	$(tools)/python/bin/ruff format --check
	$(tools)/python/bin/ruff check
	$(python) -m mypy

links:
	python3 testing/links.py

demo:
	@scripts/install-tools demo
	$(MAKE) examples/arcade/web/dist/built
	cargo run --release --locked --package arcade --example demo

# Writes the tables of docs/benchmarks.md and testing/figures/tables.md, also if a run fails. `FIGURES="drain-one --runs 1"` chooses less.
figures: build
	target/release/decant-lab figures run $(FIGURES); ran=$$?; target/release/decant-lab figures write && exit $$ran

simulate: build-tools
	cargo run --release --locked -p decant-sim -- sweep 100000

mutants: build-tools
	scripts/mutants

audit: lab-tools
	cargo build --release --locked -p audit-game -p decant-cli
	python3 -m unittest $(addprefix testing.audit.check.test_,planted rewinds services shares)
	python3 -m testing.audit run $(AUDIT)

# The open bugs, on real processes. Each is expected to fail. `CASES="zones --controls"` chooses.
known-issues: test-tools
	$(MAKE) clients
	testing/cases/build
	python3 testing/cases/run.py $(CASES)

lint: formatting clippy rustdoc mutant-patches

# The tests of real clusters look at etcd with a library that is built with protoc.
ifeq ($(shell command -v "$${PROTOC:-protoc}"),)
unlinted := arcade decant-directory decant-e2e decant-harness decant-lab
endif
linted := --workspace $(addprefix --exclude ,$(unlinted))

formatting:
	cargo fmt --all --check

clippy:
	$(if $(unlinted),@echo "NOTE: without protoc these packages are not linted: $(unlinted)")
	cargo clippy $(linted) --all-targets --locked -- -D warnings

rustdoc:
	RUSTDOCFLAGS=-Dwarnings cargo doc $(linted) --no-deps --locked

mutant-patches:
	scripts/mutants --check

build-tools:
	@scripts/install-tools build

lab-tools:
	@scripts/install-tools lab

test-tools:
	@scripts/install-tools test
