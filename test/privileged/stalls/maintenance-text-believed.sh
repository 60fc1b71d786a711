#!/bin/bash
# A proxy before the bucket answers two of a drain's writes with 200 and a notice about maintenance, which is plain text.
# Wrong: a checkpoint whose manifest was never written is called durable, and a new allocation cannot resume.
# Right (promises 2 and 4): such an answer is an outage, and a new allocation resumes from the checkpoint that was durable.
# With CONTROL=1 the notice is a web page.
. "$(dirname "$0")/../../lib/lib.sh" agents
type=text/plain; ! control || type=text/html
mkdir programs; sed "s,text/html,$type,; s,</\?html>,,g" "$PROGRAMS/ruled-gateway.py" >programs/ruled-gateway.py
need minio; PROGRAMS=$T/programs need ruled
start() { agent "${1}0" r0 "$1" --nodes 2 --restore-wait 5s; agent "${1}1" r1 "$1" --nodes 2 --restore-wait 5s; up 2; }
start a
rules 'page 2 ^PUT .*manifest'
play first a0 10 durable || no_setup "the first run: $(cat first)"
stop a0 a1
grep -q '^pass PUT .*manifest' g.log || missing="step 10 was called durable, though its manifest never reached the bucket; "
start b
play second b0
[[ -z $missing && $(restored second) == 10 ]] || wrong "$missing$(cat second)"
right "step 10 was restored"
