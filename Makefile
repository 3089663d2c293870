# Every target installs what it is missing. SANITIZE=asan or tsan builds and tests in build/asan or
# build/tsan instead.
SANITIZE ?=
BASE ?= HEAD
PREFIX ?= /usr/local
BUILD := build$(if $(SANITIZE),/$(SANITIZE))
PYTHON := build/python/bin/python
CORES := $(shell nproc)
# An end-to-end test runs a whole set, but mostly waits for it. A sanitizer makes it wait less.
TEST_JOBS ?= $(shell echo $$(( ($(CORES) * $(if $(SANITIZE),3,5) + 5) / 8 )))
UNIT_JOBS ?= $(shell echo $$(( ($(CORES) + 3) / 4 )))
PYTEST := $(PYTHON) -m pytest -q -n $(TEST_JOBS)
# Several runs of make may share a build directory, which CMake and ninja do not allow for.
LOCKED := flock $(BUILD)

export UNDERWAY := $(CURDIR)/$(BUILD)/underway
export TSAN_OPTIONS := halt_on_error=1 intercept_memcmp=0 history_size=7 suppressions=$(CURDIR)/tests/tsan.supp
# With these, clones in different folders share the compiler's cache.
export CCACHE_BASEDIR := $(CURDIR)
export CCACHE_NOHASHDIR := 1

.PHONY: underway configure programs python mongodb rclone promtool older-release setup test test-unit test-e2e test-known \
  test-changed test-clients lint lint-quick tidy demo compare tuned install package clean

underway: configure
	$(LOCKED) cmake --build $(BUILD) --target underway

configure:
	@tools/install-packages.sh build
	@mkdir -p $(BUILD)
	@$(LOCKED) cmake -S . -B $(BUILD) -G Ninja -DSANITIZE=$(SANITIZE) >/dev/null

programs: configure
	$(LOCKED) cmake --build $(BUILD)

python:
	@tools/python-env.sh

# The mirror's tests run against it. Without micromamba they look for mongod on PATH.
mongodb:
	@tools/mongodb-env.sh

# A test runs the manual's recipe for object stores with it.
rclone:
	@tools/rclone-env.sh

# A test checks the alert rules with it.
promtool:
	@tools/promtool-env.sh

older-release:
	@tools/older-release.sh 0.6.1 >/dev/null
	@tools/older-release.sh 0.6.0 >/dev/null

# Installs all that the checks need, so that they can then run side by side.
setup: python mongodb rclone promtool
	tools/install-packages.sh build lint browser
	tools/node-env.sh tools/javascript javascript
	tools/clients-env.sh

test: test-unit test-e2e

# SUITES names programs, such as store_test. Without it, all of them run.
test-unit: configure
	$(LOCKED) cmake --build $(BUILD) $(if $(SUITES),--target $(SUITES))
	ctest --test-dir $(BUILD) --output-on-failure --no-tests=error --timeout 1800 -j $(UNIT_JOBS) \
	  $(if $(SUITES),-R '^($(subst $() ,|,$(SUITES:_test=)))(_[0-9])?$$')

# TESTS names files or folders, and MARKS is an expression of pytest's marks. Without it, the timed
# tests run last, by themselves. pytest exits with 5 if a pass has no test.
test-e2e: underway python mongodb rclone promtool older-release
	@tools/install-packages.sh browser
ifeq ($(MARKS),)
	$(PYTEST) --durations=10 --save-longest=$(BUILD)/longest.txt -m "not timed" $(TESTS) || [ $$? = 5 ]
	$(PYTEST) --durations=10 -m timed $(TESTS) || [ $$? = 5 ]
else
	$(PYTEST) --durations=10 -m "$(MARKS)" $(TESTS)
endif

# Only what differs from the commit BASE is tested. tools/affected.py picks the tests.
test-changed: configure python
	$(PYTHON) tools/affected.py $(BUILD) $(BASE) | xargs -r -L1 $(MAKE) --no-print-directory

# The known issues. Each test must fail.
test-known: underway python
	$(PYTEST) tests/known

test-clients: underway
	tests/clients/run.sh -n $(UNIT_JOBS)

lint: lint-quick tidy

lint-quick: python
	@tools/install-packages.sh lint
	tools/lint.sh

tidy: configure python
	@tools/install-packages.sh lint
	git ls-files -z '*.cc' | xargs -0 $(PYTHON) -u tools/tidy.py

demo: underway
	rm -rf build/demo
	$(UNDERWAY) demo --dir build/demo

compare: underway python
	$(PYTHON) tools/compare.py $(COMPARE)

# A faster binary, build/tuned/underway, which takes much longer to build.
tuned:
	tools/tuned-build.sh

install: underway
	$(LOCKED) cmake --install $(BUILD) --strip --prefix $(PREFIX)

package: underway
	$(LOCKED) env --chdir=$(BUILD) cpack

clean:
	rm -rf build
