"""usage: nan-guard.py fourth|mask|groups|swap. Cell 999 of "u" is open water, and only a blow-up makes it NaN."""

import os
import sys
import zlib

import kedge
import numpy as np

control = bool(os.environ.get("CONTROL"))
fields = {name: np.zeros(1000) for name in ("a", "b", "c", "u")}
u = fields["u"]
ice = [np.zeros(100) for _ in range(0 if sys.argv[1] in ("fourth", "mask") else 1000 if control else 4000)]
fields.update((f"ice{i}", patch) for i, patch in enumerate(ice))
twins = [p for i, p in enumerate(ice) if zlib.crc32(b"ice%d" % i) % 1024 == zlib.crc32(b"u") % 1024]
with kedge.Client() as k:
    with k.load() as saved:
        if saved:
            for name, field in fields.items():
                saved.into(name, field)
    for step in range(1, 41):
        if sys.argv[1] == "fourth":  # three diagnostics each gain one harmless NaN for good
            for name, at in (("a", 4), ("b", 10), ("c", 16))[: 2 if control else 3]:
                if step == at:
                    fields[name][0] = np.nan
            if step == 30:
                u[:] = np.nan
        elif sys.argv[1] == "groups":  # many patches whose masks shrink, and then one NaN in open water
            for patch in ice:
                patch[:] = 0
                patch[: 90 - 2 * step] = np.nan
            if step == 30:
                u[-1] = np.nan
        elif sys.argv[1] == "swap":  # a patch that is counted with u loses its last NaN as u gets its first
            (twins or ice)[0][0], u[-1] = (np.nan, 0) if step < 30 else (0, np.nan)
        else:  # ice that comes and goes, and then a NaN that spreads
            if step < 30:
                u[:210] = 0
                u[: 200 + (0 if control else 10 * (step % 2))] = np.nan
            else:
                u[-(2 ** min(step - 30, 10)) :] = np.nan
        k.save(step, fields, required=True)
        k.wait(kedge.Level.DURABLE)
