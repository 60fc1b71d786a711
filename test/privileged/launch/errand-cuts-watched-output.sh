#!/bin/bash
# A watched job has its patterns in its file of settings. It finishes at step 11, and its last set is of step 9. The operator then gives `kedge verify` under `kedge run`, since only agents can mend.
# Wrong: `kedge run` restores for the command as for the model. It cuts the rows of steps 10 and 11 from the finished output, says "the job finished", and exits with 0.
# Right: a command of Kedge's is no run of the job, and leaves its results alone.
# With CONTROL=1 the command is given without the file of settings.
. "$(dirname "$0")/../../lib/lib.sh" run
cat >model <<'M'
#!/bin/bash -e
for ((step = KEDGE_RESTORED_STEP + 1; step <= 11; step++)); do
  echo "$step row" >>results
  ((step % 3)) || printf '%05d' $step >restart.$step
done
M
chmod +x model
printf '[run]\nwatch = restart.{step}\nstart-from = none\ncheck = 5\noutput = "results={step} "\n' >"$T/kedge.conf"
export KEDGE_CONFIG=$T/kedge.conf
run -- ./model; [ "$? $(wc -l <results)" = "0 11" ] || no_setup "the job does not finish"
control && unset KEDGE_CONFIG
run -- "$K" verify; status=$?
[ "$(wc -l <results)" = 11 ] || wrong "kedge verify gave $status, and the finished job's output has $(wc -l <results) of its 11 rows"
right "the output is whole"
