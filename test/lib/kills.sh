# Runs a recipe of examples/watch on a private Slurm, kills ranks, nodes and `kedge run` at random, and compares the results with an unbroken run's.
#
#   KILLS  how many (3, one of each kind)      SEED  chooses their order, victims and moments
#   FILES  "memory" or "shared" moves the restart files there
#
# The job has no end until the last kill, so that no machine is too fast for it. The script defines:
#
#   $program         the name of a rank's process
#   end_soon         gives the job an end that is later than all its restart files
#   unbroken         runs the model without Kedge, in a copy of the job's directory from before the first launch
#   $inputs          the files that end_soon changes
RANDOM=${SEED:=1} KILLS=${KILLS:-3} S=$T/job/checkpoints op_limit=110
export USER=root KEDGE_AGENT_MEMORY=128MiB OMPI_ALLOW_RUN_AS_ROOT=1 OMPI_ALLOW_RUN_AS_ROOT_CONFIRM=1
RACK=1 MORE_CONF=KillWait=1 start_slurm 3
# A bridge takes the address of one of its ports, so a node that comes and goes could cut the others off.
ip link set switch address 02:00:00:00:00:01
forget_neighbours() { local pid; for pid in $$ $(cat "$T"/n?.pid); do nsenter --target "$pid" --net ip neighbour flush all; done; }
forget_neighbours
mkdir "$T/job"; cd "$T/job"

# recipe NAME FILE...: copies NAME.sbatch and the other files from examples/watch.
recipe() {
  sed 's/^exec kedge run/& --node-wait 15s/' "$ROOT/examples/watch/$1.sbatch" >job.sbatch
  for file in "${@:2}"; do cp "$ROOT/examples/watch/$file" .; done
  case ${FILES:-} in
    memory) sed -i 's|^export RESTARTS=.*|export RESTARTS="/dev/shm/$USER$PWD"|' job.sbatch ;;
    shared) sed -i 's|^export RESTARTS=.*|export RESTARTS="$PWD/restarts"|' job.sbatch ;;
  esac
}
# files_named NAME: prints such paths in the job's directory and in the nodes' memory.
files_named() { find "$T/job" $(sed 's|.*|/proc/&/root/dev/shm|' "$T"/n?.pid) -name "$1"; }
# on_two_nodes COMMAND...: starts as many ranks as the recipe does.
on_two_nodes() { srun --nodes=2 "$(grep -o -- '--ntasks-per-node=[0-9]*' job.sbatch)" --kill-on-bad-exit "$@"; }

fail() { tail -n 20 "$T/slurmctld.log" job.out | cut -c1-300; grep -a '^kedge' job.out | tail -40; wrong "$*"; }
launch() { J=$(sbatch --parsable -o job.out --open-mode=append job.sbatch) || no_setup "sbatch"; }
newest() { op list --json 2>/dev/null | python3 -S -c "import json,sys; print(max(c['id'] for c in json.load(sys.stdin) if c['state'] in ('saved', 'durable')))" 2>/dev/null || echo 0; }
saved_after() { (($(newest) > $1)); }
ranks_now() { pgrep -x "$program"; }
# relaunched: whether some rank runs, and none of those from before the last kill.
relaunched() { ranks_now >"$T/ranks" && ! grep -qxFf "$T/ranks" "$T/old-ranks"; }
is_over() { [[ $(job_state) =~ COMPLETED|FAILED|CANCELLED|NODE_FAIL ]]; }
or_over() { "$@" || is_over; }
until_job() { within 120 or_over "$@" && ! is_over || fail "the job is $(job_state) after $killed kills, and never came to: $*"; }

kill_rank() { local all=($(ranks_now)); kill -9 "${all[RANDOM % ${#all[@]}]}"; }
kill_node() {
  local all=($(ranks_now)) pick=$RANDOM node
  node=$(nsenter --target "${all[pick % ${#all[@]}]}" --uts hostname) || fail "a rank has ended by itself"
  node_off "${node#n}"
  scontrol update NodeName="$node" State=DOWN Reason=off # as Slurm does by itself after SlurmdTimeout
  ip link delete "$node" 2>/dev/null
  await rm -rf "$T/disk-$node" "$T/$node.log"
  node_on "${node#n}"
  await grep -q 'slurmd started' "$T/$node.log"
  forget_neighbours
  scontrol update NodeName="$node" State=RESUME
}
end_launcher() {
  kill -9 "$(pgrep -of '^kedge run')"
  # Slurm drops a cancel while it ends the killed script, and a guard then requeues the job.
  is_cancelled() { scancel "$J" 2>/dev/null; is_over; }
  within 120 is_cancelled || no_setup "Slurm did not end the job"
  await scontrol reconfigure # Slurm 22.05 may not free the CPUs of a job that lost a node and was requeued
}
kill_launcher() { end_launcher; launch; }

run_with_kills() {
  local kinds=() i
  cp -a "$T/job" "$T/unbroken"; : >"$T/old-ranks"
  new_store; launch
  for ((killed = 0; killed < KILLS; killed++)); do
    until_job relaunched
    # One kill in four does not wait for the launch's first save.
    if ((RANDOM % 4 || killed == KILLS - 1)); then until_job saved_after "$(newest)"; fi
    sleep "0.$((RANDOM % 10))$((RANDOM % 10))"
    ranks_now >"$T/old-ranks"
    ((killed < KILLS - 1)) || break
    ((${#kinds[@]})) || kinds=(rank node $( ((killed == 0)) || echo launcher))
    i=$((RANDOM % ${#kinds[@]}))
    echo "at $SECONDS s: ${kinds[i]}"
    "kill_${kinds[i]}"
    kinds=("${kinds[@]:0:i}" "${kinds[@]:i+1}")
  done
  finish_job
}

# same_as_unbroken FILE_PATTERN...: gives the verdict.
same_as_unbroken() {
  local file compared=0
  for file in $(cd "$T/unbroken" && eval "ls -d $*" || echo missing); do
    cmp "$T/unbroken/$file" "$file" || fail "$file differs from the unbroken run's, with SEED=$SEED"
    compared=$((compared + 1))
  done
  right "$compared files are the unbroken run's, after $KILLS kills and $(grep -ac '^kedge.*resumed from' job.out) restores, in $SECONDS s"
}

# finish_job: the last kill is of `kedge run`.
finish_job() {
  end_launcher
  end_soon; cp --parents $inputs "$T/unbroken"
  launch
  within 120 is_over && [ "$(job_state)" = COMPLETED ] || fail "the last allocation is $(job_state)"
  (cd "$T/unbroken" && unbroken) >"$T/unbroken.log" 2>&1 </dev/null || no_setup "the unbroken run failed: $(tail "$T/unbroken.log")"
}
