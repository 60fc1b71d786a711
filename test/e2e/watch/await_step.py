#!/usr/bin/env python3
"""A rehearsed model calls this to wait until a step is saved. Otherwise a slow machine would skip sets, and might never come to the kill."""

import json
import subprocess
import sys
import time

while True:
    listed = subprocess.run(["kedge", "list", "--json"], capture_output=True, check=False).stdout
    if any(c["step"] >= int(sys.argv[1]) for c in json.loads(listed or "[]")):
        break
    time.sleep(0.1)
