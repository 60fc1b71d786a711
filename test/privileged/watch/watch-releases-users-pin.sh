#!/bin/bash
# A watched job with {time} runs three times, and reads its set each time. After the second run, the user pins the first run's last checkpoint with `kedge pin`.
# Wrong: Kedge had pinned that one too, and takes the user's pin for its own. A later launch releases it, and the checkpoint is deleted with no word.
# Right (promise 8): a pin stays until the user takes it back. With CONTROL=1 the pin has a --note.
. "$(dirname "$0")/../../lib/lib.sh" run
cat >../model.py <<'M'
import mmap, os, sys
day = int(os.environ["KEDGE_RESTORED_SET"] or 0)
if day:
    with open(f"r.{day}", "rb") as f:
        state = mmap.mmap(f.fileno(), 0, prot=mmap.PROT_READ)
        assert int(f.read()) == day
for day in range(day + 1, int(sys.argv[1]) + 1):
    with open(f"r.{day}", "w") as f:
        f.write(f"{day:9}\n")
M
job() { run --watch 'r.{time}' --start-from none --check 10 -- python3 ../model.py "$1" || no_setup "the run up to day $1"; }
job 1; job 5
id=$(id_of 1) || no_setup "day 1 is not kept"
note=()
! control || note=(--note 'for the paper')
op pin "$id" "${note[@]}" || no_setup "the pin"
job 6; job 7; job 8
op list
[[ " $(steps durable) " == *" 1 "* ]] && holds list "[c for c in j if c['id'] == $id and c.get('pinned')]" && right "the user's pin stays"
wrong "the user pinned step 1, and the durable steps are now: $(steps durable)"
