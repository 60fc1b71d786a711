#!/bin/bash
# OLD is release 0.5. It saves sea ice in tiles that cover part of the grid. After the upgrade the job resumes on three ranks in place of two.
# It loads every saved tile, and the ice spreads to one more before the first save, as it may with release 0.5.0.
# Wrong: every save is refused, with "has not restored" a tile that the checkpoint never had.
# Right: the run saves. With CONTROL=1 the new release writes the first checkpoint too.
. "$(dirname "$0")/../../lib/lib.sh" local
cat >model.py <<'END'
import kedge, numpy
from mpi4py import MPI

world = MPI.COMM_WORLD
tiles = [kedge.Block(numpy.zeros(4), 32, 4 * i, array="ice") for i in range(8)]


def state(step):
    return {f"ice.{i}": tiles[i] for i in range(2 + step) if i % world.size == world.rank}


with kedge.Client("ice", world) as k:
    with k.load() as saved:
        step = saved.step if saved else 0
        for name, tile in state(step).items() if saved else ():
            saved.into(name, tile)
    k.save(step + 1, state(step + 1), required=True)
    k.wait()
END
S=$T/store
run() { PATH=$1/bin:$PATH PYTHONPATH=$1/share/kedge/python timeout -k 5 100 "$1/bin/kedge" run --store "$S" --max-failures 1 --agent "--dir $T/disk" -- mpirun -n "$2" python3 -m mpi4py model.py >log 2>&1; }
first=${OLD:?}; ! control || first=$P
K=$first/bin/kedge new_store
run "$first" 2 || no_setup "the first run: $(cat log)"
run "$P" 3 && right "the run saved"
cat log
wrong "$(grep -m 1 'UnsafeError: ' log)"
