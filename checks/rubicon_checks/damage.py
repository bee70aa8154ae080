"""Faults of storage: damaged files, and an archive that is out of reach."""

import random
from pathlib import Path


def set_archive_available(chain_directory: Path, is_available: bool) -> None:
    """Points the link `archive` at the archive, or at a file so that every operation fails.

    The first call must precede the archiver's first start.
    """
    link, target = chain_directory / "archive", chain_directory / "archive.target"
    target.mkdir(exist_ok=True)
    replacement = link.with_suffix(".new")
    replacement.symlink_to(target.name if is_available else "genesis.json")
    replacement.replace(link)


def damage_files(data_directory: Path, generator: random.Random) -> None:
    """Overwrites, truncates or deletes up to four files."""
    paths = sorted(path for path in data_directory.rglob("*") if path.is_file())
    for path in generator.sample(paths, min(len(paths), generator.randint(1, 4))):
        offset = generator.randrange(path.stat().st_size + 1)
        damage = generator.choice(["byte", "block", "truncate", "delete"])
        with path.open("r+b") as file:
            file.seek(offset)
            if damage == "truncate":
                file.truncate()
            else:
                file.write(generator.randbytes(1 if damage == "byte" else 4096))
        if damage == "delete":
            path.unlink()
