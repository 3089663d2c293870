# Every target installs what it is missing. SANITIZE=asan or tsan builds and tests in build/asan or
# build/tsan instead.
SANITIZE ?=
PREFIX ?= /usr/local
BUILD := build$(if $(SANITIZE),/$(SANITIZE))
PYTHON := build/python/bin/python
# Each end-to-end test runs a whole set.
TEST_JOBS ?= $(shell echo $$(( ($$(nproc) + 3) / 4 )))

export UNDERWAY := $(CURDIR)/$(BUILD)/underway
export TSAN_OPTIONS := halt_on_error=1 intercept_memcmp=0 history_size=7 suppressions=$(CURDIR)/tests/tsan.supp

.PHONY: underway configure programs python test test-unit test-e2e test-known lint demo compare install package clean

underway: configure
	cmake --build $(BUILD) --target underway

configure:
	@tools/install-packages.sh build
	@cmake -S . -B $(BUILD) -G Ninja -DSANITIZE=$(SANITIZE) >/dev/null

programs: configure
	cmake --build $(BUILD)

python:
	@tools/python-env.sh

test: test-unit test-e2e

test-unit: programs
	ctest --test-dir $(BUILD) --output-on-failure --no-tests=error -j $(TEST_JOBS)

test-e2e: underway python
	@tools/install-packages.sh browser
	$(PYTHON) -m pytest -q -n $(TEST_JOBS) --dist worksteal --durations=10 $(TESTS)

# The README's known issues. Each test must fail.
test-known: underway python
	$(PYTHON) -m pytest -q -n $(TEST_JOBS) tests/known

lint: configure python
	@tools/install-packages.sh lint
	tools/lint.sh

demo: underway
	rm -rf build/demo
	$(UNDERWAY) demo --dir build/demo

compare: underway python
	$(PYTHON) tools/compare.py $(COMPARE)

install: underway
	cmake --install $(BUILD) --strip --prefix $(PREFIX)

package: underway
	cd $(BUILD) && cpack

clean:
	rm -rf build
