#!/bin/bash
# A watched job writes an output for each step, and saves steps 1 to 3. A rollback to step 1 and a launch make Kedge move month2.txt and month3.txt aside.
# The job's directory is then copied whole with `cp -a`, as by a backup or a move to another file system. The operator returns to step 3.
# Wrong: Kedge knows a file that it has moved aside only by its inode. The restore succeeds and says nothing, and the job finishes without those two outputs.
# Right (the rest "can return"; each step once): they are put back, or the launch is refused. CONTROL=1 leaves out the copy.
. "$(dirname "$0")/../../lib/lib.sh" pair
cat >model.sh <<'M'
#!/bin/bash
for ((s = KEDGE_RESTORED_STEP + 1; s <= $1; s++)); do echo "$s" >>"month$s.txt"; sleep 0.3; echo "$s" >"restart.$s"; sleep 0.3; done
M
chmod +x model.sh; mkdir job
run() { (cd job && timeout -k 5 110 "$K" run --dir "$T/k" --ranks 1 --max-failures 1 --watch 'restart.{step}' --start-from none --check 2 --output 'month*.txt={step}' --output-series 'month*.txt' -- ../model.sh "$1") >log 2>&1; }
pair_up --keep-durable 9 && run 1 && run 3 && own=$(id_of 3) && op rollback --step 1 --pin-newer && run 1 || no_setup "$(cat log)"
[ ! -e job/month2.txt ] || no_setup "nothing was moved aside"
[ -n "$CONTROL" ] || { mv job original && cp -a original job; } || no_setup "no copy"
op rollback "$own" || no_setup "no rollback"
run 4 || right "the launch is refused: $(cat log)"
cat log; got=$(cat job/month?.txt | xargs)
[ "$got" = "1 2 3 4" ] && right "the outputs are whole"
wrong "the job finished with status 0, and its outputs have steps $got"
