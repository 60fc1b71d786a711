"""Heat spreads around a ring that is split over the ranks. Usage: heat.py STEPS"""

import hashlib
import sys

import kedge
import numpy as np
from mpi4py import MPI

CELLS = 100_000


def main(steps: int) -> None:
    comm = MPI.COMM_WORLD
    left, right = (comm.rank - 1) % comm.size, (comm.rank + 1) % comm.size
    u = (np.arange(CELLS + 2.0) + comm.rank * CELLS) % 977

    with kedge.Client("heat", comm) as k:
        with k.load() as saved:
            if saved:
                saved.into("u", u)
        step = saved.step if saved else 0
        if comm.rank == 0:
            print(f"starting at step {step}")
        while step < steps:
            comm.Sendrecv(u[1:2], left, recvbuf=u[-1:], source=right)
            comm.Sendrecv(u[-2:-1], right, recvbuf=u[:1], source=left)
            u[1:-1] += 0.1 * (u[:-2] - 2 * u[1:-1] + u[2:])
            step += 1
            if step % 100 == 0 and step < steps:
                k.save(step, {"u": u})
        k.save(step, {"u": u}, required=True)
        k.wait(kedge.Level.SAVED)

    digests = comm.gather(hashlib.sha256(u.data).digest())
    if digests:
        print(f"step {step} digest {hashlib.sha256(b''.join(digests)).hexdigest()[:16]}")


if __name__ == "__main__":
    main(int(sys.argv[1]) if len(sys.argv) > 1 else 1000)
