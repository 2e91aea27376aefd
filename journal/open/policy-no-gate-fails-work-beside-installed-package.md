# policy-no-gate-fails-work-beside-installed-package

`require_clear` goes by the date of the whole tree, which any neighbour renews.
0.6.0 did not have it.

The tester [who found it](../bugs/policy-no-gate-fails-work-beside-installed-package.md) proposed to go by the date of the package itself. That was not tried.
