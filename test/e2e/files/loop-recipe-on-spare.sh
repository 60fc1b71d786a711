#!/bin/bash
# The loop of docs/reference/files.md, "Saving between runs", with each node's own disk. The agent of the script's node dies, and rank 0 moves to a spare.
# The script stays where it was, and looks for the mark of the end on its own disk. It never sees it, so the model runs on past its end,
# and those rounds push the final state out of the store.
# Right: the job ends after day 120. CONTROL=1 has a crash in place of the agent's death, so rank 0 stays.
# A function stands in for srun, and a directory for each node's disk.
. "$(dirname "$0")/../../lib/lib.sh" local
export T
cluster up --nodes 3 --racks 3 --plain-store
mkdir node0 node1 node2
cat >model <<'M'
#!/bin/bash -e
mkdir -p restart/0; day=$(($(cat restart/0/day 2>/dev/null || echo 0) + 30)); echo $day | tee "$T/day" >restart/0/day; basename "$PWD" >"$T/node"
[ $day -lt 120 ] || touch restart/0/finished
[ $day -le 120 ] || exit 99
if [ $day$KEDGE_LAUNCH = 601 ]; then [ -n "$CONTROL" ] || { kedge local kill --dir "$T/k" node0; sleep 60; }; exit 1; fi
M
cat >srun.sh <<'M'
srun() (cd "$T/$KEDGE_NODES"; SLURM_PROCID=0 KEDGE_RUN=step-$SRANDOM "$@")
M
awk '/^#+ Saving between runs/ { found = 1 } found && /^```/ { if (inside++) exit; next } inside' "${MANUAL:-$P/share/kedge/docs/reference/files.md}" |
  sed -e 's|kedge launch -- srun|srun|' -e 's|/local/restart|restart|g' -e 's|\./model|../model|' -e '1r srun.sh' >loop.sh
grep -q '^#!' loop.sh && grep -q 'kedge files save' loop.sh || { echo "the manual's loop was not found"; exit 2; }
chmod +x model loop.sh; cd node0 || exit 2
timeout -k 10 100 "$K" run --dir "$T/k" --ranks 1 --spares 2 --launcher --no-retry 99 -- ../loop.sh; rc=$?
[ -e ../node ] && { [ -n "$CONTROL" ] || [ "$(cat ../node)" != node0 ]; } || exit 2
[ "$rc $(cat ../day)" = "0 120" ] && { echo "RIGHT: the job ended after day 120, on $(cat ../node)"; exit 0; }
echo "WRONG: exit $rc, and the model ran to day $(cat ../day) of 120"; exit 1
