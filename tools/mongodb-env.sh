#!/usr/bin/env bash
# Installs the MongoDB server into build/, from conda-forge, where micromamba is installed.
set -euo pipefail
cd "$(dirname "$0")/.."

if [[ ! -x build/mongodb/bin/mongod ]] && command -v micromamba >/dev/null; then
  micromamba create -q -y -p "$PWD/build/mongodb" -c conda-forge mongodb=7.0.34
fi
