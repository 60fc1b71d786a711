#!/bin/bash
# A script runs a model in three rounds, with some work between them. `kedge halt` stops it after the first, and the status is 75, so the job is unfinished.
# In the next allocation the model cannot start, as when a library is missing. The script lacks `set -e`, and ends with an echo.
# Wrong: `kedge run` exits with 0 and says that the job finished, at step 10 of 30.
# Right (launching.md): 70, since it "neither restored nor saved in a job that is unfinished".
# The script takes an option of its own, `-case gulf`, which Kedge reads as the shell's -e. CONTROL=1 leaves that out.
. "$(dirname "$0")/../../lib/lib.sh" run
build_rank
cat >rounds.sh <<'END'
for round in 1 2 3; do
  KEDGE_RUN=round$round.$RANDOM ../rank +10
  if [ -e first ]; then touch busy; sleep 1000; fi
done
echo "the script ends"
END
control || option="-case gulf"
touch first
run --stop-wait 2s -- bash rounds.sh $option & launcher=$!
await test -e busy
await op halt
wait $launcher; status=$?
[ $status = 75 ] || no_setup "status $status after the halt"

rm first; mv ../rank ../rank.away
run -- bash rounds.sh $option; status=$?
[ $status != 0 ] || wrong "status 0 for a job that was stopped at step $(steps durable) of 30, and whose model has not started since"
right "status $status"
