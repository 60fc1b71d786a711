#!/bin/bash
# Rank 0 calls kedge_skip where the others call kedge_checkpoint with KEDGE_PIN. If both reach the leader together, the missed pin
# is recorded as step 0, not as its own step. The job pins each such step again at once, and with success; `kedge run` still ends with
# "the pins of steps [0] were skipped". If it does not pin them again, their real steps are not remembered.
# Right (promise 13: remembered "until the step is pinned after all"): the run ends with 11, and names exactly the last six steps, which are not
# pinned again. CONTROL=1 has rank 0 make the pinned call too, and must exit with 0.
. "$(dirname "$0")/../../lib/lib.sh" local
cluster up --nodes 2 --racks 2
cat >prog.py <<'END'
import os, time, kedge, numpy
u = numpy.zeros(4)
with kedge.Client("model") as k:
    with k.load() as saved:
        if saved:
            saved.into("u", u)
    for step in range(100, 4001, 100):
        time.sleep(0.2 - time.time() % 0.2)  # stands for a barrier
        if os.environ["KEDGE_RANK"] == "0" and os.environ.get("CONTROL") != "1":
            k.skip("its solver has not converged")
        else:
            k.save(step, {"u": u}, pin=True)
        again = step <= 3400
        k.save(step if again else step + 1, {"u": u}, pin=again, required=True)
        k.wait(kedge.Level.DURABLE)
    print("the model has ended")
END
timeout -s KILL 240 "$K" run --dir "$T/k" --max-failures 1 --ranks 4 -- /usr/bin/python3 prog.py >log 2>&1; rc=$?
[ "$(grep -o 'the model has ended' log | wc -l)" = 4 ] || no_setup "$(tail log)"
named=$(sed -n 's/.*pins of steps \[\([^]]*\)\].*/\1/p' log | tail -1 | xargs -n1 | sort -n | xargs)
want="11: $(seq 3500 100 4000 | xargs)"; [ "$CONTROL" = 1 ] && want="0: "
[ "$rc: $named" = "$want" ] && right "the run exits with $rc, and the missed pins are [$named]"
wrong "the run exits with $rc and names the pins of steps [$named]; those still missed are [${want#*: }]"
