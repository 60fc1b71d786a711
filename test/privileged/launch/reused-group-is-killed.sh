#!/bin/bash
# A job's launcher ends, and leaves a child, which `kedge run` tells to end. Before `kedge run` has its core again, the child has gone, and the launcher's process ID
# has come to another program of the user's, which leads a group of its own. A busy machine with 32,768 IDs does that by itself.
# Wrong: `kedge run` clears the launcher's group by its number, and kills the other program.
# Right: it signals only what it has started. With CONTROL=1 the other program gets another ID.
. "$(dirname "$0")/../../lib/lib.sh" run
build_rank job/rank
mkdir bin
cat >bin/mpirun <<'END'
#!/bin/bash
[ "$1" != --version ] || { echo "mpirun (Open MPI) 4.1.4"; exit; }
(trap 'kill -STOP $PPID; echo $$ $PPID >launcher; exit' TERM; touch ready; while :; do sleep 0.05; done) &
until [ -e ready ]; do sleep 0.05; done
END
chmod +x bin/mpirun
PATH=$PWD/bin:$PATH run -- mpirun -n 2 ./rank >log 2>&1 & job=$!
await test -s launcher
read -r id supervisor <launcher
! control || id=$((id + 1000))
cat >other.py <<'END'
import os, signal, sys
wanted = int(sys.argv[1])
while True:
    with open("/proc/sys/kernel/ns_last_pid", "w") as last:
        last.write(str(wanted - 1))
    child = os.fork()
    if child == 0:
        if os.getpid() == wanted:
            os.setsid()
            open("began", "w").close()
            signal.pause()
        os._exit(0)
    status = os.waitpid(child, 0)[1]
    if child == wanted:
        sys.exit(print("ended by signal", status))
END
python3 -S other.py $id >other &
await test -e began
kill -CONT "$supervisor"; wait $job; cat log
kill -USR1 $id; await test -s other
grep -qx "ended by signal $(kill -l USR1)" other || wrong "the other program has $(cat other)"
right "the other program runs on"
