#!/bin/bash
# While a job runs, its owner starts a small test on its node by mistake. The agent refuses that, since it has another number of ranks. The job goes on, and finishes.
# Wrong: `kedge run` takes the refusal for its own launch's, and gives up with 70.
# Right (run.md): 0. With CONTROL=1 nothing else is started.
. "$(dirname "$0")/../../lib/lib.sh" run
build_rank
run -- ../rank 10 touchbusy awaitgo 20 & launcher=$!
await test -e busy
control || KEDGE_STORE=$S KEDGE_RUN=test KEDGE_RANK=0 KEDGE_SIZE=2 ../rank | grep failed || no_setup "the other program was not refused"
touch go
wait $launcher; status=$?
[[ $(steps durable) == *20 ]] || no_setup "the job did not come to its end"
[ $status = 0 ] || wrong "status $status for a job that finished, and none of whose ranks was refused"
right "status 0"
