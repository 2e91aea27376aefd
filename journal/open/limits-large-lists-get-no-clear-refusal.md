# limits-large-lists-get-no-clear-refusal

These commands do not compare a list with their limit before they begin. `keel log` sends all targets in one request, and shows the decoder's complaint. The test shows that case.

The others were seen once, and not run again: `keel waive` of 250,000 targets ended in a traceback with 2 GB of memory, and neither `keel hold` of as many nor `keel import` of a 17 GiB file gave a refusal in 20 s.

`keel log` could ask in batches, and the others could check their limits first. That was not tried.
