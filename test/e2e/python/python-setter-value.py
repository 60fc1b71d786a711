"""State that is not an array. Usage: save|load [control]"""

import sys

import kedge

control = len(sys.argv) > 2
STATE = {
    "flags": bytes([3, 9, 0, 5] + [control] * 4),
    "rng": [0x9E3779B97F4A7C15 >> control, 0x2545F4914F6CDD1D],  # the two 64-bit words of a xorshift generator
}
with kedge.Client("job") as k:
    if sys.argv[1] == "save":
        k.save(1, STATE, required=True)
        k.wait(kedge.Level.DURABLE)
    else:
        with k.load() as saved:
            print("equal" if dict(saved) == STATE else dict(saved))
