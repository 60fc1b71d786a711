#!/bin/bash
# At a site that allows no namespace, a Python model with a timer, as for a progress line or a sampling profiler, touches a file of its own.
# Wrong: the call waits for Kedge's supervisor, a signal ends that wait, and it fails with EINTR, which no local file system gives.
# The rehearsal says that the job fails, with 70. Right, as before the supervisor: status 0. CONTROL=1 has the real unshare.
. "$(dirname "$0")/../../lib/lib.sh" run
mkdir ../bin; [ -n "$CONTROL" ] || ln -s /bin/false ../bin/unshare
cat >model.py <<'M'
import atexit, os, pathlib, signal, time
signal.signal(signal.SIGALRM, lambda *_: None)
signal.setitimer(signal.ITIMER_REAL, 0.01, 0.01)
atexit.register(signal.setitimer, signal.ITIMER_REAL, 0)
step = int(os.environ["KEDGE_RESTORED_STEP"])
if step:
    step = int(pathlib.Path(f"restart.{step}").read_text())
pathlib.Path("alive").touch()
while step < 9:
    step += 1
    for _ in range(5000):
        os.utime("alive")
    time.sleep(0.4)
    pathlib.Path(f"restart.{step}").write_text(f"{step}\n")
    if step > 3:
        os.system(f'"$HERE/../watch/await_step.py" {step - 2}')
M
PATH=$T/bin:$PATH timeout -k 10 240 "$K" rehearse --watch 'restart.{step}' --start-from none --check 'test -s "$1"' -- python3 model.py; rc=$?
[ $rc = 0 ] && right "the restart is exact"
grep -rqs InterruptedError . || no_setup "rehearse exited with $rc"
wrong "status $rc for a job that is right"
