# Seeded jobs that save random states, and check every byte of each restore. See programs/random-states/states.h.
# SEEDS replaces a script's own seeds, and FIXED settles some choices, as in FIXED="ranks=4 tier=diskless".
# A shorter HEARTBEAT speeds a search up, if the machine is not busy. A seed gives the same job everywhere, but for cow and a free core, which the machine may lack.
need agents
sources=$PROGRAMS/random-states
cc -O2 -Wall -Wextra -Werror -shared -fPIC -o "$T/libstates.so" "$sources/states.c" || no_setup "cannot build the states"
build "$sources/driver.c" c "$T/libstates.so"
build "$sources/driver.f90" fortran "$T/libstates.so"
cpus=($(python3 -S -c 'import os; print(*os.sched_getaffinity(0))'))
cow=auto; [ ! -w /dev/userfaultfd ] || ! printf '6.4\n%s\n' "$(uname -r)" | sort -VC || cow=cow
declare nodes ranks tier keep nans wire cpu threads bound bytes blocks dense spread style snapshot pattern event victim

# pick VARIABLE CHOICE...
pick() {
  dice=$(((dice * 1103515245 + 12345) % 2147483648))
  local choices=("${@:2}")
  [[ " ${FIXED:-} " =~ \ $1=([^ ]*) ]] && choices=("${BASH_REMATCH[1]}")
  printf -v "$1" %s "${choices[(dice >> 12) % ${#choices[@]}]}"
  story+=" $1=${!1}"
}

# start_agents NUMBER...: each has a processor of its own kind.
start_agents() {
  local n flags=(--nodes "$nodes" --heartbeat "${HEARTBEAT:-1s}")
  [ -n "$release" ] || flags+=(--wire "$wire" --keep "$keep" --ignore-nans="$nans")
  [ "$tier$release" != diskless ] || flags+=(--diskless)
  [ "$bound" = no ] || as=(taskset -c "$rank_cpu,$free_cpu")
  for n; do
    pick cpu cpu.all=on cpu.all=on cpu.avx512f=off cpu.avx512f=off,cpu.avx2=off; pick threads 1 2 4 8
    GODEBUG=${cpu#cpu.all=on} GOMAXPROCS=$threads agent "n$n" "r$n" "A$allocation" "${flags[@]}"
  done
  as=(); up "$nodes"
}

# Each launch loads what the last one saved. In a pattern, s is a save and l a load.
launch_ranks() {
  local r letter actions=${step:+-$step} program=("$sandbox/c$release") level=2
  pick pattern s "s l" "s l" "s s l" "s l s" "s l l s s" "s s s s l s"; pick snapshot copy auto "$cow"
  for letter in $pattern; do [ "$letter" = l ] && actions+=" -$step" || actions+=" $((++step))"; done
  [ "$style" != fortran ] || program=("$sandbox/fortran")
  [ "$style" != python ] || program=(python3 "$sources/driver.py" "$sandbox/libstates.so")
  [ "$bound" = no ] || program=(taskset -c "$rank_cpu" "${program[@]}")
  [[ $event != none && $event != lose-node ]] || level=1
  job=()
  for ((r = 0; r < ranks; r++)); do
    SEED=$seed SALT=$dice BYTES=$bytes BLOCKS=$blocks DENSE=$dense ACTIONS=$actions STYLE=$style LAST_LEVEL=$level KEDGE_SNAPSHOT=$snapshot KEDGE_MAX_STALL=200 OPENBLAS_NUM_THREADS=1 \
      KEDGE_STORE=$S KEDGE_RUN=run$step KEDGE_RANK=$r KEDGE_SIZE=$ranks KEDGE_SOCKET=$T/n$(((r * spread + dice) % nodes)).sock timeout 240 "${program[@]}" >>"$T/ranks" 2>&1 ||
      echo "rank $r ended with status $?" | tee -a "$T/ranks" >"$T/failed" &
    job+=($!)
  done
  until [ -s "$T/failed" ] || ! jobs -rp | grep -qxF "$(printf '%s\n' "${job[@]}")"; do sleep 0.1; done
  [ ! -e "$T/failed" ] || wrong "seed $seed:$story"$'\n'"$(cat "$T/ranks"; grep -v '"INFO"' "$T"/n?.log | tail)"
}

# The event decides where the next restore finds its bytes.
suffer() {
  local all=($(seq 0 $((nodes - 1)))) file
  pick victim "${all[@]}"
  case $event in
    none) return ;;
    lose-node) stop "n$victim"; rm -rf "$T/n$victim"; start_agents "$victim"; return ;;
  esac
  stop "${!pid[@]}"
  [ "$event" != lose-all ] || rm -rf "$T"/n?
  [ "$event" != damage ] || while read -r file; do flip "$file" $((dice % $(stat -c %s "$file"))); done < <(find "$T" -path "$T/n$victim/*" -type f -size +64k)
  allocation=$((allocation + 1))
  start_agents "${all[@]}"
}

# An agent stores a chunk raw if the codec fails it, and takes a bad chunk from elsewhere. That would hide such faults from the ranks.
judge_logs() {
  local faults='did not survive|^panic|^fatal error|^SIG|DATA RACE'
  [[ $story == *event=damage* ]] || faults+='|damaged|corrupt'
  ! grep -E "$faults" "$T"/n?.log || wrong "seed $seed:$story"
}

# random_job SEED [RELEASE]: the first launch is by $OLD, if that is given as 1 to 4.
random_job() {
  local seed=$1 release=${2:-} T=$sandbox/$1 S=$sandbox/$1/store K=$K dice=$(($1 * 2654435761 % 2147483648)) story='' step='' store_made='' allocation=1 round
  local rank_cpu=${cpus[$1 % ${#cpus[@]}]} free_cpu=${cpus[($1 + 3) % ${#cpus[@]}]} styles=(whole deferred steps fields fortran python)
  mkdir "$T"
  pick nodes 2 3 3; pick ranks 1 2 3 4; pick bytes 70000 5000000 40000000 40000000 100000000; pick blocks 0 0 $((release != 1))
  pick tier diskless disk; pick keep 1 2; pick nans true true false; pick wire encrypted encrypted plain; pick bound no no yes; pick dense 0 0 1; pick spread 1 1 0
  [ -z "$release" ] || K=$OLD/bin/kedge
  start_agents $(seq 0 $((nodes - 1)))
  if [ -n "$release" ]; then
    pick style whole deferred; pick event restart lose-all
    launch_ranks
    release='' K=$P/bin/kedge
    suffer
  fi
  for ((round = 1; round <= ${LAUNCHES:-4}; round++)); do
    story+=$'\n'
    [ "$blocks" = 0 ] || pick ranks 1 2 3 4
    pick style "${styles[@]}"; pick event none restart damage lose-node lose-node lose-all
    [ "$style.${2:-}.$round" != python.1.1 ] || style=fields # 0.1 saved no shapes
    [ "$style" != python ] || styles=(python)                # it chooses the order of the saved elements by itself
    launch_ranks
    [ $round = "${LAUNCHES:-4}" ] || suffer
  done
  stop "${!pid[@]}"; judge_logs; rm -rf "$T"
}

# random_jobs "SEED..." [RELEASE]
random_jobs() {
  local each
  [ -z "${2:-}" ] || P=$OLD build "$sources/driver.c" "c$2" "-DRELEASE=$2" "$T/libstates.so"
  for each in ${SEEDS:-$1}; do random_job "$each" "${2:-}"; done
}
