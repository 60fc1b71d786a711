#!/bin/bash
# A job's store is in a bucket. It is made, saved to, pinned, rolled back, read, exported, imported into a second store, recovered and reset.
# Right: each command does what it does on a directory, and the bucket never holds the cluster's key.
# Takes about 60 s.
. "$(dirname "$0")/../../lib/lib.sh" gateway agents
must() { "$@" >out 2>&1 || wrong "$* fails: $(tail -n 5 out)"; }
start_minio
op recover >out 2>&1; grep -q 'there is no store' out || wrong "an empty prefix: $(cat out)"
"$K" init s3://other/job >out 2>&1; grep -q 'has no bucket' out || wrong "a missing bucket: $(cat out)"
op doctor --dir "$T/n0" --sample 16MiB --json >doctor.json
python3 -S -c "import json; print([f['result'] for f in json.load(open('doctor.json')) if f['check'] == 'store read'])" | grep -q ok || wrong "doctor: $(cat doctor.json)"
[ -z "$(objects)" ] || wrong "doctor left $(objects)"

agent n0 a one; agent n1 b one; up 2
! "$K" init "$S" 2>/dev/null || wrong "the store was made twice"
export KB=13000
must play first "n0 n1" p1 durable 2 durable 3
must op drain --wait; must op pin "$(id_of 2)"; must op verify; must op keep; must op restore-plan; must op show; must op events
must op rollback "$(id_of 2)"
must op clean
stop n0 n1; rm -rf n0 n1

must op export exported
python3 -c "import kedge, sys; c = kedge.open('$S', step=2).rank(1); sys.stdout.buffer.write(c[next(iter(c))][:].tobytes())" | cmp - exported/rank1/regions/* || wrong "Python reads other bytes"
for key in $(objects | grep '^job/log/'); do s3_request DELETE "bucket/$key" || no_setup "cannot delete the log"; done
must op recover
agent n2 a two; agent n3 b two; up 2
must play second "n2 n3"
[ "$(restored second)" = 2 ] || wrong "new nodes restored step $(restored second), not 2"
! grep -rqs 'PRIVATE KEY' minio/bucket || wrong "the key is in the bucket"
must op unpin "$(id_of 1)"; must op reset --yes
has_no_data() { ! objects | grep -q '^job/checkpoints/'; }
within 120 has_no_data || wrong "a reset leaves $(objects)"
stop n2 n3

S=s3://bucket/job2; new_store
flags=(--store "$S" --agent "--dir $T/disk --socket $T/own.sock --listen 127.0.0.1:0")
must "$K" run "${flags[@]}" -- "$K" import exported
must "$K" run "${flags[@]}" --ranks 2 -- ./rank +1
grep -q 'restored step 2' out && [[ $(steps durable) == *3 ]] || wrong "after the import: $(cat out)"
right "every command works on a bucket"
