#!/bin/bash
# A backup has the log and the newest checkpoint's manifest, but lacks one of its data files, as a copy does that was cut short. The store
# and the nodes are lost. The operator puts the backup back, and runs `kedge recover`, as the manual says.
# Wrong: `recover` lists step 200 as durable with no remark, `kedge status` calls it safe, and every launch fails.
# Right (format.md; promises.md, "Going back"): `recover` does not call it durable.
# With CONTROL=1 the backup is whole.
. "$(dirname "$0")/../../lib/lib.sh" pair
pair_up && pair_job 100 durable 200 durable >log || no_setup "$(cat log)"
id=$(id_of 200); pair_down; cp -a "$S" backup
[ -n "$CONTROL" ] || rm backup/checkpoints/"$id"-*/01/*.bundle || no_setup "no file"
rm -rf "$S" k/node?/store-*; cp -a backup "$S"
op recover --json >listed || right "recover failed"
python3 -c "import json,sys; sys.exit(not any(c['step']==200 and c['state']=='durable' for c in json.load(open('listed'))))" || right "step 200 is not called durable"
pair_up || no_setup "no agents"
op status | head -3
pair_job | tee log
grep -q "restored step 200" log && right "step 200 is durable, and was restored"
wrong "recover listed step 200 as durable, and the job cannot restore it"
