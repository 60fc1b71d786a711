#!/bin/bash
# With no agents, `kedge rollback ID` meets one I/O error at its last write to the store's log (Ctrl-C there does the
# same). The operator gives it again, and it succeeds. The next agents carry the first try, unlisted, as a checkpoint
# that is on its way to the store, but they may never drain it. With one domain, as on a single machine, that blocks
# every save of the allocation. With RACKS=2 the job saves nothing itself, and `kedge run` hangs in its final drain.
# Right (promises 1 and 13): the job resumes from step 100, saves if it asks to, and ends. CONTROL=1 has no I/O error.
. "$(dirname "$0")/../../lib/lib.sh" pair
packages strace
pair_up --racks "${RACKS:-1}" && pair_job 100 durable 200 durable >log || no_setup "$(cat log)"
id=$(id_of 100)
pair_down
# A trial, which is undone, shows which log entry is the rollback's last.
cp -a "$S" before; op rollback "$id" >/dev/null || no_setup "no rollback"
last=$S/log/$(ls "$S/log" | grep -x '[0-9]*' | tail -1); rm -r "$S"; mv before "$S"
if [ -n "$CONTROL" ]; then op rollback "$id"
else strace -f -o traced -P "$last" -e trace=linkat -e inject=linkat:error=EIO "$K" rollback --store "$S" --timeout 110s "$id"; grep -q INJECTED traced || no_setup "no I/O error"; fi
op rollback "$id" || no_setup "the second rollback fails"
pair_up --racks "${RACKS:-1}" || no_setup "no agents"
words="150 saved"; [ "${RACKS:-1}" = 1 ] || words=
timeout --foreground -s KILL 30 "$K" run --dir k --ranks 2 --max-failures 1 -- ./rank $words >log 2>&1; rc=$?
cat log; op status; op list
[ $rc = 0 ] && grep -q "restored step 100 " log && right "the run has ended, and the store has steps $(steps durable)"
wrong "after 30 s the run has not ended (status $rc); the store has steps $(steps durable)"
