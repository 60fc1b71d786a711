#!/bin/bash
# The loop of docs/reference/files.md, "Saving between runs", at a site whose task prolog prints a line in every step.
# Wrong: the loop takes that line for the mark of the end, and the job exits with 0 before the model has run.
# Right: the job ends after day 120. CONTROL=1 has no prolog. A function stands in for srun.
. "$(dirname "$0")/../../lib/lib.sh" run
settings_in_environment
export PATH=$P/bin:$PATH
cat >model <<'M'
#!/bin/bash -e
mkdir -p restart/0; day=$(($(cat restart/0/day 2>/dev/null || echo 0) + 30)); echo $day >restart/0/day
[ $day -lt 120 ] || touch restart/0/finished
M
cat >srun.sh <<'M'
srun() { [ -n "$CONTROL" ] || echo "prolog: this task has 2 cores"; SLURM_PROCID=0 KEDGE_RUN=step-$SRANDOM "$@"; }
M
awk '/^#+ Saving between runs/ { found = 1 } found && /^```/ { if (inside++) exit; next } inside' "${MANUAL:-$P/share/kedge/docs/reference/files.md}" |
  sed -e 's|kedge launch -- srun|srun|' -e 's|/local/restart|restart|g' -e '1r srun.sh' >loop.sh
grep -q 'kedge files save' loop.sh || no_setup "the manual's loop was not found"
chmod +x model loop.sh
run -- ./loop.sh; rc=$?
[ "$rc $(cat restart/0/day)" = "0 120" ] && right "the job ended after day 120"
wrong "status $rc, and the model ran to day $(cat restart/0/day)"
