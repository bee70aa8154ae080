import subprocess
import sys
from pathlib import Path

import pytest

import check_docs
from check_docs import INDEX_PATH, Repository, check_repository, generate_index

GUIDE = "# Guide\n\n## The `max_fee` limit, in 0.7.0\n\n## Steps\n\n## Steps\n\n```\n# Code\n```\n"


def create_repository(files: dict[str, str]) -> Repository:
    """Return a repository with `files`, one page of the manual and a current index."""
    repository = Repository()
    for path, text in {INDEX_PATH: "# Journal\n\n", "docs/guide.md": GUIDE, **files}.items():
        repository.add_file(path, text)
    repository.add_file(INDEX_PATH, generate_index(repository))
    return repository


@pytest.mark.parametrize(
    "text",
    [
        "[a](guide.md#the-max_fee-limit-in-070) [b](guide.md#steps-1)",
        "[a](../journal/) [b](#title)\n\n# Title",
        "[a](https://example.com/docs/missing.md)",
        "`[a](missing.md)`\n\n```\n[b](missing.md)\n```",
    ],
)
def test_valid_link_is_accepted(text: str) -> None:
    assert check_repository(create_repository({"docs/page.md": text})) == []


@pytest.mark.parametrize(
    ("text", "expected_error"),
    [
        ("Text\n[a](missing.md)", "2: docs/missing.md does not exist"),
        ("| A |\n|---|\n| ![a](missing.png) |", "3: docs/missing.png does not exist"),
        ("[a][b]\n\n[b]: missing.md", "1: docs/missing.md does not exist"),
        ("[a](guide.md#code)", "1: docs/guide.md has no heading with the anchor #code"),
        ("[a](#steps)", "1: docs/page.md has no heading with the anchor #steps"),
    ],
)
def test_broken_link_is_reported(text: str, expected_error: str) -> None:
    errors = check_repository(create_repository({"docs/page.md": text}))
    assert errors == [f"docs/page.md:{expected_error}"]


def test_missing_page_in_source_is_reported() -> None:
    source = (
        "// See docs/guide.md.\n"
        'include_str!("../../docs/old.md");\n'
        "// (`journal/old.md`, docs/guide.md#old)\n"
    )
    assert check_repository(create_repository({"src/lib.rs": source})) == [
        "src/lib.rs:2: docs/old.md does not exist",
        "src/lib.rs:3: journal/old.md does not exist",
        "src/lib.rs:3: docs/guide.md has no heading with the anchor #old",
    ]


def test_index_has_fields_with_rebased_links() -> None:
    old_entry = "# Old\n\n**Subject:** A | B\n\n**Status:** Superseded by [New](new.md#new)\n"
    repository = create_repository(
        {
            "journal/decisions/engine/old.md": old_entry,
            "journal/decisions/engine/new.md": "# New\n",
            "journal/bugs/0.7.0/api-hang.md": "# api-1: a hang\n",
        }
    )
    assert check_repository(repository) == []
    assert {
        "# Journal",
        "| [New](decisions/engine/new.md) |  | Current |",
        r"| [Old](decisions/engine/old.md) | A \| B "
        "| Superseded by [New](decisions/engine/new.md#new) |",
        "| api | [api-1: a hang](bugs/0.7.0/api-hang.md) |",
    } <= set(repository.texts[INDEX_PATH].splitlines())


def test_misplaced_or_untitled_entry_is_reported() -> None:
    files = {"journal/decisions/a.md": "# A\n", "journal/reviews/b.md": "Text\n"}
    assert check_repository(create_repository(files)) == [
        "journal/decisions/a.md: expected in decisions/AREA, measurements, reviews or bugs/RELEASE",
        "journal/reviews/b.md: expected a title, as a heading of level 1",
    ]


def test_command_fails_until_the_index_is_written(tmp_path: Path) -> None:
    subprocess.run(["git", "init", "--quiet", tmp_path], check=True)
    (tmp_path / "journal/reviews").mkdir(parents=True)
    (tmp_path / INDEX_PATH).write_text("# Journal\n\n")
    (tmp_path / "journal/reviews/new.md").write_text("# New\n")
    command = [sys.executable, check_docs.__file__, str(tmp_path)]

    outdated = subprocess.run(command, capture_output=True, text=True)
    assert outdated.returncode == 1
    assert "the index is outdated" in outdated.stderr
    assert subprocess.run([*command, "--write-index"]).returncode == 0
    assert subprocess.run(command).returncode == 0
