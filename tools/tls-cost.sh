#!/usr/bin/env bash
# Usage: tls-cost.sh [FIRST_PORT]
# Runs the benchmark's mixed traffic on three local members, without and with TLS in turn. Prints
# the throughput, and the processor time that the members spent on each operation.
set -euo pipefail
cd "$(dirname "$0")/.."

first_port=${1:-27301}
scratch=$(mktemp -d)
pids=()
stop() {
  ((${#pids[@]} == 0)) || kill "${pids[@]}" || true
  wait
  pids=()
  rm -rf "$scratch"/member*
}
trap 'stop; rm -rf "$scratch"' EXIT

pem=$scratch/tls.pem
openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN=test \
  -addext subjectAltName=IP:127.0.0.1 -keyout - >"$pem" 2>/dev/null
members=$(seq -s, -f 127.0.0.1:%g "$first_port" $((first_port + 2)))

ticks() {
  for pid in "${pids[@]}"; do cat "/proc/$pid/stat"; done | awk '{ sum += $14 + $15 } END { print sum }'
}

measure() {
  local name=$1 uri="mongodb://$members/?replicaSet=cost$2"
  shift 2
  for address in ${members//,/ }; do
    build/underway serve --dir "$scratch/member$address" --listen "$address" --set cost \
      --members "$members" --threads 4 --cache-mb 1024 "$@" 2> >(grep -v '^{' >&2) &
    pids+=($!)
  done
  until build/underway status --uri "$uri" >/dev/null 2>&1; do
    for pid in "${pids[@]}"; do kill -0 "$pid"; done # Fails if a member could not start.
    sleep 0.2
  done
  local bench=(build/underway bench --uri "$uri" --documents 200000) before report
  "${bench[@]}" --load-only >/dev/null
  before=$(ticks)
  report=$("${bench[@]}" --reuse --job none --no-audit --threads 4 --warm-up 0 --after 0 --json 2>/dev/null)
  jq -r --arg name "$name" --argjson micros $((($(ticks) - before) * 1000000 / $(getconf CLK_TCK))) \
    '.before | "\($name): \(.perSecond | round) operations/s, " +
      "\($micros / (.perSecond * .seconds) | round) microseconds each"' <<<"$report"
  stop
}

for _ in 1 2 3; do
  measure plain ""
  measure TLS "&tls=true&tlsCAFile=$pem" --tls-certificate-key-file "$pem" --tls-ca-file "$pem"
done
