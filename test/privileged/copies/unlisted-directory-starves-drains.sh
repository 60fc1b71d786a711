#!/bin/bash
# The store lags: a drain takes about eight calls. Agents have the default --keep and nine states of disk, and the rule keeps every thousandth step.
# Step 1, which it names, is durable. Its directory then cannot be listed, as when its metadata server is down (here it is a link to itself).
# The rest of the store is healthy. The job saves on for 50 calls.
# Wrong: step 1 waits for its look for ever, and each drain is given up for its room after two calls. Nothing becomes durable again.
# Right (the brief's lagging drain): later checkpoints become durable, as in 0.5.0.
# With CONTROL=1 the directory can be listed.
# Takes about 90 s.
. "$(dirname "$0")/../../lib/lib.sh" agents
export KB=8192 TRY=60
for n in 0 1; do agent n$n r$n A --nodes 2 --disk 72MiB --drain-rate 2MB/s --keep-durable 2,1000steps:5; done; up 2
words=(); for step in $(seq 2 51); do words+=(sleep1 "t$step"); done
launch first "n0 n1" 1 durable awaitgo "${words[@]}" touchidle awaitend
await said first "durable step 1"
dir=$(echo "$S"/checkpoints/"$(saved_id first 1)"-*)
control || { mv "$dir" away; ln -s "$dir" "$dir"; }
touch go; await test -e idle
durable=$(steps durable); op status; op list
[[ $durable == "" || $durable == 1 ]] || right "steps $durable are durable"
wrong "after 50 more calls, the time of six drains, nothing later than step 1 is durable; $(op events | grep -c '"kind":"drain"') drains were begun"
