#!/bin/bash
# One `kedge archive --kept`, as from cron, is still copying when the job is rolled back to step 3. The user archives after the
# rollback, as archive.md asks, and the archive passes steps 6 and 9 over. Then the first command ends. Both have status 0.
# Wrong: the first has taken those marks away again, so a job on the archive resumes from step 9, which the job has left.
# Right (archive.md, "Using an archive"): it resumes from step 3. With CONTROL=1 the first command ends before the rollback.
. "$(dirname "$0")/../../lib/lib.sh"
build_rank
job() { rm -rf disk; timeout -k 10 110 "$K" run --store "$1" --agent "--dir $T/disk --socket $T/agent.sock" --ranks 1 -- ./rank "${@:2}" >log 2>&1; }
new_store
job "$S" p3 p6 && op archive --kept archive && KB=512 job "$S" p9 || no_setup "$(cat log)"

# The command is held by a signal once it has announced step 9, as a long copy would hold it.
entries=$(ls archive/log | wc -l)
strace -f -o /dev/null -P "$(find "$S"/checkpoints/"$(id_of 9)"-* -name '*.bundle')" -e inject=openat:delay_enter=300000 "$K" archive --store "$S" --kept archive >first 2>&1 &
slow=$!
await eval '(($(ls archive/log | wc -l) >= entries + 2))'
kill -STOP $slow
[ "$(S=archive steps durable)" = "3 6" ] || no_setup "the first command was too quick"
finish() { kill -CONT $slow; wait $slow || wrong "the first command fails: $(cat first)"; }
! control || finish
op rollback --step 3 || no_setup "no rollback"
op archive --kept archive || wrong "the second command is refused"
S=archive holds list "[c for c in j if c['step'] == 6][0].get('passed_over')" || no_setup "the archive has not learnt of the rollback"
control || finish
"$K" list --store archive
job archive 10
grep -q 'restored step 3 ' log || wrong "both commands gave 0, and a job on the archive has: $(grep -m1 'rank 0' log)"
right "the archive resumes where the job would"
