# client-short-of-cpu-dials-every-mirror

- **Found by:** [the runs of the whole fleet](../where-the-time-goes.md#what-stands-in-the-way)
- **How it shows:** On a machine with more installs than its cores can serve, each runs into its timeout and tries every mirror, which takes more CPU. The machine can stay so after the load has fallen.
  At aa6206cc, whose hedging had a fault, valid installs were refused that way at the usual load, against P5. At 8eb13b23 it was seen from four times the load on.
- **A fix:** A limit on the installs that a host runs at once. It is not built.
- **Test:** None yet, and so no line in the README. It has been seen only on many machines.
