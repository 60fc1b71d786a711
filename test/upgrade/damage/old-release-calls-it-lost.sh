#!/bin/bash
# OLD is release 0.2.0. The new release's bundles have a codec that it lacks, but still say format version 2. One allocation
# starts with the old release by mistake. It takes the good files for corrupt, advises `kedge rollback` or `kedge reset`,
# and logs the newest checkpoint as lost. Afterwards the new release's `kedge export` gives step 100, not 200, with no warning.
# Right (format.md: "Every file carries a format version"): the old release refuses, as 0.1.0 does, and changes nothing.
# CONTROL=1 leaves out the old release's allocation.
. "$(dirname "$0")/../../lib/lib.sh" pair
python3 -c "import array, math; array.array('d', (round(math.sin(i / 1e4) * 2**20) / 2**20 for i in range(1 << 18))).tofile(open('state.0', 'wb'))"; cp state.0 state.1
pair_up && op import --step 100 --region state=state.%d && op import --force --step 200 --region state=state.%d || no_setup "no checkpoints"
pair_down
if [ -z "$CONTROL" ]; then
    NEW=$K; K=${OLD:?}/bin/kedge
    P=$OLD build_rank
    pair_up && pair_job | grep -m1 "^rank . failed"; pair_down; K=$NEW
fi
op list --store-only
got=$(op export out) || wrong "the export fails"
[[ $got == *"step 200"* ]] && right "$got"
wrong "every file is whole, but step 200 is listed as lost, and the new release $got"
