#!/bin/bash
# A set is four tiles, ocn.DATE.0000.nc to ocn.DATE.0003.nc, watched as 'ocn.{time}.*'. {time} also takes the tile's number, so each FILE
# counts as a set, and is "proven" by the next tile of the same date. Every checkpoint holds one tile of four. The job exits with 0,
# and the store cannot give its last set back; after a crash, Kedge moves the good set's later tiles aside.
# Right (promises 13 and 14): the store has the whole last set, once the pattern spells the tiles out.
# CONTROL=1 names the tiles t0000 to t0003.
. "$(dirname "$0")/../../lib/lib.sh" refusals
refused 'spell out' --watch 'ocn.{time}.*'
new_store
export KEDGE_SOCKET=$T/own.sock
mkdir job elsewhere
cat > model.sh <<'M'
for day in 01 02 03 04; do
  sleep 1; for tile in 0 1 2 3; do echo "tile $tile of day $day" > ocn.2030-01-$day.${CONTROL:+t}000$tile.nc; done
done
M
run() { timeout -k 10 110 "$K" run --store "$T/store" --agent "--dir $T/disk" --watch "ocn.{time}.${CONTROL:+t}????.nc" --start-from none --check 68 -- "$@"; }
cd job; run sh ../model.sh >../log 2>&1; rc=$?
cat ../log
[ $rc = 124 ] && exit 2
[ $rc = 0 ] || { echo "WRONG: the job failed with status $rc: $(tail -1 ../log)"; exit 1; }
cd ../elsewhere; run true >../log2 2>&1 || { cat ../log2; exit 2; }
[ $(ls ocn.2030-01-04.* | wc -l) = 4 ] && { echo "RIGHT: the store gives all four tiles back"; exit 0; }
echo "WRONG: exit 0, but the last checkpoint has only" ocn.*; exit 1
