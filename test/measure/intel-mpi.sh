#!/bin/bash
# A killed node and a restore under Intel's MPI, which is in $INTEL, started in the way that $WAY names: ssh, slurm or srun.
# conda-forge's impi_rt has no headers, so the model is compiled with those of the MPICH in $MPICH, whose binary interface is the same.
# Needs: root, openssh-server slurm-wlm munge
# shellcheck disable=SC1091,SC2034,SC2154 # like the script tests, it has their library
export I_MPI_ROOT=${INTEL:?} PATH=$PATH:$INTEL/bin LD_LIBRARY_PATH=$INTEL/lib FI_PROVIDER_PATH=$INTEL/lib FI_PROVIDER=tcp I_MPI_PIN=off I_MPI_WAIT_MODE=1
export MPIRUN=$INTEL/bin/mpirun MPICC="cc -I${MPICH:?}/include -Wl,--no-as-needed -L$INTEL/lib -lmpi"
[ "${WAY:?}" != ssh ] || FI_TCP_IFACE=lo I_MPI_HYDRA_IFACE=lo exec bash "$(dirname "$0")/../privileged/launch/mpirun-through-sshd.sh"

. "$(dirname "$0")/../lib/lib.sh" slurm endless-heat
launcher=("$MPIRUN")
[ "$WAY" != srun ] || { launcher=(srun --mpi=pmi2); export I_MPI_PMI_LIBRARY=${PMI2:-/usr/lib/x86_64-linux-gnu/libpmi2.so.0}; }
[ "$WAY" != slurm ] || in_order=1
start_slurm 5
new_store
export KEDGE_AGENT_MEMORY=128MiB
sbatch --nodes=5 --ntasks-per-node=2 --no-kill --output=log --wrap "$K run --store $S --spares 1 -- ${launcher[*]} ./model 1000; echo \$? >status" || no_setup sbatch
lose_node() { node_off 1; }
unbroken() { new_store "$T/other"; KEDGE_AGENT_DOMAIN=one "$K" run --store "$T/other" -- "$MPIRUN" -n 8 ./heat "$1" 1000; }
survives_lost_node
cat log
right "the job resumed on the spare, and ended as an unbroken run does"
