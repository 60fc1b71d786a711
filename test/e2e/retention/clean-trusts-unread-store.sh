#!/bin/bash
# Step 10 is durable, and the newest. Its two holders go down, and a byte of its file in the store flips. The operator runs `kedge clean`, and the holders return.
# Wrong: the command reads back only what live nodes hold, so it succeeds. The holders then delete the last good copies.
# Right (promise 11; `kedge clean --help`): step 10 is restored.
# With CONTROL=1 no byte flips.
. "$(dirname "$0")/../../lib/lib.sh" agents
export KB=64
start() { local n; for n; do agent $n r$n A --restore-wait 2s; done; up ${#pid[@]}; }
start a b c d e f
within 120 holds status "sum(bool(n.get('voter')) for n in j['nodes']) == 5" || no_setup "no five voters"
play first a 10 durable || no_setup "the first run: $(cat "$T/first")"
file=$(ls "$S/checkpoints/$(saved_id first 10)"-*/00/*.bundle) || no_setup "no file"
holders() { find "$T"/[a-f] -name "$(basename "$file" .bundle)*.bundle" -printf '%p\n' 2>/dev/null | sed "s|^$T/||; s|/.*||"; }
count() { [ "$(holders | wc -l)" = "$1" ]; }
within 120 count 2 || no_setup "no two copies"
away=$(holders); stop $away; up 4
count 2 || no_setup "another node has a copy"
[ -n "$CONTROL" ] || python3 - "$file" <<'END' || no_setup "the flip"
import os, sys
os.chmod(sys.argv[1], 0o600)
with open(sys.argv[1], "r+b") as f:
    data = bytearray(f.read())
    data[len(data) // 2] ^= 1
    f.seek(0)
    f.write(data)
END
op clean --timeout 110s
start $away; sleep 3
play second a; cat "$T/second"
[ "$(restored second)" = 10 ]
