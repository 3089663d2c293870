#!/usr/bin/env bash
# Installs stock MongoDB clients into build/, and runs each against real sets. Arguments go to
# pytest.
set -euo pipefail
cd "$(dirname "$0")/../.."

[[ -n ${UNDERWAY:-} ]] || make underway
tools/clients-env.sh

export NODE_PATH=$PWD/build/clients/node_modules
export PATH=$NODE_PATH/.bin:$PWD/build/node/bin:$PWD/build/mongo-tools/bin:$PATH
export PYTHONPATH=tests/e2e/support:tests/faults:tests/known
build/python/bin/python -m pytest -q tests/clients/scenarios.py "$@"
