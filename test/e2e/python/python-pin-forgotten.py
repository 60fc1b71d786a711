"""Asks for a pin at step 10, when its region is unfit. It mends the region, and goes on to the end."""

import sys

import kedge
import numpy

with kedge.Client() as k:
    u = numpy.zeros(10)
    k.protect("u", u)
    k.restore()
    if sys.argv[1] == "rebound":
        u = u + 1  # the binding refuses the call
    else:
        k.write_path("unwritten")  # the C library does
    try:
        k.checkpoint(10, pin=True)
        sys.exit("the call was not refused")
    except kedge.InvalidError as error:
        print("refused:", error)
    if sys.argv[1] != "rebound":
        k.unprotect("unwritten")
    k.protect("u", u)
    k.checkpoint(20, required=True)
    k.wait(kedge.Level.DURABLE)
    print("finished")
