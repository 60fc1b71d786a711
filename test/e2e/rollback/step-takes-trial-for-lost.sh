#!/bin/bash
# A trial's step 20 was abandoned and is pinned. The job's own step 20 is pinned too, and has lost a file, which `kedge verify` has found.
# Wrong: `kedge rollback --step 20` succeeds without a warning, and the job resumes from the abandoned trial's state (Catalog.Named prefers
# a whole abandoned checkpoint to the job's own lost one). reader.OpenStep, and so kedge.open(step=20), reads the trial likewise.
# Right (data.md: "Of several checkpoints with one step, step= takes the one that the job went on from"; CHANGELOG: "a step names the
# job's own checkpoint and not the abandoned trial's"): both fail, as they do for a lost ID. CONTROL=1 loses no file.
. "$(dirname "$0")/../../lib/lib.sh" pair
pair_up && TAG=1 pair_job 10 durable p20 durable >log && op rollback --step 10 && TAG=2 pair_job p20 durable 30 durable 40 durable >log && op clean || no_setup "$(cat log)"
own=$(op list --json | python3 -c "import json,sys; print([c['id'] for c in json.load(sys.stdin) if c['step']==20 and not c['passed_over']][0])")
[ -n "$CONTROL" ] || rm "$S/checkpoints/$own"-*/00/*.bundle || no_setup "no file"
op verify >/dev/null 2>&1; op list
read_id=$(PATH=$P/bin:$PATH PYTHONPATH=$P/share/kedge/python python3 -B -c "import kedge; print(kedge.open('$S', step=20).id)" 2>/dev/null)
echo "kedge.open(step=20) gives ${read_id:-an error}; the job's own is $own"
op rollback --step 20 && pair_job | tee log
! grep -q "restored step 20 tag 1" log || wrong "the job resumed from the abandoned trial"
[ "${read_id:-$own}" = "$own" ] || wrong "kedge.open read the abandoned trial"
right "the trial was not taken for the job's own step"
