#!/bin/bash
# An experiment pins steps 10, 20 and 30, and is archived. Another replaces it with KEDGE_REPLACE, from step 15, and goes on to step 42.
# By then the store has deleted all of the second experiment's steps below 40.
# Wrong: a step names a checkpoint of the first experiment, in the job's store or in its archive.
# Right (archive.md): only an ID does. With CONTROL=1 the job goes on from step 30 instead, and the steps name its own.
. "$(dirname "$0")/../../lib/lib.sh" run
cat >"$T/fresh.c" <<'C'
#include <kedge.h>
#include <stdio.h>
#include <stdlib.h>
int main(int argc, char **argv) { /* STEP...: saves those steps with no restore */
  kedge_t *k;
  long state = 2;
  if (kedge_open(&k, NULL) || kedge_protect(k, "state", &state, sizeof state)) return 1;
  for (int i = 1; i < argc; i++)
    if (kedge_checkpoint(k, atol(argv[i]), KEDGE_REQUIRED | KEDGE_REPLACE) || kedge_wait(k, KEDGE_DURABLE, -1, NULL)) return puts(kedge_error(k)), 1;
  return kedge_close(k);
}
C
build "$T/fresh.c" job/fresh
build_rank job/rank
run --ranks 1 -- ./rank p10 p20 p30 >log 2>&1 && op archive --kept archive || no_setup "$(cat log)"
second=(./fresh 15 40 41 42)
! control || second=(./rank 40 durable 41 durable 42)
run --ranks 1 -- "${second[@]}" >log 2>&1 && op archive archive || no_setup "$(cat log)"
[[ " $(steps durable) " != *" 15 "* ]] || no_setup "step 15 is still there"
# names COMMAND...: whether that takes the step
names() { if "$@"; then control; else ! control; fi || wrong "$*"; }
for step in 10 30; do
  names op archive --step $step "own$step"
  names "$K" archive --store archive --step $step "archived$step"
  names op export --step $step "out$step"
  names op pin --step $step
done
rm -r archive/log && "$K" recover --store archive || no_setup "no new log"
[ "$(S=archive ask list "*[c['step'] for c in j if c.get('passed_over')]")" = "$(control || echo 10 20 30)" ] || wrong "the archive's new log has lost a mark"
op archive "$(id_of 30)" by-id || wrong "its ID does not name step 30"
right "each step names the job's own checkpoint or none"
