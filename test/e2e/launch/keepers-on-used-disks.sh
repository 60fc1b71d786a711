#!/bin/bash
# Keepers get nodes that the job has had before. Their disks have room for its checkpoints, but not beside what it left there.
# Wrong: the old copies stay, since no run begins, and the large job waits for the store. Right: they go, and the large job is released.
. "$(dirname "$0")/../../lib/lib.sh" keeper-job
large a "${no_drain[@]}"
save_up_to a 2
large b "${no_drain[@]}" --take-over
ends a 75
save_up_to b 5
control && rm -r "$T"/hosts/a?
begin k --hosts a1,a2 --as-keepers --take-over "${no_drain[@]}" --agent '--disk 5632KiB'
ends b 75
says b 'Its checkpoints are with the keepers'
rm -r "$T"/hosts/b?
large c "${no_drain[@]}"
says c 'from step 6'
right "the keepers made room"
