#!/usr/bin/env bash
# Installs the Debian packages of the named groups (build, lint, tuned, browser) that are missing.
set -euo pipefail

declare -A groups=(
  [build]="g++ make cmake ninja-build ccache mold tzdata librocksdb-dev libboost-dev libbson-dev
    libintelrdfpmath-dev libpcre2-dev libssl-dev libxxhash-dev libjemalloc-dev libfmt-dev
    libspdlog-dev libcli11-dev libabsl-dev libsnappy-dev liblz4-dev libzstd-dev libbz2-dev
    zlib1g-dev libgflags-dev libgtest-dev libgmock-dev librapidcheck-dev libicu-dev libstemmer-dev
    nlohmann-json3-dev openssl"
  [python]="python3-venv"
  [lint]="clang-format-19 clang-tidy-19 clang-tools-19 shellcheck"
  [tuned]="clang-19 lld-19 llvm-19 libclang-rt-19-dev dpkg-dev"
  [browser]="chromium fonts-dejavu-core"
)

missing=()
for group in "$@"; do
  for package in ${groups[$group]}; do
    [[ $(dpkg-query -W -f='${db:Status-Status}' "$package" 2>/dev/null) == installed ]] ||
      missing+=("$package")
  done
done
((${#missing[@]})) || exit 0

echo "Installing ${missing[*]}"
as_root=()
((EUID == 0)) || as_root=(sudo)
"${as_root[@]}" apt-get update -qq
"${as_root[@]}" env DEBIAN_FRONTEND=noninteractive \
  apt-get install -y -qq --no-install-recommends "${missing[@]}"
