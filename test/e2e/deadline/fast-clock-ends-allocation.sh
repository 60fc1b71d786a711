#!/bin/bash
# A job has six hours until its deadline, and a drain takes 20 s. Its leader, a spare, dies in a drain. The other hosts' clocks are five hours ahead.
# Wrong: the new leader dates the drain by its own clock, so that seems to take five hours. The job is stopped at once, and its allocation is given up.
# Right (run.md: it stops 1.5 drains before the deadline; the manual asks for no agreement of clocks): it goes on. With CONTROL=1 the clocks agree.
# Takes about 45 s.
. "$(dirname "$0")/../../lib/lib.sh" keeper-job
cc -O2 -shared -fPIC -o shifted.so "$HERE/shifted-clock.c" -ldl || no_setup "cannot build"
build_rank job/rank
set_clock() { python3 -S -c "import os; os.write(os.open('$T/clock-$1', os.O_WRONLY | os.O_CREAT), ($2).to_bytes(8, 'little'))"; }
for host in h{1..4}; do set_clock "$host" 0; done
cat >shell <<END
export LD_PRELOAD=$T/job/shifted.so CLOCK_SHIFT=$T/clock-\$1
exec $K local shell --dir $T/hosts "\$@"
END
run_flags=(--store "$S" --shell "bash $T/job/shell" --hosts 'h[1-4]' --spares 3 --agent "--drain-rate=50kB/s --heartbeat 1s")
KB=1000 begin a --deadline 6h -- ./rank 1 "await$T/never"
says a "saved step 1"
within 100 holds status "j['leader'] != 'h1'" || no_setup "the ranks' node leads"
within 60 holds status "sum(bool(n.get('voter')) for n in j['nodes']) == 3 and int(j['drain'].get('bytes_done', 0)) > 0" || no_setup "no drain under three voters: $(op status)"
leader=$(ask status "j['leader']")
for host in h{1..4}; do control || [ "$host" = "$leader" ] || set_clock "$host" 18000; done
kill -9 $(grep -lsxzF "CLOCK_SHIFT=$T/clock-$leader" /proc/[0-9]*/environ | cut -d/ -f3)
decided() { said a 'the deadline is in' || [ "$(steps durable)" = 1 ]; }
within 100 decided || no_setup "no drain: $(logs)"
! within 5 said a 'the deadline is in' || wrong "$(grep -m1 'the deadline is in' a.log)"
right "the job goes on"
