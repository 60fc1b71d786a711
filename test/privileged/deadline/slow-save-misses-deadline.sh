#!/bin/bash
# The link between two racks is thin, so a save takes 35 s, and the store is fast. No call is skipped, and Kedge has timed a save before the stop.
# Wrong: the stop allows only for a drain and a fixed margin (a tenth of the allocation, 2 minutes at most), so `kedge run` passes its deadline, where a scheduler kills it.
# Right (--deadline: "have the last checkpoint durable by then"): the job is stopped sooner. With CONTROL=1 the link is not thin.
# Takes about 80 s.
. "$(dirname "$0")/../../lib/lib.sh" own-network local racks
build periodic.c
cluster up --rack-sizes 1,1 --plain-store --binary "$T/racked"
control || { thin 0 2000kbit; thin 1 2000kbit; }
began=$SECONDS
EVERY=100000 "$K" run --dir "$T/k" --ranks 1 --deadline 100s -- ./model >log 2>&1; status=$?
took=$((SECONDS - began))
cat log; op events | grep -o '"kind":"saved".*"took_ms":[0-9]*' | grep -o 'took_ms.*'
grep -q 'last checkpoint at' log || wrong "the model took no last checkpoint"
((took <= 101)) || wrong "status $status came $((took - 100)) s after the deadline: $(grep stopping log)"
right "the last checkpoint was durable after $took of 100 s"
