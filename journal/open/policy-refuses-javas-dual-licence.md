# policy-refuses-javas-dual-licence

`_TERMS` takes ` + ` for "and".
0.6.0 did not have it.

The tester [who found it](../bugs/policy-refuses-javas-dual-licence.md) proposed to read the CDDL or the EPL beside a GPL with the classpath exception as a choice. That was not tried.
