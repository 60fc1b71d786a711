#!/bin/bash
# The loop of docs/reference/files.md, "Saving between runs". The model writes `finished` in its last round, and the job fails before that round's `kedge files save`.
# The relaunch restores the round before, with --delete over the final files, skips the loop, and exits with 0. The final state is nowhere.
# Right (promise 13): exit 0 only with the last round durable. It is the recipe that needs mending.
# The loop is taken from the installed docs/reference/files.md (or from MANUAL). The model writes `finished` both in the working directory and in its restart directory.
# CONTROL=1 has the failure one round earlier. srun is stood in for by a function, as the job has one rank.
. "$(dirname "$0")/../../lib/lib.sh"
export KEDGE_SOCKET=$T/own.sock
cat > model <<'M'
#!/bin/bash -e
mkdir -p restart/0; day=$(($(cat restart/0/day 2>/dev/null || echo 0) + 30)); echo $day > restart/0/day
[ $day -lt 120 ] || touch finished restart/0/finished
[ $day$KEDGE_LAUNCH != $([ -n "$CONTROL" ] && echo 90 || echo 120)1 ] || kill -9 $PPID
M
awk '/^#+ Saving between runs/ { found = 1 } found && /^```/ { if (inside++) exit; next } inside' "${MANUAL:-$P/share/kedge/docs/reference/files.md}" |
  sed -e 's|kedge launch -- srun|srun|' -e 's|/local/restart|restart|g' -e '1a srun() { SLURM_PROCID=0 KEDGE_RUN=step-$SRANDOM "$@"; }' > loop.sh
grep -q '^#!' loop.sh && grep -q 'kedge files save' loop.sh && grep -q '\./model' loop.sh || { echo "the manual's loop was not found"; exit 2; }
chmod +x model loop.sh
new_store
timeout -k 10 100 "$K" run --store "$T/store" --agent "--dir $T/disk" -- ./loop.sh >log 2>&1; rc=$?
cat log
[ $rc = 0 ] || exit 2
timeout -k 10 110 "$K" run --store "$T/store" --agent "--dir $T/disk" -- "$K" files restore saved/%d >log2 2>&1 || { cat log2; exit 2; }
[ "$(cat restart/0/day saved/0/day | xargs)" = "120 120" ] && { echo "RIGHT: day 120 is there, and in the store"; exit 0; }
echo "WRONG: exit 0, with day $(cat restart/0/day) of 120, and day $(cat saved/0/day) in the store; copies of day 120: $(grep -rlx 120 --include=day . | wc -l)"; exit 1
