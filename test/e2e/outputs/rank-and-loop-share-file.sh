#!/bin/bash
# A rank writes its file of --output. A loop opens that for each line that the rank prints, or only after the first save. It dies with the line of step 3.
# Wrong: the job resumes, and ends without that line. Right: a refusal with no further launch.
# A script that adds a line between launches is no such loop. CONTROL=1 tries only that.
. "$(dirname "$0")/../../lib/lib.sh" run
build two-ways.c
job() {
  mkdir "$T/job$((++jobs))"; cd "$T/job$jobs"; S=$T/store$jobs; new_store "$S"; run_flags[1]=$S; mkfifo taken
  run --ranks 1 --max-failures 2 --output own -- bash -o pipefail -c "echo \$KEDGE_LAUNCH >launch; $1 && [ \$KEDGE_LAUNCH != 1 ]" >../log 2>&1 </dev/null
}
control || for write in 'echo $word $step >>own' '[ $step = 1 ] || echo $word $step >>own' '[ $step = 1 ] || { exec 5>>own; echo $word $step >&5; }'; do
  job "../model 0 in-step <taken | while read -r word step; do [ \$step = 3 ] || $write; echo; done >taken" && wrong "with $write, the output has $(xargs <own)"
  grep -q 'write the file itself' ../log && [ "$(cat launch)" = 1 ] || wrong "with $write: $(cat ../log)"
  [ -z "$(find . -name '.kedge-refused-*')" ] || wrong "the refusal would stop a mended job too"
done
job 'echo begun >>own; ../model 0 >>own && echo ended >>own' || wrong "a script: $(cat ../log)"
[ "$(grep '[0-9]' own | sort | xargs)" = "1 2 3 printed 1 printed 2 printed 3" ] || wrong "the output has $(xargs <own)"
right "only the loops were refused"
