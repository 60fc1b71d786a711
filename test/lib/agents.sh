# Agents that the script starts one by one on loopback, and scripted ranks (programs/rank.c) on them.
declare -gA pid
job=() store_made=
build_rank

# agent NAME DOMAIN ALLOCATION [FLAG...]: its disk is $T/NAME, its log $T/NAME.log, and its process ${pid[NAME]}.
# The script's first agent gets a new store at $S, unless the script has set store_made.
agent() {
  local dir=(--dir "$T/$1"); [[ " $* " != *" --diskless "* ]] || dir=()
  [ -n "$store_made" ] || { new_store; store_made=1; }
  "${as[@]}" "$K" agent --store "$S" --name "$1" --domain "$2" --allocation "$3" "${dir[@]}" --socket "$T/$1.sock" \
    --listen 127.0.0.1:0 "${@:4}" >>"$T/$1.log" 2>&1 &
  pid[$1]=$!
}
# stop NAME...: kills those agents all at once.
stop() {
  local n
  for n; do kill -9 "${pid[$n]}"; done
  for n; do wait "${pid[$n]}"; unset "pid[$n]"; done
} 2>/dev/null
are_up() { holds status "sum(bool(n.get('up')) for n in j['nodes']) == $1"; }
# up COUNT: waits until just so many nodes are up.
up() { within 120 are_up "$1" || no_setup "the $1 agents did not form a cluster"; }

# launch OUT "NODE..." WORD...: one scripted rank on each node, in the background. They print to $T/OUT.
launch() {
  local nodes=($2) run=run$SRANDOM i
  job=()
  for i in "${!nodes[@]}"; do
    KEDGE_STORE=$S KEDGE_RUN=$run KEDGE_RANK=$i KEDGE_SIZE=${#nodes[@]} KEDGE_SOCKET=$T/${nodes[$i]}.sock \
      "${as[@]}" "$T/rank" "${@:3}" >>"$T/$1" 2>&1 &
    job+=($!)
  done
}
# ended: waits for the last launch, and fails if a rank did.
ended() { local j rc=0; for j in "${job[@]}"; do wait "$j" || rc=1; done; return $rc; }
# play OUT "NODE..." WORD...: launches, and waits.
play() { launch "$@"; ended; }
# crash: kills the ranks that are still there.
crash() { local j; for j in $(jobs -rp) $(jobs -sp); do [[ " ${job[*]} " != *" $j "* ]] || kill -9 "$j"; done; ended; } 2>/dev/null
# as_rank N OF RUN COMMAND...: runs another program as rank N, on the node nN.
as_rank() { KEDGE_STORE=$S KEDGE_RANK=$1 KEDGE_SIZE=$2 KEDGE_RUN=$3 KEDGE_SOCKET=$T/n$1.sock timeout 100 "${@:4}"; }

# said OUT TEXT, restored OUT and saved_id OUT STEP read what rank 0 printed.
said() { grep -qs "^rank 0 $2" "$T/$1"; }
restored() { sed -n 's/^rank 0 restored step \([0-9]*\).*/\1/p' "$T/$1"; }
saved_id() { sed -n "s/^rank 0 saved step $2 id //p" "$T/$1"; }
# await_record ID NODE...: until one of them has that commit record. A save needs it on any two nodes, which may be others.
await_record() { within 120 has_record "$@" || no_setup "none of ${*:2} has the record of $1"; }
has_record() { (cd "$T" && find "${@:2}" -name "$1.record") | grep -q .; }
