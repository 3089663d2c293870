#!/usr/bin/env bash
# Builds build/tuned/underway: the same source and Debian's RocksDB, compiled together by clang
# without RocksDB's assertions, and guided by a profile that this script takes first.
# journal/design/tuned-build.md has what it gains. It compiles everything twice, and needs 8 cores.
set -euo pipefail
cd "$(dirname "$0")/.."
tuned=$PWD/build/tuned
port=${TUNED_PORT:-7117}

tools/install-packages.sh build tuned
tools/python-env.sh

# With lists of its own, so that it needs no root and changes nothing of the system's.
fetch_rocksdb() {
  local apt=$tuned/apt
  mkdir -p "$apt/lists/partial" "$apt/parts"
  # shellcheck disable=SC2016 # These are apt's variables.
  apt-get indextargets --no-release-info --format 'deb-src $(REPO_URI) $(RELEASE) main' |
    grep -E "/debian/? $(sed -n 's/^VERSION_CODENAME=//p' /etc/os-release) " | sort -u >"$apt/list"
  local options=(-qq -o Dir::Etc::SourceList="$apt/list" -o Dir::Etc::SourceParts="$apt/parts"
    -o Dir::State::Lists="$apt/lists" -o Dir::Cache="$apt")
  apt-get "${options[@]}" update
  env --chdir="$apt" apt-get "${options[@]}" source \
    "rocksdb=$(dpkg-query -W -f '${source:Version}' librocksdb-dev)"
  mv "$apt"/rocksdb-*/ "$tuned/rocksdb-source"
}

# Into the folder $1, with the flags $2.
compile() {
  local flags="-O2 -DNDEBUG -w $2"
  local both=(-G Ninja -DCMAKE_C_COMPILER=clang-19 -DCMAKE_CXX_COMPILER=clang++-19
    -DCMAKE_AR="$(command -v llvm-ar-19)" -DCMAKE_RANLIB="$(command -v llvm-ranlib-19)")
  cmake -S "$tuned/rocksdb-source" -B "$1/rocksdb" "${both[@]}" -DCMAKE_BUILD_TYPE=Release \
    -DCMAKE_CXX_FLAGS_RELEASE="$flags -fno-omit-frame-pointer" -DUSE_RTTI=1 -DPORTABLE=ON \
    -DFAIL_ON_WARNINGS=OFF -DROCKSDB_BUILD_SHARED=OFF -DWITH_{SNAPPY,LZ4,ZSTD,ZLIB,BZ2}=ON \
    -DWITH_{TESTS,TOOLS,CORE_TOOLS,BENCHMARK_TOOLS,TRACE_TOOLS,GFLAGS,LIBURING}=OFF >/dev/null
  cmake --build "$1/rocksdb" --target rocksdb
  cmake -S . -B "$1" "${both[@]}" -DCMAKE_CXX_FLAGS="$flags" -DLINKER=-fuse-ld=lld-19 \
    -DLIB_rocksdb="$1/rocksdb/librocksdb.a" >/dev/null
  cmake --build "$1" --target underway
}

# Code that never runs here is compiled for size. The small cache makes reads go to the tables.
train() {
  local underway=$1/underway data=$1/data
  export LLVM_PROFILE_FILE=$data/%p.profraw
  rm -rf "$data"
  build/python/bin/python tools/scale/main_job.py --name training --data "$data" --out "$data" \
    --underway "$underway" --port "$port" --members 3 --cores 2 --serve "--cache-mb 128" \
    --documents 1500000 --document-bytes 600 --writes 5000 --reads 20000 --leader-reads 0.3 \
    --sessions 256 --warm-up 0 --seconds 15 --jobs index,unique,migrate >/dev/null
  coproc SET { exec "$underway" dev --dir "$data/alone" --members 1 --port "$port"; }
  local set=$SET_PID uri status=0
  read -r uri <&"${SET[0]}"
  "$underway" bench --uri "$uri" --queries --documents 200000 >/dev/null || status=$?
  kill "$set"
  wait "$set"
  ((status == 0))
  llvm-profdata-19 merge -o "$tuned/underway.profdata" "$data"/*.profraw
  rm -rf "$data"
}

[[ -d $tuned/rocksdb-source ]] || fetch_rocksdb
compile "$tuned/counting" -fprofile-generate
train "$tuned/counting"
# Ninja does not see that the profile has changed.
find "$tuned/CMakeFiles" "$tuned/rocksdb" -name '*.o' -delete 2>/dev/null || true
compile "$tuned" "-fprofile-use=$tuned/underway.profdata -flto=thin"
