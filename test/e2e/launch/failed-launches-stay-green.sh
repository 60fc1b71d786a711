#!/bin/bash
# Each launch of a job fails before it has opened Kedge, until `kedge run` gives up and its agents end.
# Wrong: the status is OK meanwhile, and afterwards counts fewer failures than the message tells of.
# Right: it warns from the first failure on, says that the job is being relaunched, and counts all three.
# With CONTROL=1 the first launch succeeds.
. "$(dirname "$0")/../../lib/lib.sh" dashboard
export KEDGE_AGENT_DIR=$T/disk KEDGE_AGENT_SOCKET=$T/agent.sock KEDGE_AGENT_LISTEN=127.0.0.1:0
new_store
code=3; control && code=0
"$K" run --store "$S" -- sh -c "until rm end 2>/dev/null; do sleep 0.1; done; exit $code" >log 2>&1 & run=$!
await grep -q 'launch 1:' log
within 60 holds status "j['summary']['state'] == 'starting' and j['summary']['level'] == 'ok'" || wrong "in the first start-up: $(op status)"
touch end
control && { wait $run; right "the status was OK while the job started"; }
for n in 1 2; do
  await grep -q "launch $((n + 1)):" log
  within 60 holds status "j['summary']['state'] == 'recovering' and j['summary']['level'] == 'warning' and j['runtime']['failures'] == $n and
    j['failures_in_a_row'] == $n and 'status 3' in j['summary']['problems'][0]" || wrong "after $n failures: $(op status)"
  touch end
done
wait $run
dashboard; load
[[ $(verdict) == critical* ]] && grep -q 'failed 3 times in a row' page && grep -q 'with 3 failures' page || wrong "the page says: $(sed 's/<[^>]*>/ /g' page | xargs -0 echo)"
right "$(verdict)"
