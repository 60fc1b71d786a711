"""Sets itself up inside its load block, or with $BEFORE before it.

That begins "rows" with a header. The first launch is killed after step 7.
"""

import os

import kedge


def set_up():
    out = open("rows", "w")  # noqa: SIM115
    print("header", file=out)
    return out


with kedge.Client() as k:
    out = set_up() if "BEFORE" in os.environ else None
    with k.load() as saved:
        out = out or set_up()
        last = saved["step"] if saved else 0
    for step in range(last + 1, 11):
        print(step, file=out)
        if step == 7 and os.environ["KEDGE_LAUNCH"] == "1":
            os.kill(os.getpid(), 9)
        if step % 5 == 0:
            k.save(step, {"step": step}, required=True)
            k.wait()
    out.close()
