"""Damages the data directory of a stopped process."""

import random
from pathlib import Path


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
