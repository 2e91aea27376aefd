# install-keeps-build-of-revoked-backend

[Narrowed](../bugs/install-keeps-build-of-revoked-backend.md) to an install that goes to its installer whole. That keeps what it finds, and keel judges only the installed packages themselves, not [what has made them](../what-has-made-a-build.md).
The test shows it with uv and `UV_NO_EDITABLE`. pip was not run.

The same notes could be written after such an install, and a build with a stopped input taken out before the next. That was not tried.
