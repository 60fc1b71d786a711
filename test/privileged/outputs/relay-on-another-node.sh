#!/bin/bash
# --output names a file that a process on another machine, which stands for srun, fills with what the rank prints. It dies with the row of step 3, which is saved.
# Wrong: the job resumes, and ends without that row. Right: a refusal, or each step once. With CONTROL=1 the rank can see that process.
. "$(dirname "$0")/../../lib/lib.sh" run
build hasty-printer.c
apart="unshare --pid --fork --mount-proc"; control && apart=
job() { run --ranks 1 --max-failures 1 --output history -- bash -o pipefail -c "$1" 2>&1 </dev/null; }
job "{ $apart ../model 3 | sed 3d; } >>history; false" >../log
grep -q 'write the file itself' ../log && right "refused"
job '../model 6 >>history' && [ "$(tail -3 history | xargs)" = "4 5 6" ] || no_setup "$(cat ../log)"
[ "$(xargs <history)" = "1 2 3 4 5 6" ] && right "each step is there once"
wrong "the output has steps $(xargs <history)"
