#!/bin/bash
# A watched job's script starts `srun -n 4` in 3 nodes of 2 tasks, and its ranks keep their restart files on the nodes' own disks.
# It was begun under 0.3.0, where rank 3 ran on the second node. Since 11234c9b it runs on the third, and its file is put back on the second.
# The rank finds none and begins again, and nothing is said. A program that checks would fail at every launch.
# Right: the script is refused until it has `kedge launch`, and then each rank finds its file.
# Needs: slurm-wlm munge iproute2 util-linux.
# OLD is release 0.3.
. "$(dirname "$0")/../../lib/lib.sh" slurm
mkdir "$T/job"
start_slurm 3
cd "$T/job" || no_setup
finish() { within 120 grep -qs '^status' job.out; cat job.out; }
cat >rank.sh <<R
#!/bin/bash
mkdir -p $T/local/run; cd $T/local/run; sum=0; [ ! -e restart.\$KEDGE_RESTORED_STEP.\$SLURM_PROCID ] || read -r sum <restart.\$KEDGE_RESTORED_STEP.\$SLURM_PROCID
for ((s = KEDGE_RESTORED_STEP + 1; s <= \$1; s++)); do sleep 0.7; printf '%9d\n' \$((sum += s)) >restart.\$s.\$SLURM_PROCID; done
echo "rank \$SLURM_PROCID on \$(hostname): sum \$sum at step \$1"
R
printf '#!/bin/bash -e\nsrun -n 4 ./rank.sh $1\n' >model.sh; chmod +x model.sh rank.sh
run="run --store checkpoints --max-failures 1 --watch '$T/local/run/restart.{step}.*' -- ./model.sh"
sbatch -Q -o job.out --nodes=3 --ntasks-per-node=2 --exclusive --wrap "$OLD/bin/kedge $run 3; kedge $run 6 >refused 2>&1; sed -i 's/^srun/kedge launch -- &/' model.sh; kedge $run 6; echo status \$?" || no_setup
finish
grep -q '^status' job.out && [ "$(grep -c 'sum 6 at step 3' job.out)" = 4 ] && grep -q 'resumed from.*step 3' job.out || no_setup
grep -q 'gave up.*kedge launch' refused || wrong "the old script was not refused: $(cat refused)"
grep -q '^status 0' job.out && [ "$(grep -c 'sum 21 at step 6' job.out)" = 4 ] && right "every rank went on"
wrong "$(grep '^status' job.out), and $(grep -c 'sum 21 at step 6' job.out) of 4 ranks have the right sum"
