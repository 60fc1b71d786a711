#!/bin/bash
# The sync of an output hangs, so its checkpoint is skipped, and so is the next. The program knows of both, and closes.
# kedge_close still waits ten minutes for the first one's sync. Release 0.3.0 closed at once.
# Right: kedge_close does not wait for a snapshot that has been skipped. CONTROL=1 leaves the second call out.
. "$(dirname "$0")/../../lib/lib.sh" local
cat >model.py <<'END'
import contextlib, kedge, os, pathlib, signal
k = kedge.Client()
out = k.output_path("out")
with k.load(): pass
pathlib.Path(out).write_text("1\n")
for step in [1] if os.environ.get("CONTROL") else [1, 2]:
    k.save(step, {"u": 0}, required=step == 1)
    with contextlib.suppress(kedge.SkippedError):
        k.wait()
print("decided", flush=True)
signal.signal(signal.SIGALRM, signal.SIG_DFL)
signal.alarm(100)
k.close()
print("closed", flush=True)
os._exit(0)
END
export KEDGE_STORE=$T/store KEDGE_SOCKET=$T/agent.sock KEDGE_RUN=a KEDGE_RANK=0 KEDGE_SIZE=1
# The rank's sync blocks in this library, which stands in for a file system that hangs.
echo '#include <unistd.h>
int fdatasync(int fd) { for (;;) pause(); }' | cc -shared -fPIC -o hang.so -x c - || no_setup "cannot build"
new_store "$KEDGE_STORE"
"$K" agent --dir "$T/disk" --domain r0 --nodes 1 --listen 127.0.0.1:0 --attempt-deadline 3s 2>agent.log &
agent=$!
LD_PRELOAD=$T/hang.so timeout -s KILL 110 /usr/bin/python3 model.py >log 2>&1
kill $agent
grep -q ^decided log || no_setup "$(tail -1 log)"
grep -q ^closed log && right "the handle closed"
wrong "both calls were known to be skipped, and kedge_close had not returned 20 s later"
