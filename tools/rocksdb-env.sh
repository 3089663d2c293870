#!/usr/bin/env bash
# Makes build/rocksdb, with conda-forge's RocksDB and the C++ library of the g++ that built it.
set -euo pipefail
cd "$(dirname "$0")/.."

[[ -e build/rocksdb/lib/librocksdb.a ]] ||
  micromamba create -qy -p "$PWD/build/rocksdb" -c conda-forge 'rocksdb=11.8.1=*_default' \
    libstdcxx-devel_linux-64=14.4.0
