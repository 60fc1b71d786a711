#!/bin/bash
# A campaign (tag 1) is backed up at step 20, and reset. A trial (tag 2) runs, and is reset too. That command answers before the trial's files are
# deleted, and the allocation ends first, as deleting fails for a moment. The operator copies the backup into place, and runs `kedge recover`.
# Wrong: `recover` undoes both resets, and the job resumes from the trial, which `kedge reset` had reported deleted.
# Right: the job resumes from the backup's step 20, or is refused.
# With CONTROL=1 the files are gone before the allocation ends.
. "$(dirname "$0")/../../lib/lib.sh" own-mounts agents
start() { agent "$1"0 r0 "$2" --nodes 2 --restore-wait 3s; agent "$1"1 r1 "$2" --nodes 2 --restore-wait 3s; up 2; }
emptied() { [ -z "$(ls "$S/checkpoints")" ]; }
start n A
TAG=1 play first "n0 n1" 10 durable 20 durable || no_setup "$(cat first)"
stop n0 n1; cp -a "$S" backup; start n B
op reset --yes || no_setup "the first reset"
await emptied
TAG=2 play trial "n0 n1" 1 durable 2 durable || no_setup "$(cat trial)"
at_exit 'umount -l "$S/checkpoints"'
control || mount --bind -o ro "$S/checkpoints" "$S/checkpoints" || no_setup "no mount"
op reset --yes --timeout 20s || right "the reset is not confirmed while its files are there"
! control || await emptied
stop n0 n1
control || await umount "$S/checkpoints"
cp -a backup/. "$S"
op recover || right "recover refuses"
start m C
play second "m0 m1"; cat second
! said second "restored step . tag 2" || wrong "the job resumed from the trial that was reset: $(grep -m1 '^rank 0' second)"
right "$(grep -m1 '^rank 0' second)"
