#!/bin/bash
# `kedge run --hosts ... --shell ssh --watch ... --output ... -- ./model.sh`, where model.sh is a wrapper around the model. Rank 1
# crashes once. To end rank 0 on its host, Kedge kills only the wrapper, so its model goes on. The relaunch waits 5 s for that process,
# and then starts a second model beside it. The job exits with 0, and rank 0's output has steps twice, and out of order.
# "shell" stands in for ssh: as under sshd, the command is in a process group of its own, and is joined to the caller only by its pipes.
# Right (promise 14, promise 0): the job finishes, with each step once. CONTROL=1: the wrapper uses exec.
. "$(dirname "$0")/../../lib/lib.sh"
new_store
first_at_exit 'for p in $(cat "$T"/pids.*); do [ "$(readlink /proc/$p/cwd)" = "$T" ] && kill -9 $p; done'
cat > shell <<'M'
here=$(dirname "$0")
export KEDGE_AGENT_DIR="$here/$1" KEDGE_AGENT_SOCKET="$here/$1.sock" KEDGE_AGENT_DOMAIN="rack-$1"
set -o pipefail
setsid --fork --wait sh -c "$2" | cat
M
cat > model.py <<'M'
import os, time
rank, step = os.environ["KEDGE_RANK"], int(os.environ["KEDGE_RESTORED_STEP"])
with open("pids." + rank, "a") as f: print(os.getpid(), file=f)
while step < 80:
    time.sleep(0.2 - time.time() % 0.2)
    step += 1
    with open("out." + rank, "a") as f: print(step, file=f)
    if (rank, step, os.environ["KEDGE_LAUNCH"]) == ("1", 23, "1"): os._exit(1)
    if step % 60 == 0: print("step", step, flush=True)  # a leftover dies here, of its broken pipe
    if step % 5 == 0:
        time.sleep(0.08)
        with open(f"restart.{step}.{rank}", "w") as f: f.write("%09d" % step)
M
printf '#!/bin/bash -e\n%s python3 model.py\necho "the model has ended"\n' "$([ -n "$CONTROL" ] && echo exec)" > model.sh; chmod +x model.sh
timeout -k 10 240 "$K" run --store "$T/store" --hosts h1,h2 --shell "bash $T/shell" --agent "--listen 127.0.0.1:0" \
  --watch 'restart.{step}.{rank}' --start-from none --check 18 --output 'out.*={step}' -- ./model.sh >log 2>&1; rc=$?
cat log
[ $rc = 124 ] || [ ! -e pids.0 ] && exit 2
[ $rc = 0 ] && [ "$(xargs < out.0)" = "$(seq 80 | xargs)" ] && { echo "RIGHT: exit $rc, and each of the 80 steps is there once"; exit 0; }
echo "WRONG: exit $rc, and out.0 has $(wc -l < out.0) lines for 80 steps: $(sed -n 13,30p out.0 | xargs) ..."; exit 1
