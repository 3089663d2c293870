#!/usr/bin/env bash
# Installs stock MongoDB clients into build/. The database tools come from conda-forge where
# micromamba is installed, and otherwise must be on PATH.
set -euo pipefail
cd "$(dirname "$0")/.."

tools/python-env.sh
tools/node-env.sh tests/clients clients
if [[ ! -x build/mongo-tools/bin/mongodump ]] && command -v micromamba >/dev/null; then
  micromamba create -q -y -p "$PWD/build/mongo-tools" -c conda-forge mongo-tools=100.13
fi
