#!/bin/bash
# Three scripts that were written for 0.4.0 use a plain srun: its manual's loop of `kedge files` beside a spare, one that
# leaves the number of ranks to --ranks, and a watched one that has --launcher, a spare, and its files on the nodes' disks.
# Wrong: each runs with other ranks than before, and nothing is said. The last has a rank on the spare, whose files are in no set.
# Right (run.md, "Scripts"): each ends with 70 and the way on, and saves nothing. CONTROL=1 uses `kedge launch`, and then they must finish.
# Needs: slurm-wlm munge iproute2 util-linux gcc.
. "$(dirname "$0")/../../lib/lib.sh" slurm
stepper_job
start_slurm 3
for store in loop ranks watched; do new_store $store; done
export launch=${CONTROL:+kedge launch --}
cat >loop.sh <<'M'
$launch srun kedge files restore --delete "$T/local/restart/%d"
$launch srun sh -c 'mkdir -p $T/local/restart/$SLURM_PROCID; echo 30 >$T/local/restart/$SLURM_PROCID/day'
$launch srun kedge files save "$T/local/restart/%d"
M
echo 'mkdir -p $T/local/run; $HERE/write-sets 1 2 3' >model.sh
cat >job.sh <<'M'
#!/bin/sh
kedge run --store loop --spares 1 -- sh -e loop.sh; echo "loop: $?"
kedge run --store ranks --ranks 6 -- sh -c '$launch srun ./stepper -1 2'; echo "ranks: $?"
kedge run --store watched --spares 1 --launcher --watch "$T/local/run/restart.{step}" --start-from none --check 4 -- sh -c '$launch srun sh model.sh'; echo "watched: $?"
M
sbatch -Q -o job.out --nodes=3 --exclusive job.sh || no_setup sbatch
within 200 job_said '^watched: ' || no_setup "$(show_job)"
show_job
for name in loop ranks watched; do
  job_said "^$name: $(control && echo 0 || echo 70)$" || wrong "$(grep -E '^(loop|ranks|watched): ' job.out | xargs)"
done
control && right "all three finished"
[ "$(grep -c 'gave up.*kedge launch' job.out)" = 3 ] && ! job_said 'launch 2|is durable' || wrong "a refusal came late, or named no way on"
right "all three were refused"
