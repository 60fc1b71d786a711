#!/bin/bash
# OLD is release 0.2.0, with whose calls a Python model saves arrays and a block.
# Right (promise 3): today's calls load each exactly, on another number of ranks too, and the job can go on.
. "$(dirname "$0")/../../lib/lib.sh" local
model() { ranks "$1" /usr/bin/python3 -m mpi4py "$HERE/python-old-checkpoint.py" "$2" 2 "${@:3}" >log 2>&1; }
K=${OLD:?}/bin/kedge
cluster up --nodes 2 --racks 2
PYTHONPATH=$OLD/share/kedge/python KEDGE_LIBRARY=$OLD/lib/libkedge.so model 2 save || no_setup "$(cat log)"
cluster down
K=$P/bin/kedge
cluster up --nodes 2 --racks 2
model 3 load && model 2 load on && right "every value came back"
wrong "$(cat log)"
