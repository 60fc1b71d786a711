"""Writes a header to "rows", and then opens it for each of ten steps.

With $EARLY it closes the header before it opens Kedge, and otherwise after.
"""

import os

import kedge

out = open("rows", "w")  # noqa: SIM115
print("header", file=out)
if "EARLY" in os.environ:
    out.close()
with kedge.Client() as k:
    out.close()
    with k.load():
        pass
    for step in range(1, 11):
        with open("rows", "a") as out:
            print(step, file=out)
    k.save(10, {"step": 10}, required=True)
