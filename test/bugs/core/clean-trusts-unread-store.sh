#!/bin/bash
# shellcheck disable=SC2317,SC2154,SC2086 # `within` calls functions, lib.sh sets variables, and lists of nodes are split
# Step 10 is durable, and the newest. Its two holders go down, and a byte of its file in the store flips. The operator runs `kedge clean`, and the holders return.
# Wrong: the command reads back only what live nodes hold, so it succeeds. The holders then delete the last good copies.
# Right (promise 11; `kedge clean --help`): step 10 is restored.
# With CONTROL=1 no byte flips.
# shellcheck source-path=SCRIPTDIR source=lib.sh disable=SC1091
. "$(dirname "$0")/lib.sh"
export KB=64
start() { local n; for n; do agent $n r$n A --restore-wait 2s; done; up ${#pid[@]}; }
start a b c d e f
within 30 holds status "sum(bool(n.get('voter')) for n in j['nodes']) == 5" || nope "no five voters"
run first a 10 durable || nope "the first run: $(cat "$d/first")"
file=$(ls "$store/checkpoints/$(id_of first 10)"-*/00/*.bundle) || nope "no file"
holders() { find "$d"/[a-f] -name "$(basename "$file" .bundle)*.bundle" -printf '%p\n' 2>/dev/null | sed "s|^$d/||; s|/.*||"; }
count() { [ "$(holders | wc -l)" = "$1" ]; }
within 30 count 2 || nope "no two copies"
away=$(holders); stop $away; up 4
count 2 || nope "another node has a copy"
[ -n "$CONTROL" ] || python3 - "$file" <<'END' || nope "the flip"
import os, sys
os.chmod(sys.argv[1], 0o600)
with open(sys.argv[1], "r+b") as f:
    data = bytearray(f.read())
    data[len(data) // 2] ^= 1
    f.seek(0)
    f.write(data)
END
op clean --timeout 30s
start $away; sleep 3
run second a; cat "$d/second"
[ "$(restored second)" = 10 ]
