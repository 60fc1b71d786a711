#!/bin/bash
# A model saves a field's interior, 374 MiB with gaps. Its memory is limited to that, and 320 MiB more.
# Right: it saves and resumes, since neither makes a copy in the rank's own memory. With CONTROL=1 there is no limit.
. "$(dirname "$0")/../../lib/lib.sh" local
cat >model.py <<'P'
import os, resource, kedge, numpy as np
n = 7000
if os.environ.get("CONTROL") != "1":
    used = next(int(line.split()[1]) << 10 for line in open("/proc/self/status") if line.startswith("VmData"))
    resource.setrlimit(resource.RLIMIT_DATA, (used + 8 * n * n + (320 << 20),) * 2)
u = np.zeros((n + 2, n + 2))
with kedge.Client("model") as k:
    with k.load() as saved:
        if saved:
            saved.into("u", u[1:-1, 1:-1])
    step = saved.step if saved else 0
    u[1:-1, 1:-1] += 1
    k.save(step + 1, {"u": u[1:-1, 1:-1]}, required=True)
    k.wait()
    print("value", int(u[n, n]))
P
cluster up --nodes 2 --racks 2 --plain-store --memory 2GiB
export OPENBLAS_NUM_THREADS=1
[ "$(on /usr/bin/python3 model.py)" = "value 1" ] || no_setup "the first run failed"
said=$(on /usr/bin/python3 model.py 2>&1)
[ "$said" = "value 2" ] && right "it resumed"
wrong "the restart said: $(tail -1 <<<"$said")"
