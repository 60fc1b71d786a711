#!/bin/bash
# With no agents running, `kedge rollback --step 10` meets a passing I/O error as it writes its last entry of the store log, and fails with status 1.
# The operator looks at `kedge list` and `kedge show`, which have no trace of a rollback, and lets the job go on from step 30.
# Wrong: the next agents carry the failed rollback out. The job resumes from step 10, and steps 20 and 30 are deleted.
# Right: what `list` and `show` say after the failure is what the next run restores, or one of the three says that a rollback is pending.
# With CONTROL=1 the error comes one entry earlier.
. "$(dirname "$0")/../../lib/lib.sh" agents
packages strace
start() { agent n0 r0 "$@"; agent n1 r1 "$@"; up 2; }
start one
TAG=1 play first "n0 n1" p10 durable 20 durable 30 durable && op drain --wait || no_setup "$(cat first)"
stop n0 n1
top=$(ls "$S/log" | tail -n 1) ahead=3; control && ahead=2
entry=$(printf '%s/log/%012d' "$S" $((10#${top%.copy} + ahead)))
strace -f -qq -o trace -P "$entry" -e trace=linkat -e inject=linkat:error=EIO "$K" rollback --store "$S" --step 10 >said 2>&1; status=$?
grep -q INJECTED trace || no_setup "the error was not met"
op list --store-only >>said 2>&1; op show >>said 2>&1; echo "status $status"; cat said
[ $status = 0 ] || grep -qiE 'rollback|take effect' said && right "the operator is told"
shown=$(op show --json | python3 -S -c 'import json,sys; print(json.load(sys.stdin)["step"])')
start two
TAG=2 play second "n0 n1" +1 durable +2 durable +3 durable || no_setup "$(cat second)"
[ "$(restored second)" = "$shown" ] && right "the job resumes from step $shown, as shown"
wrong "the rollback failed with $status and the newest was shown as step $shown, but the job resumed from step $(restored second); the store now has steps $(steps durable)"
