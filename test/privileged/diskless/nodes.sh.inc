# Diskless nodes, each with its agent and its ranks under one cgroup limit, and the agent alone under a second. Needs cgroup v1.
# MIB is the largest node's state. An agent has no --memory, so only the kernel's limit binds it.
need agents
MIB=${MIB:-128} groups=/sys/fs/cgroup/memory/${T##*/} launches=0
# An agent's heap does not shrink with the state. So below 256 MiB, a node gets the 0.15 states for it that it would have at 512.
extra=$((MIB < 256 ? (512 - MIB) * 15 / 100 : 0))
# The script calls again as soon as a save ends, so a call must be able to wait for a slow machine's agent to empty its buffers.
export KEDGE_SNAPSHOT=copy KEDGE_MAX_STALL=${KEDGE_MAX_STALL:-20} GOMAXPROCS=4
declare -A peak
build model.c
at_exit 'for g in "$groups"/*/*/ "$groups"/*/ "$groups"; do within 10 rmdir "$g"; done'
mkdir "$groups" || no_setup "no cgroup v1"

# limit NODE PERCENT: ranks with that share of the largest state leave the node $FREE hundredths of the largest, beside the margin that agents never take.
limit() {
  local mib=$((MIB * ($2 + FREE) / 100 + extra + 8))
  echo $((mib + (mib < 8192 ? 96 : mib / 84)))M >"$groups/$1/memory.limit_in_bytes" || no_setup "the limit of $1"
}
# nodes "NODE..." FLAG...: a node's first letter is its rack.
nodes() {
  local n all=($1)
  new_store; store_made=1
  for n in "${all[@]}"; do
    mkdir -p "$groups/$n/agent"; limit "$n" 100
    echo $((MIB * FREE / 100 + extra))M >"$groups/$n/agent/memory.limit_in_bytes"
    as=(sh -c 'echo $$ >"$0" && exec "$@"' "$groups/$n/agent/cgroup.procs")
    agent "$n" "${n:0:1}" A --diskless --keep 1 --nodes ${#all[@]} "${@:2}"
  done
  as=(); up ${#all[@]}
}
# start STEP NODE:PERCENT...: two uneven ranks on each node, which must restore that step.
start() {
  local each mib part
  crash; job=() launches=$((launches + 1)); : >"$T/orders"; : >"$T/answers"
  for each in "${@:2}"; do
    limit "${each%:*}" "${each#*:}"; mib=$((MIB * ${each#*:} / 100))
    for part in $((mib / 5)) $((mib - mib / 5)); do
      (echo "$BASHPID" >"$groups/${each%:*}/cgroup.procs"
        KEDGE_STORE=$S KEDGE_RUN=run$launches KEDGE_RANK=${#job[@]} KEDGE_SIZE=$((2 * $# - 2)) KEDGE_SOCKET=$T/${each%:*}.sock \
          exec "$T/model" "$part" "$T/orders" >>"$T/answers" 2>&1) &
      job+=($!)
    done
  done
  within 200 answered restore; answered "restore $1 ok" || wrong "step $1 was not restored: $(cat "$T/answers")"
}
answered() { none_killed; [ "$(grep -c "^$1" "$T/answers")" = ${#job[@]} ]; }
none_killed() { ! grep '^oom_kill [1-9]' "$groups"/*/{,agent/}memory.oom_control || wrong "the kernel killed a process for memory"; }
# try VERB STEP: has the ranks do that, and fails unless all succeed.
try() { echo "$1 $2" >>"$T/orders"; within 250 answered "$1 $2 " || wrong "no answer to $1 $2"; answered "$1 $2 ok"; }
must() { try "$@" || wrong "$(grep -m1 "^$1 $2 [^o]" "$T/answers")"; }

# note_peaks: in hundredths of MIB, less the pages of the program's own file, which all agents share.
note_peaks() {
  local n
  for n in "${!pid[@]}"; do
    peak[$n]=$(awk -v mib="$MIB" '/^VmHWM/ { kb += $2 } /^RssFile/ { kb -= $2 } END { print int(kb / 10.24 / mib + 0.999) }' "/proc/${pid[$n]}/status")
  done
}
# lose NODE...: with the job.
lose() { note_peaks; stop "$@"; crash; }
# stayed_within: no agent ever had more than $FREE resident. It sets $most.
stayed_within() {
  note_peaks; none_killed
  most=$(printf '%s\n' "${peak[@]}" | sort -n | tail -1)
  echo "the highest peak was $most hundredths of $MIB MiB"
  [ "$most" -le $((FREE + 100 * extra / MIB)) ] || wrong "an agent took over $FREE: $(declare -p peak)"
}
# unlisted_drain: whether the checkpoint in the drain is no longer listed.
unlisted_drain() { holds status "int(j['drain'].get('id', 0)) not in [0] + [int(c['id']) for c in j['checkpoints']]"; }
two_copies() { holds list "j and not any(c.get('bundles_short') or c.get('bundles_unreachable') for c in j)"; }
# skipped_for_room STEP: the ranks and the operator were told so.
skipped_for_room() {
  grep -m1 "^[a-z]* $1 .*\(room\|memory\)" "$T/answers" || wrong "the ranks got no reason: $(cat "$T/answers")"
  within 120 logged_skip || wrong "the operator got no event"
}
noted() { holds status "'$1' in j.get('memory_note', '')"; }
logged_skip() { op events | grep '"kind":"skipped"' | grep -q '"cause":"\(memory\|partner\)"'; }
