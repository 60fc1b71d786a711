"""State that is not an array goes through a function and a setter, as Kedge's own refusals advise. Usage: save|load
flags|rng [control]"""

import sys

import kedge

control = len(sys.argv) > 3
END = b"\x01" if control else b"\x00"
SAVED = {
    "flags": bytes([3, 9, 0, 5]) + END * 4,  # bytes: read-only, so it needs a setter
    "rng": [0x9E3779B97F4A7C15 >> control, 0x2545F4914F6CDD1D],  # the two 64-bit words of a xorshift generator
}
state = {"flags": b"\xff" * 8, "rng": [0xDEADBEEFCAFEF00D >> control, 88172645463325252]}
try:
    with kedge.Client("job") as k:
        name = sys.argv[2]
        convert = bytes if name == "flags" else lambda words: [int(word) for word in words]
        k.protect(name, lambda: state[name], setter=lambda saved: state.update({name: convert(saved)}))
        k.restore()
        if sys.argv[1] == "save":
            state.update(SAVED)
            k.checkpoint(1, required=True)
            k.wait(kedge.Level.DURABLE)
        if state[name] != SAVED[name]:
            print(f"wrong: {name} was {SAVED[name]}, and came back as {state[name]};")
        print("done")
except kedge.Error as error:
    print("refused:", error, "\ndone")
