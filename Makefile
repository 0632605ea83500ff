# Tools that cannot be installed system-wide go here.
TOOLS := $(CURDIR)/.cache
TARGET := $(abspath $(or $(CARGO_TARGET_DIR),target))
WEED ?= $(TOOLS)/seaweedfs/bin/weed
# Root runs PostgreSQL as other users, who may be unable to enter the checkout.
CONDA_POSTGRESQL ?= $(if $(filter 0,$(shell id -u)),/var/cache/bunting,$(TOOLS))/conda-postgresql
# The binary finds PostgreSQL in both of these directories.
POSTGRESQL_18 := $(if $(filter 0,$(shell id -u)),/var/cache,$(HOME)/.cache)/bunting/postgresql-18
# The tests whose subject differs between major versions, and the main faults. `test` repeats them on 18.
VERSION_SPECIFIC_TESTS := package(/^pg-/) | package(compute-host) | package(fuzz) | binary_id(/^bunting::(compute|exactness|storage|undo_scenarios|undo_schema)$$/) \
	| test(/^promises_hold_while_(computes|log_disks|many_nodes)_fail$$/) | test(/^dense_rows_are_exact/) | test(rolling_upgrade) | test(replica_consistency::) | test(/^pooled_/)
# The wraparound of the other undo scenarios runs only on 15.
REPEATED_TESTS := ($(VERSION_SPECIFIC_TESTS)) - (binary(undo_scenarios) & test(/^wraparound::/) - test(version_18))
# The upgrade tests build the previous release from the history, which a shallow clone lacks.
HAS_HISTORY = $(shell scripts/build-earlier-release --check && echo true)
RUNNABLE_TESTS = $(if $(or $(and $(BUNTING_TEST_EARLIER_BINARY),$(BUNTING_TEST_PREVIOUS_BINARY)),$(HAS_HISTORY)),all(),not test(/earlier_release::|earlier_hosts::|^conversion::|the_earlier_release|the_previous_release|rolling_upgrade/))
# The integration tests that start no cluster. Naming them spares `check` the build of the others.
CHECK_TARGETS := $(foreach path,$(filter-out crates/bunting/%,$(wildcard crates/*/tests/*.rs crates/*/tests/*/main.rs)), \
	--test $(basename $(notdir $(path:/main.rs=))))
CORE_COUNT := $(shell nproc)
IS_PARALLEL := $(shell test $(CORE_COUNT) -ge 16 && echo true)
# The longest tests use more cores than they count as, so a quarter of the cores stays unassigned (journal/test-loop.md).
export NEXTEST_TEST_THREADS ?= $(shell expr $(CORE_COUNT) - $(CORE_COUNT) / 4)
CONSOLE := crates/controller/console
export PATH := $(TOOLS)/bin:$(TOOLS)/prometheus/usr/bin:$(TOOLS)/postgresql/usr/lib/postgresql/15/bin:$(PATH)
FAKETIME := usr/lib/$(shell uname -m)-linux-gnu/faketime/libfaketime.so.1
export BUNTING_FAKETIME_LIBRARY ?= $(firstword $(wildcard /$(FAKETIME)) $(TOOLS)/faketime/$(FAKETIME))

# Runs the command $(1), and no other installation meanwhile: `.ci/run` overlaps `lint` and `test`.
run_installation = mkdir -p $(TOOLS) && { flock 8 && { $(1); }; } 8>$(TOOLS)/installation.lock

# Installs into $(1) the major version $(2) and the packages $(3). The minor version is one whose
# regression tests the distribution has.
install_conda_postgresql = { versions=$$(scripts/fetch-postgresql-tests --list-versions $(2)) && \
	scripts/install-conda-packages $(1) "postgresql ==$$(echo "$$versions" | sed 's/|/|==/g')" $(3); }

.PHONY: test-setup abi all build demo check test test-tools test-binaries earlier-release test-on-15 test-on-18 test-documentation test-18 postgresql-18 test-conda test-cuts test-undo test-seaweedfs fixture simulate plant-bugs test-retention-full lint postgresql chromium console-tools nextest fault-test faketime prometheus package

all: build postgresql-18

build: postgresql
	cargo build --release --locked --package bunting

package: build
	scripts/build-package $(TARGET)/release/bunting $(TARGET)

demo: build
	scripts/demo $(TARGET)/release/bunting

# The unit, model and stock-server tests.
check: postgresql nextest
	cargo nextest run --workspace --locked --lib --bins $(CHECK_TARGETS) \
		-E 'not (package(bunting) & kind(test))'

test:
	$(MAKE) --no-print-directory $(if $(IS_PARALLEL),--jobs) test-setup
	$(MAKE) --no-print-directory --keep-going --jobs=1 --assume-old=test-setup test-documentation test-on-15 test-on-18

test-tools: postgresql postgresql-18 nextest faketime chromium prometheus

test-binaries:
	cargo test --workspace --locked --no-run

earlier-release:
	$(if $(HAS_HISTORY),test -n "$$BUNTING_TEST_EARLIER_BINARY" || scripts/build-earlier-release earliest,true)

.PHONY: previous-release
previous-release:
	$(if $(HAS_HISTORY),test -n "$$BUNTING_TEST_PREVIOUS_BINARY" || scripts/build-earlier-release previous,true)

# The writeback of the builds' gigabytes would stall the first tests' disk writes.
test-setup: test-tools test-binaries earlier-release previous-release
	sync

test-on-15: test-setup
	cargo nextest run --workspace --locked -E '$(RUNNABLE_TESTS)'

test-on-18: test-setup
	BUNTING_TEST_POSTGRES_VERSION=18 cargo nextest run --workspace --locked -E '($(REPEATED_TESTS)) & $(RUNNABLE_TESTS)'

test-documentation: test-binaries
	cargo test --workspace --locked --doc

test-18: test-setup
	BUNTING_TEST_POSTGRES_VERSION=18 cargo nextest run --workspace --locked -E '$(RUNNABLE_TESTS)'

# The storage suite on a second build, linked against an older glibc.
# The selection of packages equals that of `test`, so nothing is rebuilt.
test-conda: postgresql nextest
	@test -x $(CONDA_POSTGRESQL)/bin/postgres || $(call install_conda_postgresql,$(CONDA_POSTGRESQL),15)
	BUNTING_PG_CONFIG=$(CONDA_POSTGRESQL)/bin/pg_config \
		cargo nextest run --workspace --locked --test storage

test-cuts: postgresql
	BUNTING_TEST_CUT_COUNT=$(or $(CUT_COUNT),200) cargo test --locked --package bunting --test exactness -- --nocapture any_cut

# Generated undos against a twin branch. Each run takes new seeds, unless SEED names the first.
test-undo: postgresql
	BUNTING_TEST_SEED=$(or $(SEED),$$(date +%s)000) BUNTING_TEST_CASE_COUNT=$(or $(CASE_COUNT),1000) \
		cargo test --locked --package bunting --test recovery -- --nocapture undo_twin

test-seaweedfs: postgresql
	test -x $(WEED) || scripts/install-conda-packages $(TOOLS)/seaweedfs seaweedfs
	BUNTING_TEST_WEED=$(WEED) cargo test --locked --package bunting --test main_job restores_during_load

fault-test: build faketime
	$(TARGET)/release/bunting fault-test --tenants 10 --rate 1000 --rounds 2 --restarts 2000 --replica-reads

# Stores a stopped cluster as the fixture of a new format version: make fixture VERSION=4-killed
# VERSION=4-stopped stops it cleanly. BUNTING_TEST_FIXTURE_BINARY names another binary that writes it.
fixture: postgresql
	BUNTING_TEST_NEW_FIXTURE=$(VERSION) cargo test --locked --package bunting --test service later_format_versions

simulate:
	cargo run --release --locked --package simulation -- --seed-count $(or $(SEED_COUNT),145000) --thread-count $$(nproc)

plant-bugs:
	scripts/plant-bugs
	scripts/plant-retention-bugs

# About an hour and 15 GB of disk. TEST selects tests by name.
test-retention-full: postgresql
	BUNTING_TEST_FULL_SIZE=1 cargo test --locked --package bunting --test retention -- --nocapture --test-threads 1 $(TEST)

lint: postgresql postgresql-18 console-tools
	cargo fmt --all --check
	cargo clippy --workspace --all-targets --locked -- -D warnings
	scripts/generate-abi check $(POSTGRESQL_18)/bin/pg_config
	scripts/lint-test-clients
	npm --prefix $(CONSOLE) run --silent lint

# Regenerates the bindings in crates/pg-abi after a change of items.txt or headers.h.
abi:
	scripts/generate-abi write

postgresql:
	@$(call run_installation,scripts/install-postgresql $(TOOLS)/postgresql)

postgresql-18:
	@$(call run_installation,test -x $(POSTGRESQL_18)/bin/postgres || $(call install_conda_postgresql,$(POSTGRESQL_18),18,pgvector postgis))

faketime:
	@$(call run_installation,test -e $(BUNTING_FAKETIME_LIBRARY) || scripts/unpack-packages $(TOOLS)/faketime libfaketime)

prometheus:
	@$(call run_installation,test -x $(TOOLS)/prometheus/usr/bin/prometheus || scripts/unpack-packages $(TOOLS)/prometheus prometheus)

chromium:
	@$(call run_installation,scripts/install-chromium $(TOOLS))

console-tools:
	@$(call run_installation,scripts/install-test-clients node >/dev/null)
	@npm --prefix $(CONSOLE) ci --silent --no-audit --no-fund --ignore-scripts

nextest:
	@cargo nextest --version >/dev/null 2>&1 || \
		cargo install --locked --root $(TOOLS) cargo-nextest@0.9.143
