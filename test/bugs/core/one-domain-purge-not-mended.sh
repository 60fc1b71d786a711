#!/bin/bash
# shellcheck disable=SC2317,SC2154 # `within` calls functions, and lib.sh sets variables
# Two nodes are in one domain, and save steps 10 and 20. Between allocations the store loses the directory of step 20. The same nodes start again,
# and their disks have good copies of it.
# Wrong: nodes in one domain keep no commit records, so the checkpoint is called lost, and every restore fails.
# Right (promises 2 and 4, and operate.md, "When the store loses a file"): the job resumes from step 20, and the files are written again.
# With CONTROL=1 the nodes are in two domains.
# shellcheck source-path=SCRIPTDIR source=lib.sh disable=SC1091
. "$(dirname "$0")/lib.sh"
start() { local n; for n in a b; do agent $n "r${CONTROL:+$n}" "$1" --nodes 2 --restore-wait 2s; done; up 2; }
start A
run first "a b" 10 durable 20 durable || nope "the first run: $(cat "$d/first")"
stop a b; rm -r "$store/checkpoints/$(id_of first 20)"-* || nope "no directory"
start B
op verify
run second "a b"; cat "$d/second"; op list
echo "copies on the nodes: $(find "$d/a" "$d/b" -name '*.bundle' | wc -l)"
[ "$(restored second)" = 20 ] || { echo "WRONG: step 20 was not restored"; exit 1; }
op drain --wait --timeout 30s && op verify --store-only || { echo "WRONG: the store was not mended"; exit 1; }
