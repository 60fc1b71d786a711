#!/bin/bash
# A proxy before the bucket answers a few requests with 200 and a page about maintenance: first a drain's writes, and later a cold restore's reads.
# Wrong: a checkpoint whose manifest was never written is called durable, and a good bundle is called lost.
# Right (promises 2 and 4): such an answer is an outage, and a new allocation resumes from the checkpoint that was durable.
# With CONTROL=1 the proxy passes everything on.
. "$(dirname "$0")/../../lib/lib.sh" agents
need ruled
start() { agent "${1}0" r0 "$1" --nodes 2 --restore-wait 10s; agent "${1}1" r1 "$1" --nodes 2 --restore-wait 10s; up 2; }
start a
control || rules 'page 2 ^PUT .*manifest'
play first a0 10 durable || no_setup "the first run: $(cat first)"
stop a0 a1
grep -q '^pass PUT .*manifest' g.log || wrong "step 10 was called durable, though its manifest never reached the bucket"
control || rules 'page 4 ^GET .*\.bundle'
start b
play second b0
[ "$(restored second)" = 10 ] || wrong "$(cat second)"
right "step 10 was restored"
