#!/bin/bash
# One of two Python ranks gets a KeyboardInterrupt while `save` lists its values. The model catches it, and goes on to its next save.
# Wrong: that rank has not counted the call, so its next one is paired with the other rank's last, and nothing is saved again.
# Right: the interrupted checkpoint is skipped, and the next is saved. With CONTROL=1 the exception is a ValueError.
. "$(dirname "$0")/../../lib/lib.sh" local
cat >model.py <<'END'
import builtins, contextlib, sys
import kedge
from mpi4py import MPI

error = getattr(builtins, sys.argv[1])


class State(dict):
    def items(self):
        if MPI.COMM_WORLD.rank == 1:
            raise error
        return super().items()


with kedge.Client("ocean", MPI.COMM_WORLD) as k:
    with contextlib.suppress(error):
        k.save(1, State(time=1.0))
    print("went on", flush=True)
    k.save(2, {"time": 2.0}, required=True)
    assert k.wait(timeout_s=100).step == 2
END
cluster up --nodes 2 --racks 2
error=KeyboardInterrupt; control && error=ValueError
ranks 2 python3 -m mpi4py model.py $error >log 2>&1 && right "the next checkpoint was saved"
grep -q 'went on' log || no_setup "$(cat log)"
wrong "$(grep -m 1 Error log)"
