"""Appends to an output, and checkpoints. "save" cuts the power of the output's file system as soon as the
checkpoint is durable."""

import fcntl
import os
import struct
import sys

import kedge
import numpy as np

what, path = sys.argv[1:3]
u = np.zeros(10)
with kedge.Client("model") as k:
    path = k.output_path(path)
    try:
        with k.load() as saved:
            pass
    except kedge.Error as error:
        sys.exit(f"cannot restore: {error}")
    if what == "load":
        print("restored step", saved.step, "with", os.path.getsize(path), "bytes of output")
        sys.exit()
    with open(path, "ab") as out:
        for step, megabytes in (1, 1), (2, 40):
            out.write(os.urandom(megabytes << 20))
            out.flush()  # as the manual asks
            if step == 1 or len(sys.argv) > 3:
                os.fsync(out.fileno())
            k.save(step, {"u": u}, required=True)
            k.wait(kedge.Level.DURABLE)
        print("step 2 is durable", flush=True)
        fcntl.ioctl(
            out, 0x8004587D, struct.pack("I", 2)
        )  # EXT4_IOC_SHUTDOWN, without a flush: what is not on the disk is lost
        os._exit(0)
