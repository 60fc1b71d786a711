#!/bin/bash
# Two users share a project directory that their group can write. The first runs a job in project/run, loses a node, finishes, and deletes project/run.
# Its claim stays in project, with mode 0644. The second user runs the same case in a new project/run, so the store has the same path, and loses a node too.
# Wrong: the new launch cannot write the colleague's file, and claims only lower directories. The old rank watches only the highest, so it is never held,
# and the job exits with 0 and lacks two steps. Right: each step once. With CONTROL=1 the first user's directory has another name.
. "$(dirname "$0")/../../lib/lib.sh" hosts
build late-directory.c
chmod 755 "$T"; install -d -m 2775 -g 61000 "$T/project" || no_setup "needs root"
# job USER DIRECTORY: rank 1's node freezes before the first step, and thaws when a spare has written three.
job() {
  local as=(setpriv --reuid "$1" --regid 61000 --clear-groups) own=$T/user$1 pid rank job
  install -d -o "$1" "$own"; cp "$T/shell" "$own"; chown "$1" "$G"/h?/cgroup.procs
  "${as[@]}" mkdir -p "$2/out" && cd "$2" || no_setup "mkdir"
  new_store "$2/store"
  HOME=$own "${as[@]}" timeout -k 10 240 "$K" run --store "$2/store" --hosts h1,h2,h3,h4 --spares 2 --shell "bash $own/shell" --agent "--listen 127.0.0.1:0" -- "$T/model" 2>&1 </dev/null | cat >"$T/log" & job=$!
  within 120 test -e spinning-up || no_setup "$(cat "$T/log")"
  echo FROZEN >"$G/h2/freezer.state"
  for pid in $(<"$G/h2/cgroup.procs"); do [ "$(readlink "/proc/$pid/exe")" != "$T/model" ] || rank=$pid; done
  within 120 test -e at-3 || no_setup "$(cat "$T/log")"
  touch old-goes-on
  mkdir -p "$G/h5"; echo "$rank" >"$G/h5/cgroup.procs" # the rank thaws first
  within 120 test -e written || no_setup "the old rank did not run"
  touch new-goes-on; echo THAWED >"$G/h2/freezer.state"
  wait $job; cat "$T/log"
  steps=$(xargs <out/history); cd "$T" || exit 2
}
first=$T/project/run${CONTROL:+-before}
job 61001 "$first"
[ "$steps" = "1 2 3 4" ] || wrong "the first user's output has steps $steps"
rm -r "$first"
job 61002 "$T/project/run"
ls -lan project
[ "$steps" = "1 2 3 4" ] && right "each step is there once"
wrong "the second user's output has steps $steps"
