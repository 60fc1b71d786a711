#!/bin/bash
# Someone shares a running job's directory with chmod -R g+rX, and the job is then stopped in the ordinary way. The next `kedge run`
# cannot start its agents. Later ones lack their program, or are killed as they start.
# Wrong: nothing warns while the job runs. Afterwards the status tells of the ordinary stop, so no alert fires.
# Right: the job's log and the status warn, each failed start is critical and says why, and a start that succeeds clears that.
# CONTROL=1 leaves out the chmod and the failed starts.
# Takes about 60 s.
. "$(dirname "$0")/../../lib/lib.sh" dashboard
build counter.c
export KEDGE_AGENT_DIR=$T/disk KEDGE_AGENT_SOCKET=$T/agent.sock KEDGE_AGENT_LISTEN=127.0.0.1:0 EVERY=5
chmod 755 "$T"; new_store
start() { "$K" run --store "$S" "$@" >log 2>&1 & run=$!; }
# says PATTERN: whether the status matches it, as "level state problems", with or without agents.
says() {
  op status --json 2>/dev/null | python3 -S -c "import json,sys; j=json.load(sys.stdin); s=j.get('summary',j); print(s['level'], s['state'], j.get('error') or s['problems'])" >said
  grep -qE "$1" said
}
stop_job() { op halt || no_setup "no halt"; wait $run; [ $? = 75 ] || no_setup "$(cat log)"; }
is_alert() { measures 'kedge_health{level="critical"} 1' && measures "kedge_job_state{state=\"$1\"} 1"; }

start -- ./model 100000000; await holds status "j['run']['last_id']"; touch running
dashboard
if control; then
  stop_job; says '^unknown stopped' || wrong "after an ordinary stop, the status says: $(cat said)"
  right "an ordinary stop raises no alert"
fi
# A leader writes the credentials anew as it begins, and then once an hour.
is_renewed() { [ "$S/credentials.pem" -nt running ]; }
within 15 is_renewed
chmod -R g+rX "$S"
within 60 says '^warning running .*next agents will refuse.*chmod 600' || wrong "the running job's status says: $(cat said)"
within 60 grep -q 'no agent can start.*chmod 600' log || wrong "the job's log does not warn: $(cat log)"
stop_job
says '^warning stopped .*next agents will refuse' || wrong "between allocations, the status says: $(cat said)"

start -- ./model 100000000; wait $run && no_setup "the agents start"
says '^critical gave-up .*could not start' || wrong "after a failed start, the status says: $(cat said)"
is_alert gave-up || wrong "the metrics raise no alert"
"$K" run --store "$S" -- "$K" list >log 2>&1
says '^critical gave-up .*could not start' || wrong "an errand has cleared the alert: $(cat said)"

chmod 600 "$S/credentials.pem"
start -- ./gone; wait $run
says '^critical gave-up .*could not start.*gone' || wrong "without its program, the status says: $(cat said)"

start --hosts nowhere --shell 'sh -c "exec sleep 300"' -- ./model 100000000
within 60 says '^unknown starting' || wrong "while its agents are awaited, the status says: $(cat said)"
kill -9 $run
within 100 says '^critical broken .*may have been killed' || wrong "after a kill at the start, the status says: $(cat said)"

start -- ./model 100000000; await grep -q 'resumed from' log
within 60 says '^ok running' || wrong "the job runs again, and the status says: $(cat said)"
"$K" run --store "$S" -- ./model 100000000 2>/dev/null && no_setup "a second kedge run is not refused"
stop_job
says '^unknown stopped' || wrong "after an ordinary stop, the status says: $(cat said)"
right "each failed start shows"
