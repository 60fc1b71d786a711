#!/bin/bash
# Steps 10 and 20 are durable, and are the two that are kept. A file of step 10 goes missing in the store, and `kedge verify` finds that in an
# allocation on other nodes, so step 10 is listed as lost. The next allocation has the first nodes again, each with a good copy.
# Wrong: once the job has restored step 20, the leader deletes those copies, and never writes the file again.
# Right (promise 2: Kedge "keeps the nodes' copies until it has written the file again"; promise 11): step 10 is written again, and is durable.
# With CONTROL=1 nothing is verified on the other nodes.
. "$(dirname "$0")/../../lib/lib.sh" agents
start() { local n; for n in $2; do agent $n r$n $1 --nodes 2; done; up 2; }
start A "a b"
play first "a b" 10 durable 20 durable sleep1 || no_setup "the first run: $(cat "$T/first")"
stop a b
rm "$S/checkpoints/$(saved_id first 10)"-*/00/*.bundle || no_setup "no file"
start B "c d"
[ -n "$CONTROL" ] || op verify --timeout 110s
stop c d
copies() { find "$T/a" "$T/b" -name '*.bundle' | wc -l; }
before=$(copies)
start C "a b"
play second "a b" sleep8 || no_setup "the second run: $(cat "$T/second")" # copies of an unknown run are dropped after 5 s
echo "the nodes had $before copies, and now have $(copies)"
[ -z "$CONTROL" ] || op verify --timeout 110s # nothing else has looked for the file
op list
within 120 holds list "[c for c in j if c['step'] == 10 and c['state'] == 'durable']" || exit 1
