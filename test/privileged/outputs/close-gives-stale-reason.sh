#!/bin/bash
# A model's last save is done. Then its outputs' directory takes no more changes, or its file system hangs, and the model closes Kedge.
# Wrong: the close fails with an earlier call's message, "the job has no checkpoint yet". Right: it tells of the output. CONTROL=1 has no fault.
# Needs: strace e2fsprogs
. "$(dirname "$0")/../../lib/lib.sh" local
cat >model.py <<'PY'
import os, sys, time, kedge
k = kedge.Client("ocean")
path = k.output_path(sys.argv[1] + "/rows")
with k.load(), open(path, "a") as rows:
    print(1, file=rows)
k.save(1, {}, required=True)
k.wait()
os.symlink(str(os.getpid()), sys.argv[1] + ".saved")
while not os.path.exists(sys.argv[1] + ".go"):
    time.sleep(0.05)
try:
    k.close()
    print("closed", flush=True)
except kedge.Error as error:
    print("failed:", error, flush=True)
PY
for fault in refuses hangs; do
  C=$T/$fault.k; cluster up --nodes 2 --racks 2
  KEDGE_REQUIRED_TIMEOUT=10 on python3 model.py $fault >$fault.said &
  await test -L $fault.saved; model=$(readlink $fault.saved)
  if control; then :
  elif [ $fault = refuses ]; then chattr +i refuses || no_setup "chattr"; first_at_exit "chattr -i $T/refuses"
  else strace -f -o /dev/null -e trace=/^rename -e inject=/^rename:delay_enter=100s -p "$model" & await is_traced "$model"
  fi
  touch $fault.go; await test -s $fault.said
  grep -q "$(control && echo closed || echo 'failed:.* output')" $fault.said || wrong "the directory $fault, and the close has $(cat $fault.said)"
done
right "each close gives its own reason"
