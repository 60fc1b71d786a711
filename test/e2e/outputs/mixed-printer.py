"""As mixed-printer.cc, with the Fortran in a library."""

import ctypes
import os
import signal

import kedge

fortran = ctypes.CDLL("../print.so")
print("header", flush=True)
with kedge.Client() as k:
    with k.load() as saved:
        last = saved["step"] if saved else 0
    for step in range(last + 1, 21):
        fortran.print_step(step)
        if step == 12 and os.environ["KEDGE_LAUNCH"] == "1":
            os.kill(os.getpid(), signal.SIGKILL)
        if step % 5 == 0:
            k.save(step, {"step": step}, required=True)
            k.wait(kedge.Level.SAVED)
