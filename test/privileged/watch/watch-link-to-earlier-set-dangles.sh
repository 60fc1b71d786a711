#!/bin/bash
# Each set is a directory. A part that has not changed is a link to the set that last wrote it, a shape that --prune knows and spares.
# The job runs to step 3, which becomes durable. Its next run finds no sets, as on other nodes.
# Wrong: a link to a file is saved as that file, but one to a directory only as a link, with no word. So no kept checkpoint has the part,
# and the job can never resume.
# Right (promises 1 and 2): the job resumes, or the sets were refused. CONTROL=1 links the file, and not its directory.
. "$(dirname "$0")/../../lib/lib.sh" run
cat >../model.sh <<'M'
step=$KEDGE_RESTORED_STEP
[ $step = 0 ] || cat set.$step/ocean set.$step/land/state
while [ $step -lt $1 ]; do
  step=$((step + 1)); mkdir set.$step; echo $step >set.$step/ocean
  if [ $step = 1 ]; then mkdir set.1/land; echo land >set.1/land/state
  elif [ -n "$CONTROL" ]; then mkdir set.$step/land; ln -s ../../set.$((step - 1))/land/state set.$step/land
  else ln -s ../set.1/land set.$step
  fi
done
M
job() { run --max-failures 2 --watch 'set.{step}' --start-from none --check 'test -s "$1"' -- sh -e ../model.sh "$1"; }
job 3 || { [[ $(steps durable) != *3* ]] && right "the sets were refused"; no_setup "the first run"; }
rm -r set.*
job 4; status=$?
[ $status != 124 ] || no_setup "timed out"
[ $status = 0 ] && right "the job resumed"
wrong "status $status: the durable set 3 comes back with a link to $(readlink set.3/land), which is not there"
