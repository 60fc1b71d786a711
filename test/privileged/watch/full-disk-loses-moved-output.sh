#!/bin/bash
# A watched job begins an output at step 2, and saves steps 1 and 3. After a rollback to step 1, a launch finds the disk full. It renames the output, cannot note that
# in the list of cuts, and fails. The operator makes room and returns to step 3.
# Wrong: nothing shows that Kedge moved the file. The restore begins it anew and says nothing, and the job finishes without steps 2 and 3.
# Right (the rest "can return"; each step once): they are put back, or the launch is refused. With CONTROL=1 the disk has room.
. "$(dirname "$0")/../../lib/lib.sh" pair
cat >model.sh <<'M'
#!/bin/bash
for ((s = KEDGE_RESTORED_STEP + 1; s <= $1; s++)); do ((s < 2)) || echo "$s" >>out/log.txt; sleep 0.3; echo "$s" >"restart.$s"; sleep 0.3; done
M
chmod +x model.sh; mkdir -p job/out
mount -t tmpfs -o size=64k none job/out || no_setup "no mount"
at_exit 'umount -l "$T/job/out"'
run() { (cd job && timeout -k 5 110 "$K" run --dir "$T/k" --ranks 1 --max-failures 1 --watch 'restart.{step}' --start-from none --check 2 --output 'out/log.txt={step}' -- ../model.sh "$1") >log 2>&1; }
pair_up --keep-durable 9 && run 1 && run 3 && own=$(id_of 3) && op rollback --step 1 --pin-newer || no_setup "$(cat log)"
[ -n "$CONTROL" ] || cat /dev/zero >job/out/filler 2>/dev/null
run 1; cat log; rm -f job/out/filler
op rollback "$own" || no_setup "no rollback"
run 4 || right "the launch is refused: $(cat log)"
cat log; got=$(xargs <job/out/log.txt)
[ "$got" = "2 3 4" ] && right "the output is whole"
wrong "the job finished with status 0, and its output has steps $got"
