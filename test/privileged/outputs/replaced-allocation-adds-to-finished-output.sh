#!/bin/bash
# A model names events.txt for each event, adds a row, and drops it. Its allocation is suspended at step 3. The user runs the job to its end on other hosts,
# with a setting that gives no event at step 4. The old allocation is then resumed while the store hangs, and has its event.
# Wrong: its own leader vouches for it, so the finished job's output gains a row that no checkpoint has.
# Right (promises 9 and 15): that output stays as it was. With CONTROL=1 the store has no fault.
# Needs: libfuse3-dev fuse3 pkg-config
. "$(dirname "$0")/../../lib/lib.sh" hosts
cat >../model.py <<'PY'
import os, sys, time, kedge
old = sys.argv[1] == "old"
with kedge.Client("ocean", required_timeout_s=20 if old else 0) as k:
    with k.load() as saved:
        done = saved.step if saved else 0
    for step in range(done + 1, 6):
        first = os.environ["KEDGE_RANK"] == "0"
        try:
            if first and step in ((1, 4) if old else (1,)):
                with open(k.output_path("events.txt"), "a") as rows:
                    print(step, file=rows)
                k.drop("events.txt")
        finally:
            first and open(f"../{sys.argv[1]}-tried-{step}", "w").close()
        k.save(step, {}, required=True)
        k.wait(kedge.Level.DURABLE)
        open(f"../{sys.argv[1]}-saved-{step}", "w").close()
        while old and step == 3 and not os.path.exists("../go"):
            time.sleep(0.05)
PY
faulty_view
mkdir "$G/h5"
new_store "$T/view/store"
job=(timeout -k 10 240 "$K" run --store "$T/view/store" --shell "bash $T/shell" --agent "--listen 127.0.0.1:0")
{ echo $BASHPID >"$G/h5/cgroup.procs"; exec "${job[@]}" --hosts h1,h2 -- python3 ../model.py old; } >../old 2>&1 </dev/null &
await test -e ../old-saved-3
old_is() { for h in 5 1 2; do echo "$1" >"$G/h$h/freezer.state"; done; }
old_is FROZEN
"${job[@]}" --hosts h3,h4 -- python3 ../model.py new >../new 2>&1 </dev/null && [ "$(xargs <events.txt)" = 1 ] || no_setup "$(cat ../new)"
control || touch ../hangs
old_is THAWED
has_ended() { [ -z "$(cat "$G/h5/cgroup.procs")" ]; }
! control || await has_ended
touch ../go
has_tried() { [ -e ../old-tried-4 ] || has_ended; }
await has_tried
[ "$(xargs <events.txt)" = 1 ] && right "the finished output is as it was"
wrong "the finished job's output now has the steps $(xargs <events.txt)"
