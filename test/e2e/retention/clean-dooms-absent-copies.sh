#!/bin/bash
# Step 10 is durable, and the rule keeps it. Its two holders go down, and the job goes on without them. Its file goes missing in the store, so
# `kedge verify` lists it as lost. `kedge clean` says that "the nodes that are up" have dropped their copies. Then the two holders return.
# Wrong: the leader has them delete their good copies, which are the last, and step 10 is lost for good.
# Right (promise 2: it "keeps the nodes' copies until it has written the file again"; promises 8 and 11): step 10 is mended from them.
# With CONTROL=1 there is no `kedge clean`.
. "$(dirname "$0")/../../lib/lib.sh" agents
export KB=64
start() { local n; for n; do agent $n r$n A --restore-wait 3s --keep-durable 4; done; up ${#pid[@]}; }
start a b c d e f
within 120 holds status "sum(bool(n.get('voter')) for n in j['nodes']) == 5" || no_setup "no five voters"
play first a 10 durable || no_setup "the first run: $(cat "$T/first")"
file=$(ls "$S/checkpoints/$(saved_id first 10)"-*/00/*.bundle) || no_setup "no file"
holders() { find "$T"/[a-f] -name "$(basename "$file" .bundle)*.bundle" -printf '%p\n' 2>/dev/null | sed "s|^$T/||; s|/.*||"; }
count() { [ "$(holders | wc -l)" = "$1" ]; }
within 120 count 2 || no_setup "no two copies"
away=$(holders); stop $away; up 4
left=("${!pid[@]}")
play second "${left[0]}" 20 durable 30 durable || no_setup "the second run: $(cat "$T/second")"
within 120 count 2 || no_setup "the other nodes keep step 10"
# It counts as lost only once the leader has stopped waiting for the holders. Until then the file is put back.
lost() {
    sleep 3; mv "$file" "$T/file"; op verify --timeout 110s >/dev/null 2>&1
    holds list "[c for c in j if c['step'] == 10 and c['state'] == 'lost']" && return
    mv "$T/file" "$file"; op verify --timeout 110s >/dev/null 2>&1; false
}
within 120 lost || no_setup "step 10 is not lost"
[ -n "$CONTROL" ] || op clean --timeout 110s
start $away
settled() { count 0 || [ -e "$file" ]; }
within 20 settled; op verify --timeout 110s; op list
[ -e "$file" ] || ! count 0 || wrong "the last copies of step 10 were deleted"
