# shared-hung-folder-stalls-agent

- **Found by:** a review of the code
- **How it showed:** If the file system of `KEEL_SHARED_CACHE` hung, the agent stopped answering for up to 8 s.
- **Cause:** Making room, and waiting for over 32 MiB of small files to be written, blocked its event loop.
- **Fix:** Room is made before a download starts, without blocking. A request blocks for 0.5 s in all, and a folder that is still behind then goes without the further files.
- **Test:** tests/client/test_slow_shared_folder.py::test_making_room_holds_up_no_other_request and test_a_folder_that_falls_behind_goes_without_files. The earlier expected failure could never pass, since it needed a turn of the loop within a synchronous call
- **Cost:** A slow folder shares fewer small files.
