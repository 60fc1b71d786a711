# A private Slurm of six nodes in three racks, and a job whose drain would take a minute and more, until `store_speeds_up`.
need slowfs
slow_store 0 1
mkdir "$T/job"; cd "$T/job"; new_store
# Each rank has 16 MiB that do not compress.
sed 's/1 << 18/1 << 21/; s/= rank \* WORDS + i/= (rank * WORDS + i) * 0x9E3779B97F4A7C15u/' "$PROGRAMS/slurm-stepper.c" >stepper.c; build ./stepper.c job/stepper
export KEDGE_STORE=$S KEDGE_AGENT_MEMORY=512MiB KEDGE_AGENT_STORE_SLOTS=1 SLURM_MPI_TYPE=none
start_slurm 6

store_speeds_up() { touch "$T/fast"; }
nodes_of_job() { squeue -h -j "${1:-$J}" -o %D; }
has_shrunk() { job_said 'let .* go after' && [ "$(nodes_of_job)" -le 4 ]; } # two, or four if the leader is in the first rack too
