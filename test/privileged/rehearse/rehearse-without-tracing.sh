#!/bin/bash
# A job changes the mode of a linked input. The site allows no namespace, and no tracing: here strace has the only tracer's place.
# Wrong: the rehearsal warns, goes on, and changes the real file.
# Right: it refuses, and names the flag by which the user vouches for the job. With that, the file's contents are still guarded.
# With CONTROL=1 tracing is allowed.
. "$(dirname "$0")/../../lib/lib.sh" run
packages strace
build means.c job/means
echo input >../forcing; chmod 644 ../forcing; ln -s "$T/forcing" forcing
ln -s /bin/false "$T/unshare"
traced=(strace -f -o /dev/null -e trace=none); ! control || traced=()
rehearse() { PATH=$T:$PATH timeout -k 10 240 "${traced[@]}" "$K" rehearse "${@:2}" -- sh -c "$1; exec ./means 20 10 mean all" >../said 2>&1; }
rehearse 'chmod 600 forcing'
[ "$(stat -c %a ../forcing)" = 644 ] || wrong "the real file's mode has changed"
control || grep -q -e --unconfined-modes ../said || wrong "no way on is named: $(cat ../said)"
rehearse '(echo more >>forcing)' --unconfined-modes && [ "$(cat ../forcing)" = input ] || wrong "with the flag: $(cat ../said ../forcing)"
right "the real file is unchanged"
