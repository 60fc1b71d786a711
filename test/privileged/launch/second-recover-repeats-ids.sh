#!/bin/bash
# A backup with 30 checkpoints is put back. The operator runs `kedge recover`, unpins what it found, as it advises, and runs the job.
# Soon after, the backup is put back once more, and is recovered again. The job runs on a node with an empty disk.
# Wrong: its IDs are lower than those of the run before. Each unpin has used up an epoch, so the job was half an hour ahead of the clock.
# Right (promise 5, and the changelog): "After `kedge recover`, IDs do not come again".
# With CONTROL=1 nothing is unpinned.
. "$(dirname "$0")/../../lib/lib.sh" run
build_rank
export KB=4 KEDGE_AGENT_KEEP_DURABLE=30
run -- ../rank $(seq 30) >first 2>&1 || no_setup "the first run fails"
cp -a "$S" ../backup
put_back() { rm -r "$S" "$T/disk"; cp -a ../backup "$S"; op recover >/dev/null || no_setup "recover fails"; }
next_id() { run -- ../rank 31 | sed -n 's/^rank 0 saved step 31 id //p'; }
put_back
control || for id in $(ask list "*[c['id'] for c in j]"); do op unpin "$id" >/dev/null 2>&1 || no_setup "no unpin"; done
before=$(next_id)
put_back
after=$(next_id)
[ -n "$before" ] && [ -n "$after" ] || no_setup "a run has saved nothing"
((after > before)) || wrong "checkpoint $after came after the durable checkpoint $before"
right "$after came after $before"
