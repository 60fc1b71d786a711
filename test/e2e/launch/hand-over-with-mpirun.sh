#!/bin/bash
# A job under mpirun is handed over between the made-up hosts of `kedge local shell`.
# Right (chains.md): nothing calls ssh, and each rank reaches its own host's agent.
# Needs: openmpi-bin
. "$(dirname "$0")/../../lib/lib.sh" local
S=$T/store; need run
unset KEDGE_SOCKET
mkdir "$T/bin"; printf '#!/bin/sh\ntouch %s/ssh-called; exit 1\n' "$T" >"$T/bin/ssh"; chmod +x "$T/bin/ssh"; PATH=$T/bin:$PATH
run_limit=280 run_flags=(--store "$S" --shell "$K local shell --dir $T/hosts" --take-over)
ocean=(mpirun -n 2 "$K" ocean --width 64 --height 64 --steps 1000000000 --every 20 --pace 5ms)
works_on() { [ -e "$T/ssh-called" ] || holds status "j['job'] and [n['hello']['name'] for n in j['nodes'] if n.get('connected') == 1] == ['${1}1', '${1}2']"; }
run --hosts a1,a2 -- "${ocean[@]}" >/dev/null 2>a.log & a=$!
within 150 works_on a && [ ! -e "$T/ssh-called" ] || wrong "$(cat a.log)"
run --hosts b1,b2 -- "${ocean[@]}" >/dev/null 2>b.log &
wait $a; [ $? = 75 ] && grep -q 'handed over:' a.log && within 120 works_on b || wrong "$(cat ./*.log)"
right "the job went from a1 and a2 to b1 and b2"
