#!/bin/bash
# A job has saved step 10 of 30. Its script has no `set -e`, and runs the model and then a plotter, which only restores the newest checkpoint.
# The model restores, and crashes before its next checkpoint.
# Wrong: `kedge run` says "the job finished", and exits with 0, at step 10.
# Right (the changelog): 70 "if any run of a script left without kedge_close".
# With CONTROL=1 the plotter does not call Kedge.
. "$(dirname "$0")/../../lib/lib.sh" run
build_rank
run --no-retry 1 -- sh -c '../rank 10; exit 1'
[ "$(steps durable)" = 10 ] || no_setup "step 10 is not durable"
cat >script.sh <<END
../rank touchrestored awaitnever 30 &
until [ -e restored ]; do sleep 0.05; done
kill -SEGV \$!; wait
$(control && echo true || echo ../rank)
END
run -- bash script.sh; status=$?
[ $status != 0 ] || wrong "status 0 at step $(steps durable) of 30, though the model crashed"
right "status $status"
