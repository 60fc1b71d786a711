#!/bin/bash
# Cylc plays three months of examples/workflow/flow.cylc on a local cluster. A node dies in the first, and the second meets its time limit.
# Right: Kedge relaunches the first, Cylc tries the second again, which resumes where it stopped, and the output has each day once.
. "$(dirname "$0")/../../lib/lib.sh" own-network own-mounts local
packages cylc-flow python-for-cylc
build monthly.c
cluster up --nodes 4 --spares 2
printf '127.0.0.1 localhost %s\n' "$(hostname)" >hosts; mount --bind hosts /etc/hosts
# Debian's Cylc 8.0.2 does not start without the module pyuv, which Debian lacks. Only `cylc scan` calls it, so an empty one stands in.
mkdir -p python/pyuv-1.4.0.dist-info; touch python/pyuv.py
printf 'Metadata-Version: 2.1\nName: pyuv\nVersion: 1.4.0\n' >python/pyuv-1.4.0.dist-info/METADATA
# It also needs a Python before 3.11, whose own compiled modules must come first.
modules=$T/python:$(python3.10 -c 'import site; print(site.getsitepackages()[0])'):/usr/lib/python3/dist-packages
mkdir bin; printf '#!/bin/sh\nPYTHONPATH=%q exec %q /usr/bin/cylc "$@"\n' "$modules" "$(command -v python3.10)" >bin/cylc; chmod +x bin/cylc
export PATH=$T/bin:$PATH HOME=$T KEDGE_LOCAL_DIR=$T/k CYLC_CONF_PATH=$T
cat >global.cylc <<END
[scheduler]
    [[host self-identification]]
        method = hardwired
        host = localhost
[platforms]
    [[hpc]]
        hosts = localhost
        install target = localhost
        job runner = background
        global init-script = export PATH='$PATH'
END
mkdir -p cylc-run/ocean; cp "$ROOT/examples/workflow/flow.cylc" cylc-run/ocean
jobs="cylc-run/ocean/log/job"
said() { grep -qs "$2" "$jobs/2030-${1%/*}-01/model/${1#*/}"/job.{out,err}; }
fails() { tail -n 30 log "$jobs"/*/model/0*/job.{out,err} | cut -c1-250; wrong "$@"; }
expect() { within 100 said "$@" || fails "try $1 did not say '$2'"; }

touch hold.15 hold.45
timeout 200 cylc play --no-detach ocean -s 'LAST="2030-03-01"' -s 'DELAY="PT0S"' -s 'LAUNCH="mpirun -n 4"' -s "MODEL_DIR='$T'" -s "STORE='$(on printenv KEDGE_STORE)'" >log 2>&1 &
cylc=$!
expect 01/01 'held at step 15'
cluster kill node1
expect 01/01 'from step 10 '
rm hold.15

# Cylc runs a job under timeout, to which SIGALRM says that the time is up.
expect 02/01 'held at step 45'
kill -ALRM "$(sed -n 's/^CYLC_JOB_ID=//p' "$jobs/2030-02-01/model/01/job.status")" || no_setup "no timeout"
expect 02/02 'from step 45 '
wait "$cylc" || fails "the workflow did not finish"
grep -q 'failed/XCPU' log || no_setup "Cylc saw no time limit"
[ "$(cd "$jobs" && echo */model/0*)" = "2030-01-01/model/01 2030-02-01/model/01 2030-02-01/model/02 2030-03-01/model/01" ] || fails "there were other tries"
said 03/01 'finished leg 2030-03-01..2030-04-01.*(step 90) is durable' || fails "the last month is not durable"
seq 90 | cmp - days.txt || fails "the output is wrong"
right "three months ran in four tries"
