# run-setup-shell-takes-app-for-bun

- **Found by:** an independent tester
- **How it showed:** In a setup shell, an application from `bun build --compile` went below the gate for an argument such as `add`, and did not start in an outage.
- **Cause:** The library knew Bun by a text that each such application has too.
- **Fix:** A file that has Bun's end mark for an application is no installer.
- **Cost:** Not measured.
- **Test:** tests/installers/test_trigger.py::test_an_application_that_bun_has_compiled_is_no_installer
- **Attempt to break:** An independent tester ran a compiled application with `install x` in a setup shell and below the gate. It got its arguments unchanged.
