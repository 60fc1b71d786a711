#!/bin/bash
# The store goes down, and the operator gives a rollback, which ends the run and times out. The job is launched again, and stands still in kedge_restore, as operate.md says.
# Wrong: `kedge status` says WARNING, and only that nothing becomes durable. It names a checkpoint as safe, and never the rollback. So no critical alert fires.
# Right (operate.md: CRITICAL if "the job stands still when it should run, or nothing can be saved or restored"). CONTROL=1 leaves out the rollback, and the job runs.
. "$(dirname "$0")/../../lib/lib.sh" pair
timeout 110 "$K" local up --dir "$T/k" --nodes 2 --racks 2 >/dev/null && pair_job 10 durable 20 durable >log || no_setup "$(cat log)"
"$K" local kill --dir "$T/k" store || no_setup "no kill"
[ -n "$CONTROL" ] || ! op rollback --step 10 --timeout 3s || no_setup "the rollback did not wait"
for r in 0 1; do KEDGE_RUN=second KEDGE_RANK=$r KEDGE_SIZE=2 KEDGE_SOCKET=$T/k/run/sockets/node$r timeout 110 ./rank sleep50 >log$r & done
is_connected() { op status | grep -q '2 of 2 ranks'; }
within 120 is_connected || no_setup "the ranks did not connect"
is_known() { op status | grep -q 'the store fails' || grep -q restored log0; }
within 120 is_known || no_setup "the outage was not noticed"
op status
[ -z "$CONTROL" ] || { within 120 grep -q restored log0 && right "the job runs"; }
op status | grep -A9 ^CRITICAL | grep -q rollback || wrong "the job stands still in its restore, and the status is not CRITICAL"
right "the status is CRITICAL"
