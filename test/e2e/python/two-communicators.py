"""A coupled model, whose ocean and ice each open Kedge on their own communicator, or else on the whole one."""

import sys
import time

import kedge
import numpy
from mpi4py import MPI

world, split = MPI.COMM_WORLD, sys.argv[1] == "split"
part = world.rank // 2
name, comm = (("ocean", "ice")[part], world.Split(part)) if split else ("coupled", world)
u = numpy.zeros(1000)
try:
    k = kedge.Client(name, comm)
    with k.load() as saved:
        if saved:
            saved.into("u", u)
except kedge.Error as error:
    print("refused:", error, flush=True)
    world.Abort(3)
for step in range(1, 101):
    u[...] = 1000 * (part + 1) + step
    world.Barrier()
    time.sleep(part * 0.002 * (step % 25))  # the ice takes a little longer
    try:
        k.save(step, {"u": u})
        saved = k.wait(kedge.Level.DURABLE, 100).id
    except kedge.Error:
        saved = 0
    answers = world.allgather((saved, u[0]))
    lost = False
    if world.rank == 0 and all(saved for saved, _ in answers):
        for rank, (saved, value) in enumerate(answers):
            checkpoint = kedge.open(sys.argv[2], id=saved)
            held = [float(checkpoint.rank(r)["u"][0]) for r in range(checkpoint.ranks)]
            if value not in held:
                lost = True
                print(
                    f"lost: process {rank} had {value}, and was told that {saved} is durable, "
                    f"which has {held} of job {checkpoint.job}"
                )
    if world.bcast(lost or (not split and step == 25)):
        break
k.close()
print("finished", flush=True)
