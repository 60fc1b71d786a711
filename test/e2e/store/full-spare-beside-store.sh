#!/bin/bash
# As full-spare-cannot-restore, with the store up. Right: every step is saved, and the first launch on the spare restores the last.
STORE=up exec bash "$(dirname "$0")/full-spare-cannot-restore.sh"
