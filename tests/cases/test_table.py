"""bugs.toml agrees with the cases, the known issues and the journal, and every case can start."""

import ast
import os
import re
import unittest

from run_cases import CASE_DIRECTORY, list_case_paths, load_bugs

ROOT_DIRECTORY = CASE_DIRECTORY.parent.parent


class TableTest(unittest.TestCase):
    def test_names_every_case(self):
        names = {name for bug in load_bugs().values() for name in bug["cases"]}
        self.assertEqual(names, set(list_case_paths()))

    def test_every_case_can_start(self):
        """A case that fails at an import exits with 1, as if its bug had shown. Only the imports are executed."""
        for path in list_case_paths().values():
            with self.subTest(path.name):
                self.assertTrue(path.suffix == ".toml" or os.access(path, os.X_OK), "the case is not executable")
                if path.suffix != ".py":
                    continue
                nodes = ast.walk(ast.parse(path.read_text(), path))
                imports = [node for node in nodes if isinstance(node, ast.Import | ast.ImportFrom)]
                exec(compile(ast.Module(imports, type_ignores=[]), path, "exec"), {})

    def test_every_bug_has_a_journal_entry(self):
        names = {path.stem for path in (ROOT_DIRECTORY / "journal/bugs").glob("*.md")}
        self.assertEqual([bug_id for bug_id, bug in load_bugs().items() if bug.get("journal") not in names], [])

    def test_known_issues_list_exactly_the_open_bugs(self):
        page = (ROOT_DIRECTORY / "README.md").read_text()
        open_ids = {bug_id for bug_id, bug in load_bugs().items() if bug.get("is_open")}
        self.assertEqual(set(re.findall(r"^\| ([A-Z]+\d+) \|", page, re.MULTILINE)), open_ids)


if __name__ == "__main__":
    unittest.main()
