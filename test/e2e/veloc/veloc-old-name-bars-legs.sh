#!/bin/bash
# A VeloC spin-up saves the name "spinup" as version 500. The campaign restarts from that, and saves "run" as versions 10, 20 and 30, one in each leg.
# The last has --last-step. The job then goes back to version 15 with KEDGE_REPLACE, which takes two legs back.
# Wrong: legs go by the highest version of any name, which stays 500. Each leg computes and saves, and gives 70.
# Right (workflow.md): all three finish, and leg 2 is then the next. With CONTROL=1 the spin-up's version is 5.
. "$(dirname "$0")/../../lib/lib.sh" run
export OMPI_ALLOW_RUN_AS_ROOT=1 OMPI_ALLOW_RUN_AS_ROOT_CONFIRM=1
build veloc_calls.c; touch veloc.cfg
run -- mpirun -n 1 ../model save:spinup:"$(control && echo 5 || echo 500)" >log 2>&1 || no_setup "$(cat log)"
leg() { run --leg "$@" >log 2>&1; }
model=(-- mpirun -n 1 ../model)
leg 1 "${model[@]}" restart:spinup save:run:10 && leg 2 "${model[@]}" restart:run save:run:20 || wrong "$(tail -n 1 log)"
! leg 3 "${model[@]}" restart:run || wrong "leg 3 has saved nothing: $(tail -n 1 log)"
leg 3 --last-step 30 "${model[@]}" restart:run save:run:30 || wrong "$(tail -n 1 log)"
KEDGE_REPLACE=$(id_of 30) run "${model[@]}" restart:run save:run:15 >log 2>&1 || no_setup "$(cat log)"
! leg 4 -- true && grep -q 'its next starts at 2' log || wrong "$(tail -n 1 log)"
right "the legs go by the name that they write"
