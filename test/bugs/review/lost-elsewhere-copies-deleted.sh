#!/bin/bash
# shellcheck disable=SC2317,SC2154,SC2086 # `within` calls functions, lib.sh sets variables, and lists of nodes are split
# Steps 10 and 20 are durable, and are the two that are kept. A file of step 10 goes missing in the store, and `kedge verify` finds that in an
# allocation on other nodes, so step 10 is listed as lost. The next allocation has the first nodes again, each with a good copy.
# Wrong: once the job has restored step 20, the leader deletes those copies, and never writes the file again.
# Right (promise 2: Kedge "keeps the nodes' copies until it has written the file again"; promise 11): step 10 is written again, and is durable.
# With CONTROL=1 nothing is verified on the other nodes.
# shellcheck source-path=SCRIPTDIR source=../core/lib.sh disable=SC1091
. "$(dirname "$0")/../core/lib.sh"
start() { local n; for n in $2; do agent $n r$n $1 --nodes 2; done; up 2; }
start A "a b"
run first "a b" 10 durable 20 durable sleep1 || nope "the first run: $(cat "$d/first")"
stop a b
rm "$store/checkpoints/$(id_of first 10)"-*/00/*.bundle || nope "no file"
start B "c d"
[ -n "$CONTROL" ] || op verify --timeout 30s
stop c d
copies() { find "$d/a" "$d/b" -name '*.bundle' | wc -l; }
before=$(copies)
start C "a b"
run second "a b" sleep8 || nope "the second run: $(cat "$d/second")" # copies of an unknown run are dropped after 5 s
echo "the nodes had $before copies, and now have $(copies)"
[ -z "$CONTROL" ] || op verify --timeout 30s # nothing else has looked for the file
op list
within 60 holds list "[c for c in j if c['step'] == 10 and c['state'] == 'durable']" || exit 1
