#!/bin/bash
# The loop of files.md, with one restart directory on shared storage, so that `kedge files` runs alone. The model advances
# ocean and ice by 30 days each round, and crashes in the first round between its two files. `kedge run` relaunches it.
# `kedge files restore` says "no checkpoint yet", and leaves the half-written directory. Ocean 90 with ice 60 becomes durable,
# and `kedge run` exits with 0. With two `kedge files` processes, the same crash is caught.
# Right (`kedge files restore --help`: with no checkpoint "the directory stays as the job first found it"; promise 0):
# the relaunch starts from day 0 in both files, and the job finishes.
# CONTROL=1 crashes in the second round.
. "$(dirname "$0")/../../lib/lib.sh"
$K local up --dir $T/c --nodes 2 --racks 2 >/dev/null || exit 2
mkdir restart
cat >loop.sh <<'END'
#!/bin/bash -e
day() { cat restart/$1 2>/dev/null || echo 0; }
$K files restore --delete restart
until [ $(day ice) -ge 60 ]; do
  echo $(($(day ocean) + 30)) >restart/next; mv restart/next restart/ocean
  [ $KEDGE_LAUNCH != 1 ] || [ $(day ice) != $CRASH_AT ] || exit 1
  echo $(($(day ice) + 30)) >restart/next; mv restart/next restart/ice
  $K files save restart
done
END
chmod +x loop.sh
export K
CRASH_AT=$([ -n "$CONTROL" ] && echo 30 || echo 0) timeout 100 $K run --dir $T/c --ranks 1 -- ./loop.sh; rc=$?
$K local exec --dir $T/c -- $K files restore saved >/dev/null
ocean=$(cat saved/ocean 2>/dev/null) ice=$(cat saved/ice 2>/dev/null)
echo "kedge run exited with $rc, and the newest checkpoint has the ocean of day ${ocean:-none} and the ice of day ${ice:-none}"
[ "$rc $ocean $ice" = "0 60 60" ]
