#!/bin/bash
# Eight members of two nodes each, which share two spares. Each member has a directory, with its input and its store:
#
#   for m in 1 2 3 4 5 6 7 8; do kedge init member$m/checkpoints; done    (once, and not in this script)
#   sbatch ensemble.sbatch $PWD/model ARGS...
#
# job.sbatch explains the other settings.
#SBATCH --nodes=18
#SBATCH --exclusive
#SBATCH --ntasks-per-node=2
#SBATCH --time=12:00:00
#SBATCH --no-kill
#SBATCH --requeue
#SBATCH --open-mode=append

# Pass `scancel --batch --signal=USR1` on to the members, and outlast a SIGTERM until they have ended.
trap 'kill -USR1 $(jobs -pr)' USR1
trap : TERM

members=()
for member in member*/; do
  env -C "$member" kedge run --ensemble "$PWD/ensemble" --spares 2 --ensemble-rate 20GB/s --member-nodes 2 \
    --store checkpoints --requeue -- srun --cpu-bind=cores "$@" >>"$member/log" 2>&1 &
  members+=($!)
done

# The job succeeds only if every member has finished. A signal cuts a wait short, so each is repeated.
status=0
for member in "${members[@]}"; do
  while kill -0 "$member" 2>/dev/null; do wait "$member"; done
  wait "$member" || status=$?
done
kedge ensemble ensemble
exit "$status"
