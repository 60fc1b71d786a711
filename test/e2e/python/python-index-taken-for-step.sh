#!/bin/bash
# A model protects `lambda: ring[head]`, and head with a setter, as the manual says. The ring has 12 places, head moves on by 5 between checkpoints, and the step counts the checkpoints.
# The job resumes exactly from step 5, with head 1. At the next checkpoint head is 6, and so is the step, so Kedge takes head for a step that was set too late.
# Wrong: that checkpoint and all later ones are refused, at every launch. Right (C22): the job goes on. With CONTROL=1 it resumes from step 4.
. "$(dirname "$0")/../../lib/lib.sh" local
cat >model.py <<'E'
import sys, types, kedge, numpy as np
m = types.SimpleNamespace(head=0, ring=[np.zeros(4) for _ in range(12)])
with kedge.Client("model") as k:
    k.protect("head", lambda: m.head, setter=lambda saved: setattr(m, "head", int(saved)))
    k.protect("u", lambda: m.ring[m.head])
    saved = k.restore()
    for step in range(saved.step if saved else 0, int(sys.argv[1])):
        for _ in range(5):
            m.ring[(m.head + 1) % 12][:] = m.ring[m.head] + 1
            m.head = (m.head + 1) % 12
        k.checkpoint(step + 1, required=True)
    k.wait()
    print("value", int(m.ring[m.head][0]))
E
first=5; control && first=4
cluster up --nodes 2 --racks 2
on /usr/bin/python3 model.py $first >log 2>&1 || no_setup "$(cat log)"
on /usr/bin/python3 model.py 10 >log 2>&1 || wrong "a right program is refused: $(tail -1 log)"
grep -q '^value 50$' log && right "it is exact"
wrong "status 0 and $(tail -1 log), not 50"
