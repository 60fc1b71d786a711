#!/bin/bash
# `kedge verify --store-only` reads the store of a running job, whose rule retires old checkpoints. Nothing is damaged.
# Wrong: the manifests are read again after all bundles, so a checkpoint that was retired after its bundles had been verified
# is called "missing or damaged", and the status is 7.
# Right (verify --help: "7 if damage is left or a checkpoint is lost"): 0. CONTROL=1 saves nothing meanwhile.
# The verify is held with SIGSTOP once it has begun to read the second checkpoint, in the place of a large store's long read.
. "$(dirname "$0")/../../lib/lib.sh" pair
export KB=65536
pair_up --keep 2 --keep-durable 2 && pair_job 1 durable 2 durable >log || no_setup "$(cat log)"
dirs=("$S"/checkpoints/*)
python3 - "$K" "$S" "${dirs[1]}" >verdict <<'P' &
import os, signal, subprocess, sys, time
kedge, store, second = sys.argv[1:]
def reads(pid):
    try: return any(second in (to := os.readlink(f"/proc/{pid}/fd/{fd}")) and to.endswith(".bundle") for fd in os.listdir(f"/proc/{pid}/fd"))
    except OSError: return False
for _ in range(50):
    p = subprocess.Popen([kedge, "verify", "--store", store, "--store-only"], stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    while p.poll() is None and not reads(p.pid): pass
    if p.poll() is None:
        p.send_signal(signal.SIGSTOP); time.sleep(0.3)
        if reads(p.pid): break
        p.send_signal(signal.SIGCONT)
    p.communicate()
else: sys.exit(2)
open("held", "w").close()
end = time.time() + 240
while not os.path.exists("go") and time.time() < end: time.sleep(0.1)
p.send_signal(signal.SIGCONT)
print(p.communicate()[0], "status", p.returncode)
P
within 120 test -e held || no_setup "the verify was not held"
[ -n "$CONTROL" ] || { pair_job 3 durable >log && within 120 test ! -e "${dirs[0]}"; } || { touch go; wait; no_setup "nothing was retired"; }
touch go; wait; cat verdict
grep -q 'status 0' verdict && right "no damage is reported"
wrong "a healthy store is called damaged"
