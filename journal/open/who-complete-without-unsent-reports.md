# who-complete-without-unsent-reports

[Narrowed](../bugs/who-complete-without-unsent-reports.md) to a machine that downloads nothing, whose report no mirror takes within half a second, and that never comes back. No node has heard of its install.
