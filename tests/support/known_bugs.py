"""The one check by which a test in tests/known_bugs may fail."""


class StillOpen(Exception):
    """It is no AssertionError, so a broken set-up or control is never taken for the bug."""


def expect_fixed(holds, output):
    """In place of the `assert` that shows the bug."""
    if not holds:
        raise StillOpen(output)
