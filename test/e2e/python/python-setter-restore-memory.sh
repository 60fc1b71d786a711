#!/bin/bash
# A model protects a field's interior, 400 MB with gaps, through a setter, as the manual says. Its memory is limited to three times that, which a first run needs,
# and 256 MiB, which the changelog says to leave for a restore, and 128 MiB more. The first run saves. The restore makes two more whole copies, only to compare them.
# Wrong: every restart fails with MemoryError. Right (0.3.0, and the upgrade notes): it resumes. With CONTROL=1 there is no limit.
. "$(dirname "$0")/../../lib/lib.sh" local
cat >model.py <<'P'
import os, resource, kedge, numpy as np
n = 7000
if os.environ.get("CONTROL") != "1":
    used = next(int(line.split()[1]) << 10 for line in open("/proc/self/status") if line.startswith("VmData"))
    resource.setrlimit(resource.RLIMIT_DATA, (used + 3 * 8 * n * n + (384 << 20),) * 2)
u = np.zeros((n + 2, n + 2))
def put(saved):
    u[1:-1, 1:-1] = saved
with kedge.Client("model") as k:
    k.protect("u", lambda: u[1:-1, 1:-1], setter=put)
    step = (k.restore() or kedge.Info(0, 0)).step
    u[1:-1, 1:-1] += 1
    k.checkpoint(step + 1, required=True)
    k.wait()
    print("value", int(u[n, n]))
P
cluster up --nodes 2 --racks 2 --plain-store --memory 2GiB
export OPENBLAS_NUM_THREADS=1
[ "$(on /usr/bin/python3 model.py)" = "value 1" ] || no_setup "the first run failed"
said=$(on /usr/bin/python3 model.py 2>&1)
[ "$said" = "value 2" ] && right "it resumed"
wrong "the restart said: $(tail -1 <<<"$said")"
