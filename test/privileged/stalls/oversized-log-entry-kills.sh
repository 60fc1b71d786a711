#!/bin/bash
# The newest log entry is damaged so that its file is 3 GiB long. Its .copy is whole. The user has 1 GiB of memory.
# Wrong: `kedge list` and `kedge run` read the whole file, and are killed for memory with no message.
# Right (promise 7): the copy replaces it, and the job resumes. With CONTROL=1 the damaged file has 3 KiB.
. "$(dirname "$0")/../../lib/lib.sh" run
. "$HERE/capped.sh"
build_rank
run -- ../rank 1 2 </dev/null || no_setup "the first run"
size=3G; control && size=3K
truncate -s $size "$(ls "$S"/log/*[0-9] | tail -n 1)"
capped "$K" list --store "$S"; listed=$?
capped "$K" run "${run_flags[@]}" -- ../rank 3; ran=$?
[ "$(kills)" = 0 ] && [ $listed = 0 ] && [ $ran = 0 ] && right "the job resumed"
wrong "kedge list gave $listed and kedge run $ran; the kernel killed $(kills) processes for memory"
