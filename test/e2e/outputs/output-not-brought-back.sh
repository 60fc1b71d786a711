#!/bin/bash
# A job goes back from step 20 to step 10, then to step 0, before which its output did not exist, and writes nothing (as with
# --fall-back and a job that fails at its start). Then it returns to step 20. Kedge has every byte of the output in its own cuts,
# but takes the file for one that the user moved away: the restore gives KEDGE_OK, and the output begins anew, without steps 1 to 20.
# Right (docs/reference/outputs.md: "a later restore can put it back"): steps 1 to 20. CONTROL=1 leaves out the stop at step 10.
. "$(dirname "$0")/../../lib/lib.sh" local
cluster up --nodes 2 --racks 2
cat >prog.py <<'END'
import sys, kedge, numpy
u = numpy.zeros(4)
with kedge.Client("model") as k:
    path = k.output_path("energy.txt")
    with k.load() as saved:
        pass
    if not saved:
        for step in range(21):
            if step:
                with open(path, "a") as out:
                    print(step, file=out)
            if step % 10 == 0:
                k.save(step, {"u": u}, required=True, pin=True)
                print(step, k.wait(kedge.Level.DURABLE).id)
END
on /usr/bin/python3 prog.py >ids || exit 2
stops="10 0 20"; [ "$CONTROL" = 1 ] && stops="0 20"
for step in $stops; do
  on "$K" rollback "$(awk -v s=$step '$1 == s {print $2}' ids)" >log 2>&1 || { cat log; exit 2; }
  on /usr/bin/python3 prog.py >log 2>&1 || { echo "WRONG: the restore of step $step failed: $(tail -1 log)"; exit 1; }
done
[ "$(cat energy.txt 2>/dev/null | xargs)" = "$(seq 20 | xargs)" ] && { echo "RIGHT: energy.txt has steps 1 to 20"; exit 0; }
echo "WRONG: step 20 was restored with no error, but energy.txt has $(cat energy.txt 2>/dev/null | wc -l) of its 20 lines; the rest lie in $(echo energy.txt.cut-*)"; exit 1
