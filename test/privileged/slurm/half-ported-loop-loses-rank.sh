#!/bin/bash
# A script with a spare places `kedge files` with `kedge launch`, and starts its model with a plain srun. The files are on the nodes' disks.
# Wrong: a rank runs on the spare, whose directory is never saved. On fresh disks that rank begins again, and the job ends with 0 and a wrong sum.
# Right: the script is refused, or every rank has the right sum. CONTROL=1 starts the model with `kedge launch` too.
# Needs: slurm-wlm munge iproute2 util-linux.
. "$(dirname "$0")/../../lib/lib.sh" slurm
start_slurm 3; new_store
cat >model <<'M'
#!/bin/bash -e
mkdir -p local/run/$SLURM_PROCID; cd local/run/$SLURM_PROCID; sum=0
[ ! -e state ] || read -r sum <state
echo $((sum += $1)) >state
echo "rank $SLURM_PROCID: sum $sum at round $1"
M
cat >script <<'M'
#!/bin/bash -e
at=$(kedge launch -- srun kedge files restore --delete local/run/%d)
${CONTROL:+kedge launch --} srun ./model $1
kedge launch -- srun kedge files save --after "$at" local/run/%d
M
chmod +x model script
run="kedge run --store $S --spares 1 --agent '--memory 64MiB' -- ./script"
sbatch -Q -o out --nodes=3 --ntasks-per-node=1 --wrap "$run 1 && srun rm -rf local/run && $run 2; echo \$? >status" || no_setup sbatch
within 150 test -s status || no_setup "$(cat out)"
cat out
[ "$(cat status)" = 70 ] && grep -q 'gave up.*kedge launch' out && ! control && right "the script was refused"
[ "$(cat status)" = 0 ] && grep -q 'sum 3 at round 2' out || no_setup "status $(cat status)"
! grep 'at round 2$' out | grep -v 'sum 3 ' || wrong "status 0, and a rank has begun again"
right "every rank has the right sum"
