#!/usr/bin/env python3
"""Waits until a step is saved. On a slow machine, a rehearsal would skip sets, and never come to its kill."""

import json
import subprocess
import sys
import time

while True:
    listed = subprocess.run(["kedge", "list", "--json"], capture_output=True, check=False).stdout
    if any(c["step"] >= int(sys.argv[1]) for c in json.loads(listed or "[]")):
        break
    time.sleep(0.1)
