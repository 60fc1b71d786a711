#!/bin/bash
# OLD is release 0.7. It runs leg 1 of a VeloC model whose ocean counts its own steps (100), and whose atmosphere, written last, counts months (1).
# After the upgrade, leg 2's model is not given its new end, so it restarts and exits with 0.
# Wrong: the old record says step 1, and the same checkpoint now counts as step 100. So leg 2 is recorded as finished, with status 0, having computed nothing.
# Right (workflow.md): status 70. With CONTROL=1 today's release runs leg 1 too.
. "$(dirname "$0")/../../lib/lib.sh" run
export OMPI_ALLOW_RUN_AS_ROOT=1 OMPI_ALLOW_RUN_AS_ROOT_CONFIRM=1
control || { rm -r "$S"; K=$OLD/bin/kedge; new_store; }
P=${K%/bin/kedge} build veloc_calls.c; touch veloc.cfg
leg() { run --leg "$1" -- mpirun -n 1 ../model "${@:2}" >log 2>&1; }
leg 1 save:ocean:100 save:air:1 || leg 1 restart:ocean restart:air || no_setup "$(cat log)"
K=$P/bin/kedge; build veloc_calls.c
leg 2 restart:ocean restart:air && wrong "leg 2 saved nothing, but: $(tail -n 1 log | cut -d' ' -f4-)"
leg 2 restart:ocean restart:air save:ocean:200 save:air:2 || wrong "leg 2 cannot finish: $(tail -n 1 log)"
right "leg 2 has finished only with work of its own"
