# maven-gradle-own-home-uses-ungated-daemon

- **Found by:** an independent tester
- **How it showed:** A Gradle by its path, with a home and options of its own, built with a revoked jar and exited 0.
- **Cause:** It had lost the init script and the register of gated daemons, and nothing noticed.
- **Fix:** Its script goes to a launcher, as Maven's does. Where that cannot be, as in a sandbox, it is refused.
- **Test:** tests/installers/test_jvm_work.py::test_a_gradle_with_a_home_of_its_own_is_not_up_to_date_with_a_stopped_jar
