# run-outage-copy-is-not-noted

At a command's end, a package is noted as unjudged only if the command has made its folder or has used it. One that is written over an older one is neither, so the next command takes it for installed code.
The tester also saw a copy run that was a `keel setup` shell's last step, since the shell's end does not wait for the note. The test does not cover that.

The tester proposed to note each package whose description is newer than the command, or to keep the outage's start on disk and compare with that. Neither was tried.
