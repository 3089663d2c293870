#!/bin/bash
# Each call runs the next of its arguments after the first, which limits the seconds.
cd ../candidate; limit=$1; shift; plans=("$@"); k=$(cat ../k 2>/dev/null || echo 0); echo $((k+1)) > ../k
[ -n "${plans[$k]}" ] || exit 0
build/python/bin/python scratch/trial.py "${plans[$k]}" $limit --rate 360000 --cores 4 --documents 4000000 --scratch /dev/shm --log-mb 1024 --seconds 8
