# `make` builds, `make demo` runs the main job, and `make install PREFIX=P` installs.
#
# $(BUILD)/{lib,include,share} is laid out as it will be installed. Each build.mk
# adds its files there to PARTS, and its own checks to LINTS.

VERSION := 0.7.0
ABI     := 0

PREFIX ?= /usr/local
BUILD  ?= build
KEDGE  ?= bin/kedge
OBJ    := $(BUILD)/obj

GO     ?= go
PYTHON ?= /usr/bin/python3
include client/compilers.mk

RACE   ?=
# Packages tested at once. Most start several clusters.
TEST_JOBS ?= $(shell n=$$(nproc); echo $$((n < 4 ? n : n < 16 ? 4 : n / 4)))
# The scripts that `make test` runs, and how many at once. They mostly wait. Some Go tests measure pauses, so the scripts start after those.
# The CI also runs the few that -short leaves out.
SCRIPTS ?= -short test/e2e
SCRIPT_JOBS ?= $(shell echo $$(($$(nproc) * 3 / 2)))
PLANT_JOBS ?= $(shell echo $$((($$(nproc) + 1) / 2)))

.DEFAULT_GOAL := all
.DELETE_ON_ERROR:
.PHONY: all demo install test test-go test-sim test-scripts test-privileged test-upgrade test-faults test-planted lint lint-go lint-shell needs clean FORCE

PARTS :=
LINTS := lint-go lint-shell
include $(sort $(wildcard client/*/build.mk packaging/*.mk test/packaging/*.mk))

all: $(KEDGE) $(PARTS)
	$(if $(LEFT_OUT),@echo "$(LEFT_OUT)")

# Go knows best whether the binary is stale, and leaves it alone if not.
$(KEDGE): FORCE
	CGO_ENABLED=1 $(GO) build -o $@ ./cmd/kedge

demo: $(KEDGE)
	$(KEDGE) demo

# $(call stage,DIR) copies every part into DIR. It does not touch a file that is
# unchanged, so installing again never disturbs a running job.
define stage
	install -C -D -m 755 $(KEDGE) "$(1)/bin/kedge"
	@set -e; for part in $(PARTS:$(BUILD)/%=%); do \
	  from="$(BUILD)/$$part" to="$(1)/$$part"; \
	  if [ -L "$$from" ]; then \
	    mkdir -p "$${to%/*}"; \
	    [ "$$(readlink "$$to")" = "$$(readlink "$$from")" ] || ln -sf "$$(readlink "$$from")" "$$to"; \
	  else install -C -D -m 644 "$$from" "$$to"; fi; \
	done
endef

install: all
	$(call stage,$(DESTDIR)$(PREFIX))

needs:
	@.ci/missing | sed 's/^/Some tests will be skipped without the package /'

test:
	$(MAKE) test-go
	$(MAKE) test-sim
	$(MAKE) test-scripts

# A program with the race detector sleeps for a second as it exits, and the tests start hundreds. The longest packages start first.
test-go: needs all
	GORACE="atexit_sleep_ms=0 $$GORACE" $(GO) test -exec $(CURDIR)/test/run/sandbox $(RACE) -p $(TEST_JOBS) -count=1 -timeout 14m \
	  $$($(GO) list ./internal/adapt/watched ./test/... ./... | grep -v /lab/sim$$)

# The simulation runs on one thread, so it has no races, and the detector would take ten times as long over it.
test-sim:
	$(GO) test -exec $(CURDIR)/test/run/sandbox -count=1 ./internal/lab/sim

test-scripts:
	$(GO) run ./test/run -j $(SCRIPT_JOBS) $(SCRIPTS)

test-privileged test-upgrade: test-%:
	$(GO) run ./test/run -j $(SCRIPT_JOBS) test/$*

# Some fault scenarios of every family, or with FAULTS= all but the soaks. They judge pauses, so each gets four cores. Needs root.
FAULTS ?= damage shrink shrink-diskless shrink-troubled hand-over-kill hand-over hand-over-diskless read-ahead read-ahead-reshard \
  grey-two-racks grey-loss-5 grey-thin grey-flapping grey-deaf grey-all-thin lasting-cut-rack lasting-dead-disk lasting-refused-node \
  smooth smooth-diskless diskless-tight diskless-repair kill-rack freeze-agent freeze-leader cut-rack wipe-rack old-disk-rack power-cut \
  kill-store full-store two-racks one-rack rows row-stays-down repair loss-in-repair outputs full-cap purge operator recover fork unrestored pins exit-status bad-node set-up fewer-nodes silence-after-stalls hung-disk \
  keeper-job keeper-job-troubled full-nodes lent-cores reshard by-value thinning-steps blow-ups watch third-power-cut third-diskless
test-faults: all
	test/run/sandbox bin/kedge chaos run --parallel $(TEST_JOBS) $(FAULTS)

# Each planted bug must be caught. Needs root.
test-planted:
	awk '$$1 == "plant" { print FILENAME, $$2 }' internal/lab/*/plant.sh | xargs -P $(PLANT_JOBS) -L 1 test/run/sandbox bash

lint: $(LINTS)

lint-go:
	golangci-lint run --allow-parallel-runners ./...

SCRIPT_DIRS := test/e2e test/privileged test/upgrade test/lib test/packaging/sites
lint-shell:
	shellcheck --norc .ci/run .ci/missing test/run/install-commit test/run/sandbox test/run/stall $$(git ls-files '*.sh' '*.sbatch' $(SCRIPT_DIRS:%=':!%'))
	find $(SCRIPT_DIRS) -name '*.sh' | xargs -P $(TEST_JOBS) -n 50 shellcheck --severity warning

clean:
	rm -rf bin $(BUILD) dist
