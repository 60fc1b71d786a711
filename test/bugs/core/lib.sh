# shellcheck shell=bash
# For the scripts beside it: agents on loopback, a plain directory as the store, and scripted ranks (rank.c).
p=${PREFIX:?}; k=$p/bin/kedge; here=$(cd "$(dirname "${BASH_SOURCE[0]}")" && pwd)
d=$(mktemp -d "${TMPDIR:-/var/tmp}/kc.XXXX") || exit 2
store=$d/store; declare -A pid; job=()
end_all() { local j; { for j in $(jobs -rp) $(jobs -sp); do kill -9 "$j"; done; wait; } 2>/dev/null; }
finish() { end_all; rm -rf "$d"; }
trap finish EXIT
nope() { echo "could not be set up: $*"; exit 2; }
cc -O2 -o "$d/rank" "$here/rank.c" -I"$p/include" -L"$p/lib" -lkedge -Wl,-rpath,"$p/lib" || nope "cc"
# agent NAME DOMAIN ALLOCATION [FLAG...]
agent() {
    local dir=(--dir "$d/$1"); [[ " $* " != *" --diskless "* ]] || dir=()
    "$k" agent --store "$store" --name "$1" --domain "$2" --allocation "$3" "${dir[@]}" --socket "$d/$1.sock" \
        --listen 127.0.0.1:0 "${@:4}" >>"$d/$1.log" 2>&1 &
    pid[$1]=$!
}
# stop NAME...: kills them all at once
stop() {
    local n
    { for n; do kill -9 "${pid[$n]}"; done; for n; do wait "${pid[$n]}"; unset "pid[$n]"; done; } 2>/dev/null
}
op() { "$k" "$@" --store "$store"; }
# within SECONDS COMMAND...
within() { local end=$((SECONDS + $1)); until "${@:2}"; do [ "$SECONDS" -lt "$end" ] || return 1; sleep 0.1; done; }
# ask VERB EXPRESSION: prints a Python expression of j, which is the command's JSON
ask() { op "$1" --json --timeout 3s 2>/dev/null | python3 -c "import json,sys; j=json.load(sys.stdin); print($2)" 2>/dev/null; }
holds() { [ "$(ask "$1" "bool($2)")" = True ]; }
up() { within 60 holds status "sum(n['up'] for n in j['nodes']) == $1" || nope "the $1 agents did not form a cluster"; }
# launch OUT "NODE..." WORD...: one rank on each node, in the background
launch() {
    local nodes run=run$RANDOM$RANDOM i
    read -ra nodes <<<"$2"; job=()
    for i in "${!nodes[@]}"; do
        KEDGE_STORE=$store KEDGE_RUN=$run KEDGE_RANK=$i KEDGE_SIZE=${#nodes[@]} KEDGE_SOCKET=$d/${nodes[$i]}.sock \
            "$d/rank" "${@:3}" >>"$d/$1" 2>&1 &
        job+=($!)
    done
}
ended() { local j rc=0; for j in "${job[@]}"; do wait "$j" || rc=1; done; return $rc; }
# crash: kills the ranks that are still there
crash() { local j; { for j in $(jobs -rp) $(jobs -sp); do [[ " ${job[*]} " != *" $j "* ]] || kill -9 "$j"; done; ended; } 2>/dev/null; }
run() { launch "$@"; ended; }
said() { grep -qs "^rank 0 $2" "$d/$1"; }
restored() { sed -n 's/^rank 0 restored step \([0-9]*\).*/\1/p' "$d/$1"; }
# id_of OUT STEP
id_of() { sed -n "s/^rank 0 saved step $2 id //p" "$d/$1"; }
