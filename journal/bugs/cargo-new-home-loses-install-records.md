# cargo-new-home-loses-install-records

- **Found by:** an independent tester of `keel run`.
- **How it showed:** Without `~/.cargo`, what a Cargo by its path installed could not be uninstalled.
- **Cause:** Its records were linked only if the user's home could be listed.
- **Fix:** They always are, and that home is made when `cargo install` first asks for the compiler. The checkpoint proved too late for that.
- **Test:** tests/cargo/test_unusual_work.py::test_a_first_install_is_recorded_in_the_users_home
- **Cost:** None known.
- **Attempt to break it:** An independent tester only read the change, and found nothing.
