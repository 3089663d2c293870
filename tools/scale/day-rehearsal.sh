#!/usr/bin/env bash
# Runs day.py on this machine, with a MongoDB, six members and their faults.
# Usage: day-rehearsal.sh NEW_DIRECTORY FIRST_OF_EIGHT_PORTS [DOCUMENTS]
# `underway`, `mongod` and a `python3` that has PyMongo must be on the path.
set -euo pipefail
scratch=$1 port=$2 documents=${3:-300000} here=$(dirname "$0")
export PYTHONUNBUFFERED=1
at() { echo "127.0.0.1:$((port + $1))"; }
founders=$(at 0),$(at 1),$(at 2),$(at 3),$(at 4)
uri="mongodb://$founders/?replicaSet=day&serverSelectionTimeoutMS=120000"
old="mongodb://$(at 6)/?replicaSet=old"

# Each member has a machine.py of its own, so that one can be given other flags or be ended.
machine() {
  local n=$1 members=$founders
  shift
  ((n < 5)) || members=${founders/$(at 3)/$(at 5)}
  exec python3 "$here/machine.py" --sets "$scratch/sets.txt" --host 127.0.0.1 --port $((port + n)) \
    --data "$scratch/data" --out "$scratch/records" \
    --start "underway serve --dir {dir} --listen {address} --set day --members $members --cache-mb 64" "$@"
}
clean_up() {
  jobs -p | xargs -r kill -KILL 2>/dev/null || true
  for n in {0..5}; do (machine "$n" stop); done
}

mkdir "$scratch" "$scratch/data" "$scratch/old"
echo "mongodb://$founders,$(at 5)/?replicaSet=day" >"$scratch/sets.txt"
trap clean_up EXIT
mongod --dbpath "$scratch/old" --port $((port + 6)) --replSet old --nounixsocket \
  --wiredTigerCacheSizeGB 0.5 >"$scratch/old.log" &
for n in {0..5}; do machine "$n" start & done
python3 -c "import pymongo; pymongo.MongoClient('$(at 6)', directConnection=True).admin.command(
  'replSetInitiate', {'_id': 'old', 'members': [{'_id': 0, 'host': '$(at 6)'}]})"
underway bench --uri "$old" --documents "$documents" --document-bytes 200 --load-only
for n in 0 1; do underway member set "$(at $n)" --priority 3 --tag zone=a --uri "$uri"; done

faults=() now=$(date +%s)
for n in {0..5}; do
  machine "$n" random-faults --start-at "$now" --seconds 3600 --mean-gap 8 --actions kill &
  faults+=($!)
done
python3 "$here/day.py" --source "$old" --documents "$documents" --uri "$uri" --rate 1200 \
  --old "$(at 3)" --new "$(at 5)" --archive "$scratch/archive" --restore "$scratch/restored" \
  --restore-address "$(at 7)" --outage-ago 15 --out "$scratch/out" > >(tee "$scratch/steps") &
day=$!

until grep -qs '^Lose a zone' "$scratch/steps"; do kill -0 $day && sleep 1 || exit 1; done
kill -KILL "${faults[3]}"
kill "${faults[@]:0:3}" "${faults[@]:4}"
wait "${faults[@]}" || true
for n in 3 0 1; do (machine "$n" stop); done
sleep 20
for n in 0 1; do (machine "$n" start); done
touch "$scratch/out/calm"
wait $day
