# A random campaign under a private Slurm, as an ordinary user. internal/lab/endings/campaign.py has the faults and the checks.
# Needs slurm, and libfuse3-dev fuse3 pkg-config.
need site

# campaign SEED ROUNDS: gives the verdict. With CONTROL=1 there are no faults.
campaign() {
  view shared; local server=$! # before the nodes start, so that they see it
  first_at_exit "kill -CONT $server"
  MORE_CONF=$(python3 "$ROOT/internal/lab/endings/campaign.py" --site "$1") RACK=1 start_slurm 8
  chmod 777 "$T" server; mkdir -m 777 job; cd job; build counted-steps.c job/model
  as=(setpriv --reuid 65534 --regid 65534 --clear-groups) S=$T/shared/checkpoints; new_store
  export KEDGE_STORE=$S KEDGE_AGENT_MEMORY=128MiB KEDGE_AGENT_DRAIN_RATE=400KB/s KEDGE_AGENT_RESTORE_WAIT=2s SLURM_MPI_TYPE=none HOME=$T/job
  export -f node_on node_off
  python3 "$ROOT/internal/lab/endings/campaign.py" --rounds "$(control && echo 0 || echo "$2")" --server $server "$1"
  exit
}
