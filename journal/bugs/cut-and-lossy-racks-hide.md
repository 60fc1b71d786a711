# A cut rack and a lossy one hid each other

Script: `test/privileged/stalls/cut-and-lossy-racks-hide.sh`. A model found it on the real programs, while it tried another lead.

**How it showed.** One of four racks could not reach two others, and was sick. The leader's then lost 20%. It was never blamed, the first was called well again, and the saves nearly stopped.

**Cause.** A cut had to stand out from the other paths, like a loss. The lossy paths were too bad for that, and the cut ones too bad for the loss to stand out.

**Fix.** A cut is compared only with other cuts. Its rack's paths are then set aside, and the loss shows.

**Cost.** None is known. A general loss makes no cuts unless every datagram and two handshakes in a row are lost.
