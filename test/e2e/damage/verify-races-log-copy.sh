#!/bin/bash
# `kedge verify --store-only` is run again and again on the store of a job that saves often. Nothing is damaged.
# Wrong: it finds the newest log entry's copy missing, finds it there at a second look, and so calls it "missing or damaged", with status 7.
# Right (verify --help: "7 if damage is left or a checkpoint is lost"): no finding. With CONTROL=1 the job has ended.
# It is a race, so a pass proves little.
# Takes about 40 s.
. "$(dirname "$0")/../../lib/lib.sh" agents
export KB=4
for n in a b; do agent $n r$n A --nodes 2; done; up 2
if [ -n "$CONTROL" ]; then play job "a b" 1 durable; else launch job "a b" 1 durable $(seq 2 50000); fi
within 120 said job "durable step 1" || no_setup "the run"
for ((end = SECONDS + 40, n = 1; SECONDS < end; n++)); do
    op verify --store-only >"$T/said" 2>&1
    if grep "missing or damaged" "$T/said"; then wrong "at try $n"; fi
done
