#!/bin/bash
# The store has steps 100, 200 and 300, and a file of step 300 has rotted. A new allocation runs with --fall-back 1.
# It goes back to step 100, though step 200 is whole and was never tried. With the default rule of 2 (KEEP=2) it gives up instead.
# Right ("with --fall-back tries an older checkpoint"; the flag: "go back one checkpoint"): the job resumes from step 200.
# CONTROL=1 leaves the file whole, and has the program itself fail on step 300.
. "$(dirname "$0")/../../lib/lib.sh" pair
{ pair_up --keep-durable "${KEEP:-3}" && pair_job 100 durable 200 durable 300 durable >log; } || no_setup "$(cat log)"
newest=$(id_of 300); pair_down; rm -rf k/node?
[ -n "$CONTROL" ] || flip "$(find "$S/checkpoints/$newest"-* -name '*.bundle' | head -1)" 100000
pair_up || no_setup "no cluster"
cat >model.sh <<'M'
#!/bin/bash
said=$(./rank); status=$?; echo "$said"
[ $status = 0 ] && [[ $said != *"step 300"* ]]
M
timeout -k 5 100 "$K" run --dir k --ranks 2 --max-failures 1 --fall-back 1 -- bash model.sh >log 2>&1; cat log
grep -q 'restored step 200' log && right "the job resumed from step 200"
wrong "step 200 is whole, and was never tried"
