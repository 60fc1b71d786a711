#!/bin/bash
# A model forgets a counter, and holds a static mutex during its checkpoints.
# Wrong: the trials of the rehearsal's search put the mutex back locked. Each hangs for three minutes, and nothing is proven.
# Right (rehearse.md): the counter is called needed.
# With CONTROL=1 the model takes no lock.
. "$(dirname "$0")/../../lib/lib.sh" run
build forgetful.c job/model -g
how=mutex; ! control || how=plain
timeout -k 10 240 "$K" rehearse -- ./model $how >../said 2>&1
grep -q 'BAD RESTART' ../said || no_setup "$(cat ../said)"
grep -q 'needed *counter' ../said || wrong "$(cat ../said)"
right "the counter is found"
