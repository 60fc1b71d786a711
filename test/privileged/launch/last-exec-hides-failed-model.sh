#!/bin/bash
# The command is `sh -c "ROUNDS; exec REPORT"`, with no -e. `kedge halt` stops it after the first of three rounds, so the job is unfinished.
# In the next allocation the model cannot start, as when a library is missing. The shell goes on to the report.
# Wrong: `kedge run` judges only what follows exec. It exits with 0 and says that the job finished, at step 10 of 30.
# Right (launching.md): 70, since it "neither restored nor saved in a job that is unfinished". With CONTROL=1 the word exec is left out.
. "$(dirname "$0")/../../lib/lib.sh" run
build_rank
line="bash rounds.sh; $(control || echo exec) date"
echo "set -e" >rounds.sh
cat >>rounds.sh <<'END'
for round in 1 2 3; do
  KEDGE_RUN=round$round.$RANDOM ../rank +10
  if [ -e first ]; then touch busy; sleep 1000; fi
done
END
touch first
run --stop-wait 2s -- sh -c "$line" & launcher=$!
await test -e busy
await op halt
wait $launcher; status=$?
[ $status = 75 ] || no_setup "status $status after the halt"

rm first; mv ../rank ../rank.away
run -- sh -c "$line"; status=$?
[ $status != 0 ] || wrong "status 0 for a job that was stopped at step $(steps durable) of 30, and whose model has not started since"
right "status $status"
