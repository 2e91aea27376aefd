# run-own-wheel-by-find-links-is-refused

Such an install records no digest, so the check at the command's end compares the package by its files. 0.6.0 did not compare, and let it pass.

The tester's backend wrote a `RECORD` without hashes. We ran uv with and without them, four times each: only the wheel without hashes is refused. The wheel format demands them, so the usual backends should not meet this.
Comparing the installed files themselves with the wheel's should end it. That was not tried.
