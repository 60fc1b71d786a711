#!/bin/bash
# Two nodes are in one domain, and save steps 10 and 20. Between allocations the store loses the directory of step 20. The same nodes start again,
# and their disks have good copies of it.
# Wrong: nodes in one domain keep no commit records, so the checkpoint is called lost, and every restore fails.
# Right (promises 2 and 4, and operate.md, "When the store loses a file"): the job resumes from step 20, and the files are written again.
# With CONTROL=1 the nodes are in two domains.
. "$(dirname "$0")/../../lib/lib.sh" agents
start() { local n; for n in a b; do agent $n "r${CONTROL:+$n}" "$1" --nodes 2 --restore-wait 2s; done; up 2; }
start A
play first "a b" 10 durable 20 durable || no_setup "the first run: $(cat "$T/first")"
stop a b; rm -r "$S/checkpoints/$(saved_id first 20)"-* || no_setup "no directory"
start B
op verify
play second "a b"; cat "$T/second"; op list
echo "copies on the nodes: $(find "$T/a" "$T/b" -name '*.bundle' | wc -l)"
[ "$(restored second)" = 20 ] || wrong "step 20 was not restored"
op drain --wait --timeout 110s && op verify --store-only || wrong "the store was not mended"
