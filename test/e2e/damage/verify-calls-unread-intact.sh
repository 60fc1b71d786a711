#!/bin/bash
# The job saves faster than the store drains, and has more nodes than the store has slots. The store rots one byte in one file of every checkpoint, before it is durable.
# Wrong: `kedge verify` gets almost no turn at the store, and then calls the checkpoints that have come meanwhile intact, though it has read none of them.
# Right (store.md): it finds the damage, or says that it has not read them. With CONTROL=1 the job has stopped saving by then.
# Takes about 40 s.
. "$(dirname "$0")/../../lib/lib.sh" local
build_rank; nodes=16
cluster up --nodes "$nodes" --racks 4 --store-rate 4MB/s -- --store-slots 2
rot() {
  local file; local -A seen
  for (( ; ; )); do
    for file in "$S"/checkpoints/*/"$(printf %02x $(((nodes - 1) % 64)))"/*.bundle; do
      [ ! -e "$file" ] || [ -n "${seen[$file]:-}" ] || { seen[$file]=1; flip "$file" 100000; }
    done
    sleep 0.02
  done
}
rot 2>/dev/null &
words=(upto100000); control && words=(1 durable 2 durable sleep100)
KB=1024 "$K" run --dir "$T/k" -- "$T/rank" "${words[@]}" >log 2>&1 &
has_two() { (($(steps durable | wc -w) >= 2)); }
await has_two
op verify --store-only >before 2>&1; [ $? = 7 ] || no_setup "the store's files are not damaged: $(cat before)"
op list; op verify >verdict 2>&1; status=$?
cat verdict; echo "status $status"; op verify --store-only 2>&1 | tee after
for id in $(sed -n 's/^checkpoint \([0-9]*\) .* is intact/\1/p' verdict); do
  [ $status = 0 ] && ! grep -qE 'damaged|mended' verdict && grep -q "^checkpoint $id .*damaged" after &&
    wrong "status 0 with no finding, and checkpoint $id \"is intact\", but the store's copy of every checkpoint is damaged"
done
[ $status != 0 ] || grep -qE 'damaged|mended' verdict || wrong "status 0 with no finding"
right "$(grep -m1 -E 'damaged|mended|not' verdict)"
