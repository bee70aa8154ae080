"""Checks the journal's index, the links of Markdown files, and the pages that other files name."""

import argparse
import posixpath
import re
import subprocess
import sys
from collections import Counter, defaultdict
from collections.abc import Iterator
from dataclasses import dataclass, field
from pathlib import Path, PurePosixPath
from urllib.parse import unquote, urlsplit

from markdown_it import MarkdownIt
from markdown_it.token import Token

INDEX_PATH = "journal/README.md"
INDEX_MARKER = "<!-- .ci/docs/check.sh --write-index generates the rest of this file. -->\n"
# The number of directories between a section's directory and its entries.
SECTION_DEPTHS = {"decisions": 1, "measurements": 0, "reviews": 0, "bugs": 1}
# These files name pages that no longer exist, or examples. Their links are still checked.
MENTION_EXEMPT_PREFIXES = ("journal/", "CHANGELOG.md", ".ci/docs/test_")
MENTION_PATTERN = re.compile(
    r"(?<![\w./-])(?:\.\.?/|/)*((?:docs|journal)/[\w./-]*[\w/](?:#[\w-]+)?)"
)
FIELD_PATTERN = re.compile(r"\*\*(Subject|Status):\*\* (.+)", re.DOTALL)
PARSER = MarkdownIt("commonmark").enable("table")


@dataclass
class Link:
    line_number: int
    url: str


@dataclass
class Page:
    """A parsed Markdown file. `title` and the values of `fields` are Markdown source."""

    title: str = ""
    fields: dict[str, str] = field(default_factory=dict)
    anchors: set[str] = field(default_factory=set)
    links: list[Link] = field(default_factory=list)


@dataclass
class Repository:
    """The files that Git does not ignore, by path relative to the root."""

    paths: set[str] = field(default_factory=set)
    texts: dict[str, str] = field(default_factory=dict)
    pages: dict[str, Page] = field(default_factory=dict)

    def add_file(self, path: str, text: str) -> None:
        self.paths |= {path, *map(str, PurePosixPath(path).parents)}
        self.texts[path] = text
        if path.endswith(".md"):
            self.pages[path] = parse_page(text)


def read_repository(root: Path) -> Repository:
    command = ["git", "ls-files", "-z", "--cached", "--others", "--exclude-standard"]
    repository = Repository()
    for path in sorted(subprocess.check_output(command, cwd=root, text=True).split("\0")):
        if (root / path).is_file():
            content = (root / path).read_bytes()
            repository.add_file(path, "" if b"\0" in content else content.decode(errors="replace"))
    return repository


def compute_anchor(heading: Token) -> str:
    """Return the anchor that GitHub gives to the first heading with this text."""
    children = heading.children or []
    text = "".join(child.content for child in children if child.type in ("text", "code_inline"))
    return re.sub(r"[^\w\- ]", "", text.lower()).replace(" ", "-")


def parse_page(text: str) -> Page:
    page = Page()
    anchor_counts: Counter[str] = Counter()
    tokens = PARSER.parse(text)
    for index, token in enumerate(tokens):
        if token.type != "inline":
            continue
        parent = tokens[index - 1]
        if parent.type == "heading_open":
            anchor = compute_anchor(token)
            duplicate_count = anchor_counts[anchor]
            page.anchors.add(f"{anchor}-{duplicate_count}" if duplicate_count else anchor)
            anchor_counts[anchor] += 1
            if parent.tag == "h1" and not page.title:
                page.title = token.content
        elif match := FIELD_PATTERN.fullmatch(token.content):
            page.fields.setdefault(match[1], match[2])
        line_number = token.map[0] + 1 if token.map else 1
        for child in token.children or []:
            line_number += child.type in ("softbreak", "hardbreak")
            if url := child.attrs.get("href") or child.attrs.get("src"):
                page.links.append(Link(line_number, str(url)))
    return page


def resolve_url(page_path: str, url: str) -> str | None:
    """Return the target of `url` relative to the root, with its anchor, or None if external."""
    parts = urlsplit(url)
    if parts.scheme or parts.netloc:
        return None
    joined_path = posixpath.join(posixpath.dirname(page_path), unquote(parts.path))
    path = posixpath.normpath(joined_path) if parts.path else page_path
    return f"{path}#{unquote(parts.fragment)}" if parts.fragment else path


def check_target(repository: Repository, location: str, target: str) -> Iterator[str]:
    path, _, anchor = target.partition("#")
    if path.rstrip("/") not in repository.paths:
        yield f"{location}: {path} does not exist"
    elif anchor and path in repository.pages and anchor not in repository.pages[path].anchors:
        yield f"{location}: {path} has no heading with the anchor #{anchor}"


def check_links(repository: Repository) -> Iterator[str]:
    for path, page in repository.pages.items():
        for link in page.links:
            if target := resolve_url(path, link.url):
                yield from check_target(repository, f"{path}:{link.line_number}", target)


def check_mentions(repository: Repository) -> Iterator[str]:
    for path, text in repository.texts.items():
        if path.startswith(MENTION_EXEMPT_PREFIXES):
            continue
        for match in MENTION_PATTERN.finditer(text):
            line_number = text.count("\n", 0, match.start()) + 1
            yield from check_target(repository, f"{path}:{line_number}", match[1])


def list_entries(repository: Repository) -> list[str]:
    return [path for path in repository.pages if path.startswith("journal/") and path != INDEX_PATH]


def check_entries(repository: Repository) -> Iterator[str]:
    for path in list_entries(repository):
        _, section, *names = path.split("/")
        if SECTION_DEPTHS.get(section) != len(names) - 1:
            yield f"{path}: expected in decisions/AREA, measurements, reviews or bugs/RELEASE"
        if not repository.pages[path].title:
            yield f"{path}: expected a title, as a heading of level 1"


def rebase_links(entry_path: str, text: str) -> str:
    """Make the links in `text` relative to the index instead of `entry_path`."""

    def rebase_link(match: re.Match[str]) -> str:
        target = resolve_url(entry_path, match[1])
        return f"]({posixpath.relpath(target, 'journal')})" if target else match[0]

    return re.sub(r"\]\(([^)\s]+)\)", rebase_link, text)


def format_row(entry_path: str, page: Page, columns: list[str]) -> str:
    cells_by_column = {
        "Area": posixpath.basename(entry_path).partition("-")[0],
        "Entry": f"[{page.title}]({entry_path.removeprefix('journal/')})",
        "Subject": rebase_links(entry_path, page.fields.get("Subject", "")),
        "Status": rebase_links(entry_path, page.fields.get("Status", "Current")),
    }
    cells = [cells_by_column[column].replace("\n", " ").replace("|", r"\|") for column in columns]
    return f"| {' | '.join(cells)} |"


def generate_index(repository: Repository) -> str:
    """Return the index file: its text before `INDEX_MARKER`, and one table per directory."""
    entries_by_directory = defaultdict(list)
    for path in sorted(list_entries(repository)):
        entries_by_directory[PurePosixPath(path).parent].append(path)
    columns_by_section = {"decisions": ["Entry", "Subject", "Status"], "bugs": ["Area", "Entry"]}
    lines = []
    for section in SECTION_DEPTHS:
        lines += ["", f"## {section.capitalize()}"]
        columns = columns_by_section.get(section, ["Entry", "Subject"])
        for directory, paths in entries_by_directory.items():
            if not directory.is_relative_to(f"journal/{section}"):
                continue
            if directory.name != section:
                lines += ["", f"### {directory.name}"]
            lines += ["", f"| {' | '.join(columns)} |", "|---" * len(columns) + "|"]
            lines += [format_row(path, repository.pages[path], columns) for path in paths]
    introduction = repository.texts[INDEX_PATH].partition(INDEX_MARKER)[0]
    return introduction + INDEX_MARKER + "\n".join(lines) + "\n"


def check_repository(repository: Repository) -> list[str]:
    """Return one message per error. An error that two checks find is listed once."""
    errors = [*check_entries(repository), *check_links(repository), *check_mentions(repository)]
    if repository.texts[INDEX_PATH] != generate_index(repository):
        errors.append(f"{INDEX_PATH}: the index is outdated; run .ci/docs/check.sh --write-index")
    return list(dict.fromkeys(errors))


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("root", type=Path, help="the repository's root directory")
    parser.add_argument("--write-index", action="store_true", help=f"first update {INDEX_PATH}")
    arguments = parser.parse_args()
    repository = read_repository(arguments.root)
    if arguments.write_index:
        index = generate_index(repository)
        (arguments.root / INDEX_PATH).write_text(index, encoding="utf-8")
        repository.add_file(INDEX_PATH, index)
    errors = check_repository(repository)
    for error in errors:
        print(error, file=sys.stderr)
    return 1 if errors else 0


if __name__ == "__main__":
    sys.exit(main())
