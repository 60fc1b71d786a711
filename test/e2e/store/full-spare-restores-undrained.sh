#!/bin/bash
# As full-spare-cannot-restore.sh, with memory for one more checkpoint. So step 2 must be saved, and only the nodes have the step that is restored.
FITS=2 exec "$(dirname "$0")/full-spare-cannot-restore.sh"
