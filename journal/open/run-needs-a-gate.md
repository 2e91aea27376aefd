# run-needs-a-gate

Where the kernel gives no gate, stopped code that is already on the machine could run. [`optional-gate`](../bugs/run-needs-a-gate.md) lets an operator accept that, and by default keel refuses.
