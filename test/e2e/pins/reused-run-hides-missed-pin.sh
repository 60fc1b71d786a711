#!/bin/bash
# A job script sets KEDGE_RUN to the experiment's name, so each allocation's run has the same ID, and nothing refuses that. In the first allocation the
# pin of step 100 is skipped, and the user gives it up with `unpin --missed`. In the second, the pin of step 200 is skipped at the same call of the run.
# Wrong: the second miss is taken for the first one, which is closed. Status, the metrics and later allocations know nothing of it.
# Right (promise 13): the missed pin is remembered, or the ID is refused.
# CONTROL=1 gives each run its own ID.
. "$(dirname "$0")/../../lib/lib.sh" agents
export PYTHONPATH=$P/share/kedge/python PYTHONDONTWRITEBYTECODE=1
cat >$T/prog.py <<'END'
import os, sys, time, kedge, numpy
step, u = int(sys.argv[1]), numpy.zeros(4)
with kedge.Client("model") as k:
    with k.load() as saved:
        if saved:
            saved.into("u", u)
    if os.environ["KEDGE_RANK"] == "0":
        time.sleep(1)
        k.skip("its solver has not converged")
    else:
        k.save(step, {"u": u}, pin=True)
    time.sleep(1)
    k.save(step + 1, {"u": u}, required=True)
    k.wait(kedge.Level.DURABLE)
END
allocation() {
    for i in 0 1 2; do agent n$i r$i $1 --nodes 3; done; up 3; job=()
    for i in 0 1; do KEDGE_STORE=$S KEDGE_RUN=experiment${CONTROL:+$1} KEDGE_RANK=$i KEDGE_SIZE=2 KEDGE_SOCKET=$T/n$i.sock timeout 110 /usr/bin/python3 $T/prog.py $2 & job+=($!); done
    ended
}
allocation A 100 || no_setup "the first run"
op unpin --missed || no_setup "unpin"; sleep 1; stop n0 n1 n2
if ! allocation B 200 2>$T/said; then
    tail -2 $T/said; [ -z "$CONTROL" ] && grep -qE 'run ID|KEDGE_RUN' $T/said || no_setup "the second run failed"
    right "the second run was refused for its ID"
fi
op status >$T/status; head -4 $T/status; n=$(grep -c 'pinned checkpoint.* skipped' $T/status)
echo "the pin of step 200 was skipped, and status has $n warnings of it"
[ $n != 0 ] || exit 1
