#!/bin/bash
# Times LAMMPS's restart files: written by itself to a file system of 15 MB/s, and by its recipe, whose store is on that file system.
# The pause is what LAMMPS reports as its slowest rank's time in output. Both runs must end with the same restart file.
# Needs: root, lammps slurm-wlm munge iproute2 util-linux libfuse3-dev fuse3 pkg-config
# shellcheck disable=SC1091,SC2015,SC2034,SC2164 # like the script tests, it has their library and a directory of its own
. "$(dirname "$0")/../lib/lib.sh" slurm site
export USER=root
WRITE_MB_S=15 view shared
RACK=1 start_slurm 3
mkdir job; cd job
S=$T/shared/checkpoints sets=5 every=60
sed "s|--store checkpoints|--store $S|; s|--output '[^']*'||" "$ROOT/examples/watch/lammps.sbatch" >job.sbatch
sed "/^dump/d; s/^restart 1000/restart $every/; s/^run 8000/run $((sets * every))/" "$ROOT/examples/watch/in.melt" >in.melt
printf '%s\n' 'units lj' 'lattice fcc 0.8442' 'region box block 0 50 0 50 0 50' 'create_box 1 box' 'create_atoms 1 box' \
  'mass 1 1.0' 'velocity all create 3.0 1 loop geom' 'pair_style lj/cut 2.5' 'pair_coeff 1 1 1.0 1.0 2.5' >setup.lmp

report() { awk -v name="$1" -v sets=$sets '/^Loop time/ { all = $4 } /^Output/ { printf "%s: a pause of %.3f s, and %.1f s in all\n", name, $7 / sets, all }' log.lammps; }
srun --nodes=2 --ntasks-per-node=2 lmp -in in.melt -var restarts "$T/shared" -var from 0 >alone.out 2>&1 </dev/null || no_setup "$(tail alone.out)"
report "by itself"
new_store
J=$(sbatch --parsable -o job.out job.sbatch) || no_setup "sbatch"
await job_said 'launch 1'
within 200 job_ended && [ "$(job_state)" = COMPLETED ] || wrong "$(show_job)"
report "by the recipe"
op list
last=restart.$((sets * every))
op export "$T/out" && cmp "$T/shared/$last" "$(find "$T/out" -name $last)" && right "both end with the same $(wc -c <"$T/shared/$last") bytes"
wrong "the last restart files differ"
