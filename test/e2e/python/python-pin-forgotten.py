"""Asks for a pin at step 10, when its state is unfit. It mends the state, and goes on to the end."""

import sys

import kedge
import numpy

with kedge.Client() as k:
    u = numpy.zeros(10)
    with k.load() as saved:
        if saved:
            saved.into("u", u)
    if sys.argv[1] == "masked":
        u = numpy.ma.array(u)  # the binding refuses the call
    else:
        k.write_path("unwritten")  # the C library does
    try:
        k.save(10, {"u": u}, pin=True)
        sys.exit("the call was not refused")
    except kedge.InvalidError as error:
        print("refused:", error)
    if sys.argv[1] != "masked":
        k.drop("unwritten")
    u = numpy.asarray(u)
    k.save(20, {"u": u}, required=True)
    k.wait(kedge.Level.DURABLE)
    print("finished")
