#!/bin/bash
# `kedge run --watch --output -- ./model.sh` is killed with SIGKILL, as by the OOM killer. model.sh is a wrapper, which
# starts the model as its child. Only the wrapper gets the parent-death signal, so the model goes on. The same command is
# then run again. It cuts the output back, and starts a second model beside the first.
# Right (promise 14): the second run finishes, and the output has each step once.
# CONTROL=1 has the wrapper exec the model, so that nothing is left over.
. "$(dirname "$0")/../../lib/lib.sh"
new_store
export KEDGE_SOCKET=$T/own.sock
first_at_exit 'for p in $(cat "$T/pids"); do [ "$(readlink /proc/$p/cwd)" = "$T" ] && kill -9 $p; done'
cat > model.py <<'M'
import os, time
print(os.getpid(), file=open("pids", "a"), flush=True)
step = int(os.environ["KEDGE_RESTORED_STEP"])
x = int(open(f"restart.{step}").read()) if step else 1
while step < 60:
    time.sleep(0.2)
    while step == 22 and not os.path.exists("saved"): time.sleep(0.05)
    step += 1
    x = (x * 31 + step) % 1000003
    with open("out.txt", "a") as f: print(step, x, file=f)
    if step % 5 == 0:
        time.sleep(0.02)
        with open(f"restart.{step}", "w") as f: f.write("%09d" % x)
M
printf '#!/bin/bash -e\n%s python3 model.py\n' "$([ -n "$CONTROL" ] && echo exec)" > model.sh
echo 'echo "the model has ended"' >> model.sh; chmod +x model.sh
cmd=("$K" run --store "$T/store" --agent "--dir $T/disk" --watch 'restart.{step}' --start-from none --check 'test -s "$1"' --output 'out.txt={step}' -- ./model.sh)
"${cmd[@]}" >log1 2>&1 & first=$!
await holds list "any(c['step'] == 10 for c in j)"; touch saved
sleep 0.5; kill -9 $first; wait $first 2>/dev/null; sleep 2.4
timeout -k 10 100 "${cmd[@]}" >log2 2>&1 & second=$!
# The first model is left to go on for two more seconds only.
while kill -0 $second 2>/dev/null && [ $(wc -l < pids) = 1 ]; do sleep 0.1; done
sleep 2; old=$(head -1 pids); [ "$(readlink /proc/$old/cwd)" = "$T" ] && kill -9 $old
wait $second; rc=$?
cat log2
[ $rc = 124 ] && exit 2
if [ $rc = 0 ] && [ "$(cut -d' ' -f1 out.txt | xargs)" = "$(seq 60 | xargs)" ]; then echo "RIGHT: exit $rc, and each of the 60 steps is there once"; exit 0; fi
echo "WRONG: exit $rc, and out.txt has $(wc -l < out.txt) lines for 60 steps: $(cut -d' ' -f1 out.txt | sed -n 10,30p | xargs) ..."; exit 1
