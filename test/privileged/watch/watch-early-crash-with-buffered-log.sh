#!/bin/bash
# A watched model writes its sets by the clock, so their steps differ between launches, and takes a checksum of each. Its log goes through a buffer.
# It crashes once after its first set, before any row has left the buffer. The relaunch starts from nothing, as it should, and comes to its end.
# Wrong: Kedge takes the model's own first set for lost input, saves nothing, and ends the job with 70. The same command then fails again.
# Right (run.md): a crash is relaunched, and the job finishes. With CONTROL=1 the model takes no checksums.
. "$(dirname "$0")/../../lib/lib.sh" run
cat >../model.py <<'PY'
import os, zlib
first = not os.path.exists("../crashed")
with open("log", "a") as log:
    for step in range(int(os.environ.get("KEDGE_RESTORED_STEP") or 0) + 1, 45):
        print(step, "row", file=log)
        if step % (10 if first else 11) == 0:
            with open(f"state.{step}", "w") as f:
                f.write(f"{step:8}")
            if not os.environ.get("CONTROL"):
                with open(f"state.{step}", "rb") as f:
                    print("checksum", zlib.crc32(f.read()), flush=True)
            if first:
                open("../crashed", "w").close()
                os.kill(os.getpid(), 9)
PY
job() { run --watch 'state.{step}' --start-from none --check 8 --output 'log={step} ' -- python3 ../model.py; }
job; status=$?
[ -e ../crashed ] || no_setup "the model did not run"
[ $status = 0 ] || { job; wrong "status $status after one early crash, and $? when it is run again; durable: '$(steps durable)'"; }
right "the job finished at step $(steps durable)"
