# who-same-host-name-hides-unreported-fetch

`_unreported` joins downloads and reports by the machine's name alone.
0.6.0 has it too.

The tester [who found it](../bugs/who-same-host-name-hides-unreported-fetch.md) proposed to join them by name and token, with care for gateways, which fetch with their own. That was not tried.
