#!/usr/bin/env bash
# Installs stock MongoDB clients into build/, and runs each against real sets. Arguments go to
# pytest. The database tools come from conda-forge where micromamba is installed, and otherwise
# must be on PATH.
set -euo pipefail
cd "$(dirname "$0")/../.."

[[ -n ${UNDERWAY:-} ]] || make underway
tools/python-env.sh
tools/node-env.sh tests/clients clients
if [[ ! -x build/mongo-tools/bin/mongodump ]] && command -v micromamba >/dev/null; then
  micromamba create -q -y -p "$PWD/build/mongo-tools" -c conda-forge mongo-tools=100.13
fi

export NODE_PATH=$PWD/build/clients/node_modules
export PATH=$NODE_PATH/.bin:$PWD/build/node/bin:$PWD/build/mongo-tools/bin:$PATH
export PYTHONPATH=tests/e2e:tests/faults:tests/known
build/python/bin/python -m pytest -q tests/clients/scenarios.py "$@"
