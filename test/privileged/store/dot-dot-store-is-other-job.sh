#!/bin/bash
# A job runs with `--store ../store` in a directory that was entered through a link. Another job has its store beside that link.
# Wrong: the job resumes from the other job's state, and pushes its checkpoints out.
# Right (P3, B9): it uses the store that `ls ../store` shows.
# With CONTROL=1 the directory is entered by its real name.
. "$(dirname "$0")/../../lib/lib.sh"
build_rank
mkdir -p home scratch/run; ln -s ../scratch/run home/run
new_store home/store; new_store scratch/store
run() { timeout -k 5 100 "$K" run --store "$1" --ranks 1 --max-failures 1 --agent "--dir $T/disk" -- "$T/rank" "${@:2}"; }
run home/store 9000 durable || no_setup "the other job"
if control; then cd scratch/run; else cd home/run; fi
run ../store +1 durable +2 durable +3 durable || no_setup "the job"
other=$(S=$T/home/store steps durable --store-only) own=$(S=$T/scratch/store steps durable --store-only)
[ "$other, $own" = "9000, 2 3" ] || wrong "the other job has steps '$other', and this one '$own'"
right "each job has its own checkpoints"
