#!/bin/bash
# A rank writes its file of --output. A loop opens that for each line that the rank prints, but lags, and dies before it has written any.
# Wrong: the job resumes, and ends without those lines. Right: a refusal, or each line once. With CONTROL=1 the rank's standard output is the file.
. "$(dirname "$0")/../../lib/lib.sh" run
build two-ways.c
way='| while read -r word step; do [ $KEDGE_LAUNCH = 1 ] || echo $word $step >>own; done'; control && way='>>own'
job() { run --ranks 1 --max-failures 1 --output own -- bash -o pipefail -c "$1" >../log 2>&1 </dev/null; }
job "../model 0 $way && [ \$KEDGE_LAUNCH != 1 ]" || { grep -q 'write the file itself' ../log && right "refused"; no_setup "$(cat ../log)"; }
[ "$(sort own | xargs)" = "1 2 3 printed 1 printed 2 printed 3" ] || wrong "the output has $(xargs <own)"
right "each line is there once"
