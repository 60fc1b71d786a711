# A local cluster of two nodes with a plain store, and `kedge run` of two scripted ranks (programs/rank.c) on it.
need local
build_rank
export KB=2048 NOWAIT=1 RETRY=1

pair_up() { timeout 110 "$K" local up --dir "$T/k" --nodes 2 --racks 2 --plain-store "$@" >/dev/null; }
pair_down() { "$K" local down --dir "$T/k" >/dev/null; }
# pair_job WORD...
pair_job() { timeout -k 5 110 "$K" run --dir "$T/k" --ranks 2 --max-failures 1 -- "$T/rank" "$@" 2>&1; }
# terminate_all: asks the script's background jobs to end, and waits for them.
terminate_all() { local each; for each in $(jobs -rp); do kill "$each" 2>/dev/null; done; wait; }
