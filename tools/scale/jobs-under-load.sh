#!/usr/bin/env bash
# Measures what a set sustains, then runs jobs under half of that, checking every answer.
# Loads the data first if the set lacks it. Writes OUT-peak.json and OUT.json.
set -euo pipefail
if (($# < 3)); then
  echo "usage: $0 URI OUT JOB[,JOB...] [FLAG OF underway bench...]" >&2
  exit 2
fi
uri=$1 out=$2 jobs=$3
shift 3
bench=(underway bench --uri "$uri" --reuse --balance --json "$@")

"${bench[@]}" --job none --seconds "${PEAK_SECONDS:-30}" --no-audit >"$out-peak.json"
half=$(python3 -c 'import json, sys; print(json.load(sys.stdin)["before"]["perSecond"] / 2)' \
  <"$out-peak.json")
"${bench[@]}" --job "$jobs" --rate "$half" --after 10 >"$out.json"
