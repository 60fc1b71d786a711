#!/bin/bash
# The sync of an output hangs. The program withdraws the output, and saves a later checkpoint without it.
# Release 0.3.0 then closed at once. Right: kedge_close does not wait for a snapshot that is no longer of use.
# CONTROL=1: the sync does not hang.
. "$(dirname "$0")/../../lib/lib.sh" local
cat >model.py <<'END'
import kedge, os, pathlib, signal
k = kedge.Client()
out = k.output_path("out")
with k.load(): pass
pathlib.Path(out).write_text("1\n")
k.save(1, {"u": 0}, required=True)
k.drop("out")
k.save(2, {"u": 0}, required=True)
print("saved step", k.wait().step, flush=True)
signal.signal(signal.SIGALRM, signal.SIG_DFL)
signal.alarm(100)
k.close()
print("closed", flush=True)
os._exit(0)
END
export KEDGE_STORE=$T/store KEDGE_SOCKET=$T/agent.sock KEDGE_RUN=a KEDGE_RANK=0 KEDGE_SIZE=1
new_store "$KEDGE_STORE"
"$K" agent --dir "$T/disk" --domain r0 --nodes 1 --listen 127.0.0.1:0 --attempt-deadline 3s 2>agent.log &
agent=$!
# The rank's sync blocks in this library, which stands in for a file system that hangs.
echo '#include <unistd.h>
int fdatasync(int fd) { for (;;) pause(); }' | cc -shared -fPIC -o hang.so -x c - || { kill $agent; no_setup "cannot build"; }
hang=$T/hang.so; control && hang=
LD_PRELOAD=$hang timeout -s KILL 110 /usr/bin/python3 model.py >log 2>&1
kill $agent
grep -q '^saved step 2' log || no_setup "$(tail -1 log)"
grep -q ^closed log && right "the handle closed"
wrong "step 2 was saved, and kedge_close had not returned 20 s later"
