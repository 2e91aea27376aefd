# who-same-host-name-hides-unreported-fetch

[Narrowed](../bugs/who-same-host-name-hides-unreported-fetch.md) to machines that share both a name and a token. Downloads and reports are joined by those two, so one machine's report accounts for the other's download.
