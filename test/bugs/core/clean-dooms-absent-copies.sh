#!/bin/bash
# shellcheck disable=SC2317,SC2154,SC2086 # `within` calls functions, lib.sh sets variables, and lists of nodes are split
# Step 10 is durable, and the rule keeps it. Its two holders go down, and the job goes on without them. Its file goes missing in the store, so
# `kedge verify` lists it as lost. `kedge clean` says that "the nodes that are up" have dropped their copies. Then the two holders return.
# Wrong: the leader has them delete their good copies, which are the last, and step 10 is lost for good.
# Right (promise 2: it "keeps the nodes' copies until it has written the file again"; promises 8 and 11): step 10 is mended from them.
# With CONTROL=1 there is no `kedge clean`.
# shellcheck source-path=SCRIPTDIR source=../core/lib.sh disable=SC1091
. "$(dirname "$0")/../core/lib.sh"
export KB=64
start() { local n; for n; do agent $n r$n A --restore-wait 1s --keep-durable 4; done; up ${#pid[@]}; }
start a b c d e f
within 30 holds status "sum(bool(n.get('voter')) for n in j['nodes']) == 5" || nope "no five voters"
run first a 10 durable || nope "the first run: $(cat "$d/first")"
file=$(ls "$store/checkpoints/$(id_of first 10)"-*/00/*.bundle) || nope "no file"
holders() { find "$d"/[a-f] -name "$(basename "$file" .bundle)*.bundle" -printf '%p\n' 2>/dev/null | sed "s|^$d/||; s|/.*||"; }
count() { [ "$(holders | wc -l)" = "$1" ]; }
within 30 count 2 || nope "no two copies"
away=$(holders); stop $away; up 4
left=("${!pid[@]}")
run second "${left[0]}" 20 durable 30 durable || nope "the second run: $(cat "$d/second")"
within 30 count 2 || nope "the other nodes keep step 10"
# It counts as lost only once the leader has stopped waiting for the holders. Until then the file is put back.
lost() {
    sleep 3; mv "$file" "$d/file"; op verify --timeout 30s >/dev/null 2>&1
    holds list "[c for c in j if c['step'] == 10 and c['state'] == 'lost']" && return
    mv "$d/file" "$file"; op verify --timeout 30s >/dev/null 2>&1; false
}
within 60 lost || nope "step 10 is not lost"
[ -n "$CONTROL" ] || op clean --timeout 30s
start $away
settled() { count 0 || [ -e "$file" ]; }
within 20 settled; op verify --timeout 30s; op list
[ -e "$file" ] || ! count 0 || { echo "the last copies of step 10 were deleted"; exit 1; }
