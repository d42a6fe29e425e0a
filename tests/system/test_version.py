"""The programs report a version that tells them from every release in CHANGELOG.md."""

import re
import unittest

from lab_driver import BIN_DIRECTORY, SOURCE_DIRECTORY, run_program, run_tests


class VersionTest(unittest.TestCase):
    def test_version_matches_changelog(self):
        newest, *older = re.findall(r"^## (\S+)", (SOURCE_DIRECTORY / "CHANGELOG.md").read_text(), re.MULTILINE)
        for program in ("kestrel", "kestreld"):
            version = run_program(BIN_DIRECTORY / program, "--version").stdout.split()[-1]
            self.assertIn(newest, ("Unreleased", version))
            self.assertNotIn(version, older)


if __name__ == "__main__":
    run_tests()
