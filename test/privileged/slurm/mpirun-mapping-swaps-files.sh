#!/bin/bash
# A watched program is launched with Open MPI's `mpirun -n 4 --npernode 1` (MAP='--map-by node' does the same), and its ranks keep their restart files on their
# nodes' own disks. One node dies, and a spare takes its place. Kedge puts the dead node's files on the spare, but Open MPI sorts the hosts, so the
# later ranks each move by one node, and find another rank's file. The job exits with 0, and a wrong result.
# Right: each rank resumes from its own file. CONTROL=1 leaves the option out.
# It starts a Slurm of its own, in namespaces of its own.
# Takes about 40 s.
. "$(dirname "$0")/../../lib/lib.sh" slurm
five_nodes
cat > model <<'M'
#!/bin/bash -e
me=rank$OMPI_COMM_WORLD_RANK step=$KEDGE_RESTORED_STEP; owner=$me
[ $step = 0 ] || read owner < local/run/restart.$step
[ $step = 0 ] || echo "$me on $(hostname) resumes from the file of $owner"
while [ $step -lt 12 ]; do
  step=$((step + 1)); sleep 1; echo $owner > local/run/restart.$step
  [ $step != 5 ] || touch at-5
  while [ $step = 5 ] && [ $KEDGE_LAUNCH = 1 ]; do sleep 1; done
done
echo $me=$owner > result.$me
M
chmod +x model; export OMPI_ALLOW_RUN_AS_ROOT=1 OMPI_ALLOW_RUN_AS_ROOT_CONFIRM=1
cat > job.sbatch <<M
#!/bin/sh
#SBATCH --nodes=5 --ntasks-per-node=1 --no-kill --output=job.out
kedge run --store $T/store --spares 1 --watch 'local/run/restart.{step}' --start-from none --check 24 -- mpirun -n 4 --bind-to none $([ -n "$CONTROL" ] || echo "${MAP:---npernode 1}") ./model
echo \$? > status
M
sbatch job.sbatch >/dev/null || no_setup
within 120 test -e at-5 -o -s status || no_setup "$(cat job.out)"
[ "$(cat status 2>/dev/null)" = 2 ] && { cat job.out; wrong "the launcher's option was refused"; }
await holds list j
node_off 1
within 120 test -s status || no_setup "$(cat job.out)"
grep -E '^kedge|resumes' job.out
grep -q 'resumed from' job.out || no_setup
[ "$(cat status)" = 0 ] && awk -F= '$1 != $2 { bad = 1 } END { exit bad || NR != 4 }' result.* && right "each rank resumed from its own file"
wrong "exit $(cat status), and the ranks ended with these ranks' states:" $(cat result.*)
