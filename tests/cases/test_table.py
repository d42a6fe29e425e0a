"""bugs.toml agrees with the cases, the README and the journal."""

import re
import unittest

from run_cases import CASE_DIRECTORY, list_case_paths, load_bugs

ROOT_DIRECTORY = CASE_DIRECTORY.parent.parent


class TableTest(unittest.TestCase):
    def test_names_every_case(self):
        names = {name for bug in load_bugs().values() for name in bug["cases"]}
        self.assertEqual(names, set(list_case_paths()))

    def test_every_bug_has_a_journal_entry(self):
        names = {path.stem for path in (ROOT_DIRECTORY / "journal/bugs").glob("*.md")}
        self.assertEqual([bug_id for bug_id, bug in load_bugs().items() if bug.get("journal") not in names], [])

    def test_readme_lists_exactly_the_open_bugs(self):
        section = (ROOT_DIRECTORY / "README.md").read_text().split("## Known issues")[1].split("\n## ")[0]
        open_ids = {bug_id for bug_id, bug in load_bugs().items() if bug.get("is_open")}
        self.assertEqual(set(re.findall(r"^\| ([A-Z]+\d+) \|", section, re.MULTILINE)), open_ids)


if __name__ == "__main__":
    unittest.main()
