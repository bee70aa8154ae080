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


def damage_archive(chain_directory: Path, generator: random.Random) -> None:
    """Damages some of the newest objects of blocks, which the replicas still hold."""
    epochs = (chain_directory / "archive.target").glob("*/epoch-*")
    epoch = max(epochs, key=lambda path: int(path.name.removeprefix("epoch-")))
    directories = [*epoch.glob("master"), *epoch.glob("shard-*/blocks")]
    objects = [sorted(directory.glob("[0-9]*/" + "[0-9]" * 12)) for directory in directories]
    damage_sample([paths[-1] for paths in objects if paths], generator)


def damage_files(data_directory: Path, generator: random.Random) -> None:
    damage_sample([path for path in data_directory.rglob("*") if path.is_file()], generator)


def damage_saved_states(data_directory: Path, generator: random.Random) -> None:
    patterns = ("addresses.*", "snapshot.*", "changes.*")
    damage_sample([path for name in patterns for path in data_directory.glob(name)], generator)


def damage_sample(paths: list[Path], generator: random.Random) -> None:
    """Overwrites, truncates or deletes up to four of the files at `paths`."""
    for path in generator.sample(sorted(paths), min(len(paths), generator.randint(1, 4))):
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
