#!/bin/bash
# `kedge run` dies with three of its five diskless hosts. Step 1 is durable, and step 2 is saved, so parts of it have gone with those hosts. The user gives the job's command again.
# Wrong: the two agents that are left can never drain step 2, and never leave, even after a halt. The command waits for their "last drain" and ends with 75, each time that it is given.
# Right (lost-launcher.md: "They drain only once you give `kedge halt`, or the job's command again"; "The same command then resumes it"): it resumes. With CONTROL=1 the agents have disks.
# Takes about 75 s.
. "$(dirname "$0")/../../lib/lib.sh" keeper-job
run_flags+=(--agent "--drain-rate=200KB/s $(control || echo --diskless)" --node-wait 20s --stop-wait 20s --notify 'echo $KEDGE_EVENT >>told')
begin a --hosts 'a[1-5]' -- ./model 65536
save_up_to a 1; await "$K" drain --wait --store "$S"; save_up_to a 2
kill -9 "$a" $(pgrep -f 'kedge agent.*--name a[123]')
sleep 1; "$K" halt --store "$S"
begin c --hosts 'c[1-5]' -- ./model 65536
within 300 eval 'is_over $c || said c "from step"'
logs; "$K" status --store "$S"; echo "told: $(cat told)"
said c 'from step' || wrong "$(pgrep -cf 'kedge agent.*--name a') old agents stay, and the job does not resume: $(tail -n 1 c.log)"
right "the job has resumed"
