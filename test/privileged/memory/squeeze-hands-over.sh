#!/bin/bash
# As squeeze-leaves-one-copy, with a node that can take the copy over. The partner dies as soon as the job has the buffer's memory.
# Right (promises 1 and 7): the memory comes back before the disk has the copy, and the checkpoint is restored. CONTROL=1: the job takes no more memory.
NEIGHBOR=1 exec bash "$(dirname "$0")/squeeze-leaves-one-copy.sh"
