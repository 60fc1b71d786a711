#!/bin/bash
# An array in blocks, with no halo or with one, has a fixed mask of NaNs over land: 4,000 of 12,000 cells. The job saves steps 1 to 5 on four ranks, and resumes on
# three, as it does by itself with --sizes. It blows up there: 300 sea cells are NaN at step 6, and more at each later step.
# Wrong: step 6 is not noticed. Kedge pins it as the checkpoint before the NaNs, and deletes step 5, so no clean checkpoint is left.
# Right (retention.md, "Pins for NaNs"): step 5 is kept. With CONTROL=1 the job resumes on four ranks.
. "$(dirname "$0")/../../lib/lib.sh" local
cat >model.py <<'PY'
import os, kedge, numpy
rank, size = int(os.environ["KEDGE_RANK"]), int(os.environ["KEDGE_SIZE"])
halo = int(os.environ["HALO"])
cells = numpy.arange(rank * 12000 // size - halo, (rank + 1) * 12000 // size + halo).clip(0, 11999)
u = numpy.where(cells < 4000, numpy.nan, 1.0)
with kedge.Client("ocean") as k:
    block = kedge.Block(u, 12000, rank * 12000 // size, halo=halo)
    with k.load() as saved:
        if saved: saved.into("u", block)
    first = saved.step + 1 if saved else 1
    for step in range(first, first + 5):
        u[(cells >= 8000) & (cells < 8000 + 300 * (step - 5))] = numpy.nan
        k.save(step, {"u": block}, required=True)
        k.wait(kedge.Level.DURABLE)
PY
job() { timeout -s KILL 110 "$K" run --dir "$C" --max-failures 1 --ranks "$1" -- python3 model.py >>log 2>&1 || no_setup "$(cat log)"; }
for HALO in 0 1; do
  export HALO; C=$T/k$HALO S=$T/k$HALO/store
  cluster up --nodes 2 --racks 2
  : >log; job 4
  job "$(control && echo 4 || echo 3)"
  said=$(grep -om1 'region "u".*goes back to.*' log)
  clean=$(id_of 5) || wrong "halo $HALO: only steps $(steps durable) are left, all with the new NaNs, and Kedge says: $said"
  [[ $said == *"kedge rollback $clean"* ]] || wrong "halo $HALO: Kedge does not name step 5: $said"
  cluster down
done
right "step 5 is kept and named"
