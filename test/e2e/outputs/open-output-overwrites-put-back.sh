#!/bin/bash
# A program has its output open at the end, without O_APPEND, through its restore. The operator goes back to step 1, and then returns to step 4, so the restore puts steps 2 to 4 back.
# Kedge moves a descriptor only if it stands past the end. This one stands before it, so step 5 is written over step 2, and the program ends with 0.
# Right (journal/bugs/open-output-gets-hole.md): each step once, or an error. With CONTROL=1 the program opens it after the restore, as the manual's example would.
. "$(dirname "$0")/../../lib/lib.sh" local
build open-output-overwrites-put-back.c
early=(early); control && early=()
cluster up --nodes 2 --racks 2
on ./model 4 "${early[@]}" || no_setup "the first run failed"
own=$("$K" list --store k/store | awk '$2 == 4 {print $1}')
"$K" rollback --store k/store --step 1 && on ./model 1 && "$K" rollback --store k/store "$own" || no_setup "no rollback"
on ./model 5 "${early[@]}" || right "refused"
[ "$(xargs <history)" = "1 2 3 4 5" ] && right "each step is there once"
wrong "status 0, and the output has steps $(xargs <history)"
