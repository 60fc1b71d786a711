#!/bin/bash
# A program that uses the library appends to a protected output from the second node. Its srun is killed, as by the OOM killer, so its tasks run on until
# Slurm has been told to end them. Here scancel is slow, as with a busy controller: it takes until the next launch has restored.
# Wrong: the next launch neither waits for that nor renews the output, and the old rank's steps stay in it.
# Right: each step once, and status 0. CONTROL=1 kills a rank in place of srun.
. "$(dirname "$0")/../../lib/lib.sh" slurm
five_nodes
build late-appender.c
mkdir bin
printf '#!/bin/sh\nfor _ in $(seq 200); do [ -e appended ] || sleep 0.1; done\nexec %s "$@"\n' "$(command -v scancel)" >bin/scancel; chmod +x bin/scancel
submit_on_five "PATH=$T/bin:\$PATH kedge run --store store -- srun ./model"
within 120 test -e at-3 || no_setup "$(cat job.out)"
victim=$(pgrep -f "$([ -n "$CONTROL" ] && echo "^$T/./model" || echo '^srun .*\./model')") || no_setup "no process to kill" # in this namespace
kill -STOP $victim; kill -9 $victim
within 150 test -s status || no_setup "$(cat job.out)"
grep '^kedge' job.out
[ "$(cat status) $(xargs <history)" = "0 1 2 3 4 5 6" ] && right "each step is there once"
wrong "status $(cat status), and the output has steps $(xargs <history)"
