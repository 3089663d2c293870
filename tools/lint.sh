#!/usr/bin/env bash
# Formatters and linters on all code, and the type checker on Python outside the tests.
# clang-tidy takes far longer, and tidy.py runs it.
set -euo pipefail
cd "$(dirname "$0")/.."

files() { git ls-files -z -- "$@"; }

files '*.cc' '*.h' | xargs -0 clang-format-19 --dry-run --Werror
files '*.sh' .ci/run | xargs -0 shellcheck
tools/lint-javascript.sh
build/python/bin/ruff format --check .
build/python/bin/ruff check .
files 'tools/*.py' '.ci/*.py' | xargs -0 -r build/python/bin/mypy
