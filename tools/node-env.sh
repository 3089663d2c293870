#!/usr/bin/env bash
# Usage: node-env.sh FOLDER NAME
# Installs the locked npm packages of FOLDER into build/NAME. Debian's Node.js is too old for them,
# so it comes from conda-forge, into build/node, where micromamba is installed. Otherwise version 22
# or newer must be on PATH.
set -euo pipefail
cd "$(dirname "$0")/.."

if [[ ! -x build/node/bin/npm ]] && command -v micromamba >/dev/null; then
  micromamba create -q -y -p "$PWD/build/node" -c conda-forge nodejs=22
fi
export PATH=$PWD/build/node/bin:$PATH

prefix=build/$2
cmp -s "$1/package-lock.json" "$prefix/installed" && exit 0
mkdir -p "$prefix"
cp "$1"/package{,-lock}.json "$prefix"
npm ci --prefix "$prefix" --ignore-scripts --no-audit --no-fund --no-update-notifier --loglevel=error
cp "$1/package-lock.json" "$prefix/installed"
