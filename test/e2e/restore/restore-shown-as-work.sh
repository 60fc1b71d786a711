#!/bin/bash
# A job resumes on new nodes, which read its checkpoint from a slow store. At full size that takes half an hour.
# Wrong: `kedge status` says that the ranks run, never names the restore, and counts the wait as work at risk, during it and afterwards.
# Right (operate.md: "the work that a failure would undo now"): it shows the restore, and work counts from its end. With CONTROL=1 the store is fast.
# Takes about 25 s
. "$(dirname "$0")/../../lib/lib.sh" keeper-job served
rm -r "$S"; serve_store
S=$served run_flags[1]=$served; new_store
address=$(grep -oE '127(\.[0-9]+){3}:[0-9]+' <<<"$served")
begin a --hosts 'a[1-2]' -- ./model 524288
save_up_to a 1
kill -USR1 "$a"; ends a 75
stop_server() { kill "$server"; wait "$server"; }
control || { stop_server; serve_store --listen "$address" --rate 400kB/s; }
begin b --hosts 'b[1-2]' -- ./model 524288
has_resumed() { said b 'from step'; }
if ! control; then
  await holds status "j['run']['connected'] == 2 and j['run']['progress'] > 0"
  op status | tee seen
  holds status "j['run']['restored_id'] or j['summary']['if_all_nodes_die']['work_ms'] == 0" || wrong "the wait is at risk: $(grep -A1 'At risk' seen)"
  ! has_resumed || no_setup "the restore was too quick"
  grep -q 'restoring step' seen || wrong "the status does not name the restore: $(grep Run seen)"
fi
await has_resumed
await holds status "j['run']['restored_id']"
op status --json >after.json && op events --json >events.json || no_setup "no status"
python3 -S - <<'END' || wrong "the restore still counts as work: $(op status | grep -A1 'At risk')"
import json
status = json.load(open("after.json"))
ended = max(e["unix_ms"] for e in map(json.loads, open("events.json")) if e["kind"] == "restore")
assert status["summary"]["if_all_nodes_die"]["work_ms"] <= status["now_unix_ms"] - ended
END
right "the restore is named, and is no work"
