#!/usr/bin/env bash
# Prints the path of an earlier release, by default 0.6.1. It is built from the history,
# once for each machine. If that is not possible, this says why and prints no path.
set -euo pipefail
cd "$(dirname "$0")/.."

release=${1:-0.6.1}
declare -A commits=(
  [0.6.0]=35523cbcf65242ef247b22bcef1d69edcb42956b
  [0.6.1]=637b8259ed91822b93b1e413404011da2a2afdef
)
commit=${commits[$release]}
cache=${XDG_CACHE_HOME:-$HOME/.cache}/underway
binary=$cache/$commit/underway

mkdir -p "$cache/$commit"
exec {lock}<"$cache/$commit"
flock "$lock"
if [[ ! -x $binary ]]; then
  if ! git cat-file -e "$commit^{commit}" 2>/dev/null; then
    echo "The upgrade from $release is not tested: this clone's history lacks commit $commit." \
      "Run 'git fetch --unshallow' to get it." >&2
    exit 0
  fi
  source=$(mktemp -d)
  trap 'rm -rf "$source"' EXIT
  git archive "$commit" | tar -x -C "$source"
  # The caller's make may have been told to use a sanitizer.
  env -u MAKEFLAGS -u SANITIZE CCACHE_BASEDIR="$source" CCACHE_NOHASHDIR=1 make -C "$source" >&2
  strip -o "$binary.new" "$source/build/underway"
  mv "$binary.new" "$binary"
fi
echo "$binary"
