#!/usr/bin/env bash
# Puts Debian's promtool into build/, unless one is on PATH. Installing its package would also start
# a Prometheus server.
set -euo pipefail
cd "$(dirname "$0")/.."

if [[ -x build/promtool/promtool ]] || command -v promtool >/dev/null; then exit 0; fi
scratch=$(mktemp -d)
trap 'rm -rf "$scratch"' EXIT
chmod a+rwx "$scratch" # For apt's own user.
download() { (cd "$scratch" && apt-get download -qq prometheus); }
if ! download 2>/dev/null; then
  as_root=()
  ((EUID == 0)) || as_root=(sudo)
  "${as_root[@]}" apt-get update -qq
  download
fi
dpkg-deb --extract "$scratch"/prometheus_*.deb "$scratch/files"
install -D "$scratch/files/usr/bin/promtool" build/promtool/promtool
