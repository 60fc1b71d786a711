#!/bin/bash
# Between two checkpoints, a model thrice writes "month", withdraws it, and moves it into an archive. Once the next checkpoint is durable, the file system loses power.
# Wrong: only the first of those files has been synced. Right (promise 1): all have. With CONTROL=1 there is only one.
. "$(dirname "$0")/../../lib/lib.sh" own-mounts run
cat >../model.py <<'PY'
import os, sys, kedge
with kedge.Client() as k:
    with k.load():
        pass
    for month in sys.argv[1:]:
        with open(k.output_path("month"), "a") as rows:
            print(month, file=rows)
        k.drop("month")
        os.rename("month", f"archive/{month}")
    k.save(1, {}, required=True)
    k.wait()
PY
truncate -s 64M ../image && mkfs.ext4 -q ../image && mkdir out && mount -o loop,noauto_da_alloc ../image out || no_setup "no loop device"
first_at_exit 'umount -l "$T/job/out"'
mkdir out/archive; sync -f out
months=(1 2 3); control && months=(1)
(cd out && run --ranks 1 -- python3 "$T/model.py" "${months[@]}") && [ "$(steps durable)" = 1 ] || no_setup "the job"
# EXT4_IOC_SHUTDOWN, without a flush of the log.
python3 -S -c "import fcntl,os,struct; fcntl.ioctl(os.open('out', 0), 0x8004587d, struct.pack('I', 2))" || no_setup "no power cut"
await umount out; mount -o loop ../image out || no_setup "no second mount"
[ "$(cat out/archive/* | xargs)" = "${months[*]}" ] && right "each month is there"
wrong "the archive has only the months $(cat out/archive/* | xargs)"
