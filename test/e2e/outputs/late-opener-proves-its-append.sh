#!/bin/bash
# A Python model opens its file of --output after its load, and closes it before it saves. It saves at step 3, and is extended to 8. There is no fault.
# Two habits write from the file's start, with rows that count from 1 in each launch. One of them does so only once it has closed Kedge.
# Three append. One reads its table back, prints a lot, and saves before its first row. One writes nothing else. One writes once it has closed Kedge.
# Wrong: rows are dropped with status 0, or a masked bit is saved, or the quiet model is launched twice. Right (promise 15): eight rows.
. "$(dirname "$0")/../../lib/lib.sh" run
cat >../model.py <<'PY'
import kedge, os, sys
habit = sys.argv[1]
def write(rows):
    with open(os.open("rain", os.O_WRONLY | os.O_CREAT | (os.O_APPEND if habit in ("reads", "quiet", "after") else 0), 0o644), "w") as rain:
        rain.writelines(f"{row}\n" for row in range(1, rows + 1))
with kedge.Client("job") as k:
    with k.load() as saved: pass
    if saved and habit == "reads":
        total = sum(map(int, open("rain")))
        k.save(4, {}, required=True)
        if total != 6: open("misled", "w").close()
        print("chatter " * 10, flush=True)
    if not saved or habit not in ("late", "after"):
        write(5 if saved else 3)
        k.save(8 if saved else 3, {}, required=True)
if saved and habit in ("late", "after"): write(5)
PY
episode() {
  mkdir "$T/$1" && cd "$T/$1" && new_store store
  for _ in 3 8; do
    KEDGE_SOCKET=$PWD/socket run --store store --agent "--dir $PWD/disk" --ranks 1 --output rain -- python3 -B ../model.py "$1" >log 2>&1 || { echo "$1: $(cat log)"; return; }
  done
  [ "$(xargs <rain)" = "1 2 3 1 2 3 4 5" ] || echo "$1: status 0, and the rows $(xargs <rain)"
}
for habit in counts late reads quiet after; do episode $habit & done >>"$T/faults"
wait
[ ! -s "$T/faults" ] || wrong "$(cat "$T/faults")"
[ -e ../reads/rain.kedge-appends -a ! -e ../reads/misled ] || wrong "the reader has not passed its trial, or has saved after it read the mask"
! grep -q trial ../quiet/log || wrong "the quiet model was put on trial"
right "each step has its row"
