"""As hoarder.c. With $FROZEN, the collector no longer lists its files."""

import gc
import os
import signal

import kedge

with open("own", "w") as own, kedge.Client() as k:
    print("header", file=own)
    path = k.output_path("named")
    with k.load() as saved:
        step = saved["step"] if saved else 0
    with open(path, "a") as named:
        if "FROZEN" in os.environ:
            gc.freeze()
        while step < 20:
            step += 1
            print(step, file=own)
            print(step, file=named)
            if step == 12 and os.environ["KEDGE_LAUNCH"] == "1" and "UNHARMED" not in os.environ:
                os.kill(os.getpid(), signal.SIGKILL)
            if step % 5 == 0:
                k.save(step, {"step": step}, required=True)
                k.wait(kedge.Level.SAVED)
