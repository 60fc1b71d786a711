#!/bin/bash
# A user tries `kedge agent` by hand on a new store, ends it, and then gives `kedge run` on the same machine.
#
# Right (its help: "Unless agents already serve the store, it starts them"): the job runs. CONTROL=1 starts no agent first.
. "$(dirname "$0")/../../lib/lib.sh" run
run_limit=200
if ! control; then
  kedge agent --store "$S" --diskless --domain r --listen 127.0.0.1:0 --nodes 1 2>agent.log & agent=$!
  within 120 holds status "j['nodes'] and not j.get('waiting')" || no_setup "no agent"
  kill $agent; wait $agent
fi
run -- kedge ocean --steps 20 || wrong "the job did not run"
right "kedge run started an agent of its own"
