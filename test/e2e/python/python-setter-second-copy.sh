#!/bin/bash
# A model saves a contiguous field of 488 MiB. Its memory is limited to that, and 320 MiB more.
# Wrong: the job saves, and every restart fails with MemoryError. Right: it resumes. With CONTROL=1 the limit has room for two copies.
. "$(dirname "$0")/../../lib/lib.sh" local
cat >model.py <<'P'
import os, resource, kedge, numpy as np
n, copies = 8000, 3 if os.environ.get("CONTROL") == "1" else 1
used = next(int(line.split()[1]) << 10 for line in open("/proc/self/status") if line.startswith("VmData"))
resource.setrlimit(resource.RLIMIT_DATA, (used + copies * 8 * n * n + (320 << 20),) * 2)
u = np.zeros((n, n))
with kedge.Client("model") as k:
    with k.load() as saved:
        if saved:
            saved.into("u", u)
    step = saved.step if saved else 0
    u += 1
    k.save(step + 1, {"u": u}, required=True)
    k.wait()
    print("value", int(u[-1, -1]))
P
cluster up --nodes 2 --racks 2 --plain-store --memory 3GiB
export OPENBLAS_NUM_THREADS=1
[ "$(on /usr/bin/python3 model.py)" = "value 1" ] || no_setup "the first run failed"
said=$(on /usr/bin/python3 model.py 2>&1)
[ "$said" = "value 2" ] && right "it resumed"
wrong "the restart said: $(tail -1 <<<"$said")"
