#!/bin/bash
# A watched job appends to a file for each station, which --output names with a wildcard. One station's name has a Latin-1 letter. The job resumes.
# Wrong: the checkpoint has that file under a garbled name. So the restore moves it away whole, as one begun later, and the job ends with 0.
# Right (promise 14): the output has each step once, or the job is refused. With CONTROL=1 the name is UTF-8.
. "$(dirname "$0")/../../lib/lib.sh" run
export name=gauge.$'Malm\xf6'; control && name=gauge.Malmö
job() { run --watch 'r.{step}' --start-from none --check 6 --output 'gauge.*={step} ' -- sh -ec 'for s; do echo "$s level" >>"$name"; echo state >r.$s; done' model "$@" </dev/null; }
job 1 2 3 && job 4 5 || { control && no_setup "the job fails"; right "refused"; }
rows=$(cut -d' ' -f1 "$name" | xargs)
[ "$rows" = "1 2 3 4 5" ] && right "each step is there once"
wrong "both runs gave 0, and the output has the steps $rows of 1 to 5"
