# restore-lost-manifest-hides-project

A listing cannot describe a version whose manifest is lost. Leaving it out and making one up [were both built, and were wrong](../bugs/restore-lost-manifest-hides-project.md). Having mirrors fetch manifests as they are published was not tried.
