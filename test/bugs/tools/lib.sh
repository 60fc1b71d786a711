# shellcheck shell=bash
# Sourced by the cases: a work directory $T, a local cluster in $T/k with its store in $S, and ./rank from rank.c.
P=${PREFIX:?}; K=$P/bin/kedge; HERE=$(cd "$(dirname "$0")" && pwd)
T=$(mktemp -d -p "${TMPDIR:-/var/tmp}" case.XXXXXX) && cd "$T" || exit 2
unset KEDGE_STORE KEDGE_SOCKET KEDGE_CONFIG KEDGE_LOCAL_DIR
S=$T/k/store
# stop ends the background jobs that this shell has not yet reaped.
stop() { local p; for p in $(jobs -pr); do kill "$p" 2>/dev/null; done; wait; }
trap 'stop; [ ! -d "$T/k" ] || "$K" local down --dir "$T/k" >/dev/null 2>&1; cd /; rm -rf "$T"' EXIT
right() { echo "RIGHT: $*"; exit 0; }
wrong() { echo "WRONG: $*"; exit 1; }
unset_up() { echo "could not be set up: $*"; exit 2; }
# build NAME [PREFIX] compiles NAME.c.
build() { cc -O1 -DMB="${MB:-2}" -o "$1" "$HERE/$1.c" -I"${2:-$P}/include" -L"${2:-$P}/lib" -lkedge -lm -Wl,-rpath,"${2:-$P}/lib" || unset_up "no $1"; }
build rank
up() { timeout 60 "$K" local up --dir "$T/k" --nodes 2 --racks 2 --plain-store "$@" >/dev/null; }
down() { "$K" local down --dir "$T/k" >/dev/null; }
job() { timeout -k 5 60 "$K" run --dir "$T/k" --ranks 2 --max-failures 1 -- "$T/rank" "$@" 2>&1; }
op() { local verb=$1; shift; timeout 60 "$K" "$verb" --store "$S" "$@"; }
# steps STATE [FLAGS] prints the steps of the checkpoints that are listed in that state.
steps() { op list --json "${@:2}" 2>/dev/null | python3 -c "import json,sys; print(*[c['step'] for c in json.load(sys.stdin) if c['state']=='$1'])"; }
# id_of STEP prints the ID of the oldest checkpoint of that step.
id_of() { op list --json 2>/dev/null | python3 -c "import json,sys; print([c['id'] for c in json.load(sys.stdin) if c['step']==$1][0])"; }
# await COMMAND... waits up to 60 s for it to succeed.
await() { local end=$((SECONDS + 60)); until "$@"; do [ $SECONDS -lt $end ] || return 1; sleep 0.1; done; }
# flip FILE OFFSET inverts one byte.
flip() { python3 -c "import sys; f=open(sys.argv[1],'r+b'); n=int(sys.argv[2]); f.seek(n, 2*(n<0)); b=f.read(1); f.seek(-1,1); f.write(bytes([b[0]^255]))" "$@"; }
