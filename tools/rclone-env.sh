#!/usr/bin/env bash
# Installs rclone into build/, from conda-forge, unless it is on PATH or micromamba is not.
set -euo pipefail
cd "$(dirname "$0")/.."

if [[ ! -x build/rclone/bin/rclone ]] && ! command -v rclone >/dev/null && command -v micromamba >/dev/null; then
  micromamba create -q -y -p "$PWD/build/rclone" -c conda-forge rclone=1.73.3
fi
