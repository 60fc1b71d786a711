#!/bin/bash
# A watched program does not notice a short write. Its first sets meet a limit on the size of files, so each is cut at the same length.
# The job crashes, and its next launch has no such limit.
# Wrong: the second stump has the sizes of the first, so it is saved as whole and becomes durable. The job resumes from it, to a wrong result.
# Right: the job finishes with the right result, or is refused with nothing saved. CONTROL=1 has no limit.
. "$(dirname "$0")/../../lib/lib.sh" run
cat >../model.py <<'M'
import array, os, resource, signal
step, first = int(os.environ["KEDGE_RESTORED_STEP"]), os.environ["KEDGE_LAUNCH"] == "1"
if first and not os.environ.get("CONTROL"):
    signal.signal(signal.SIGXFSZ, signal.SIG_IGN)
    resource.setrlimit(resource.RLIMIT_FSIZE, (4096, -1))
field = array.array("q", [0] * 2048)
if step: open(f"r.{step}", "rb").readinto(field)
for step in range(step + 1, 4):
    field = array.array("q", (cell + 1 for cell in field))
    fd = os.open(f"r.{step}", os.O_WRONLY | os.O_CREAT); os.write(fd, field); os.close(fd)
if first: os.system("timeout 20 sh ../await 2"), os._exit(1)
print("result", sum(field))
M
run --watch 'r.{step}' --start-from none --check 16384 -- python3 ../model.py >../log 2>&1; status=$?; cat ../log
[ $status != 124 ] || no_setup "timed out"
[ $status = 0 ] && grep -qx 'result 6144' ../log && right "the result is that of an unbroken run"
[ $status != 0 ] && [ -z "$(steps durable)" ] && right "refused, with nothing saved"
wrong "status $status; a stump is the durable checkpoint of step $(steps durable), and the job resumed from it to the $(grep ^result ../log), not 6144"
