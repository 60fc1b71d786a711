#!/bin/bash
# A watched script with a spare uses `kedge launch` to make its directories, and starts its model with a plain srun. The files are on the nodes' disks.
# Wrong: a rank runs on the spare, which has no watcher, so no set has its file. On fresh disks that rank begins again, and the job ends with 0 and a wrong sum.
# Right: the script is refused, or every rank has the right sum. CONTROL=1 starts the model with `kedge launch` too.
# Needs: slurm-wlm munge iproute2 util-linux.
. "$(dirname "$0")/../../lib/lib.sh" slurm
start_slurm 3; new_store
cat >model <<'M'
#!/bin/bash -e
mkdir -p local/run; cd local/run; sum=0
[ ! -e restart.$KEDGE_RESTORED_STEP ] || read -r sum <restart.$KEDGE_RESTORED_STEP
for ((s = KEDGE_RESTORED_STEP + 1; s <= $1; s++)); do sleep 0.5; printf '%9d\n' $((sum += s)) >restart.$s; done
echo "rank $SLURM_PROCID: sum $sum at step $1"
M
cat >script <<'M'
#!/bin/bash -e
kedge launch -- srun mkdir -p local/run
${CONTROL:+kedge launch --} srun ./model $1
M
chmod +x model script
run="kedge run --store $S --spares 1 --agent '--memory 64MiB' --watch 'local/run/restart.{step}' --start-from none --check 20 -- ./script"
sbatch -Q -o out --nodes=3 --ntasks-per-node=1 --wrap "$run 3 && srun rm -rf local/run && $run 6; echo \$? >status" || no_setup sbatch
within 150 test -s status || no_setup "$(cat out)"
cat out
[ "$(cat status)" = 70 ] && grep -q 'gave up.*kedge launch' out && ! control && right "the script was refused"
[ "$(cat status)" = 0 ] && grep -q 'sum 21 at step 6' out || no_setup "status $(cat status)"
! grep 'at step 6$' out | grep -v 'sum 21 ' || wrong "status 0, and a rank has begun again"
right "every rank has the right sum"
