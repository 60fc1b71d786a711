#!/bin/bash
# The job pins its last checkpoint, step 20, and exits; the call and kedge_close return KEDGE_OK. A second later the pin is skipped, because
# the only partner has no room. The job script runs `kedge drain --wait`, which waits for that skip, and then `kedge clean`.
# Wrong: both exit with 0 and say nothing of the pin, so nothing that the script runs tells of it.
# Right (promise 13: "A pin reaches the store, or you are told"; these commands "fail if one cannot get there"): drain --wait fails, or names the pin.
# With CONTROL=1 the partner has room.
. "$(dirname "$0")/../../lib/lib.sh" agents
export KB=2048
agent a ra A --nodes 2; agent b rb A --nodes 2; up 2
play first a 10 durable || no_setup "the first run: $(cat "$T/first")"
stop a b
disk=1MiB; [ -z "$CONTROL" ] || disk=100MiB
agent a ra B --nodes 2; agent c rb B --nodes 2 --disk $disk; up 2
play second a q20 || right "the job was told: $(cat "$T/second")"
op drain --wait --timeout 110s >"$T/drain" 2>&1; rc=$?
echo "drain --wait exited with $rc: $(cat "$T/drain")"
holds list "[c for c in j if c['step'] == 20 and c['state'] == 'durable']" && exit 0
[ $rc = 0 ] && ! grep -qi '\bpin' "$T/drain" || exit 0
op clean --timeout 110s; echo "clean exited with $?"; op status | head -n 3
exit 1
