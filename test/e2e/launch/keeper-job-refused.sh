#!/bin/bash
# Keepers ask for a running job at once, and are too few, too small or short of time. Then an errand asks for it.
# Right (docs/reference/keeper-job.md): each is refused with its reason, and the job never stops. No flag is dropped in silence.
. "$(dirname "$0")/../../lib/lib.sh" keeper-job
keepers early
ends early 0
says early 'not needed'

large a "${no_drain[@]}" --deadline 100h
save_up_to a 2
# refused NAME REASON FLAG...
refused() {
  run "${@:3}" > >(cat >"$1.log") 2>&1 && wrong "$1 was accepted: $(logs)"
  says "$1" "$2"
}
refused few 'all in one domain' --as-keepers --take-over --hosts 'f[1-2]' --agent '--domain rack'
refused small 'ask for more nodes' --as-keepers --take-over --hosts 's[1-2]' --agent '--disk 2MiB'
refused brief 'the last drain needs' --as-keepers --take-over --hosts 'b[1-2]' --deadline 1h
refused shorter 'and the job has' --as-keepers --hosts 'h[1-2]' --deadline 50h
refused flags 'leave out --spares' --as-keepers --hosts 'x[1-3]' --spares 1
refused errand 'use `kedge run --as-keepers --take-over`' --take-over --hosts 'e[1-2]' -- kedge drain --wait
save_up_to a 3
! said a 'stopping|launch 2' || wrong "the job was disturbed: $(logs)"

keepers k --take-over
ends a 75
ends k 0
run --hosts 'v[1-2]' --fall-back 1 --max-failures 2 -- kedge list > >(cat >list.log) 2>&1 || wrong "$(logs)"
says list 'going on without --fall-back, --max-failures'
right "only the keepers that would do got the job"
