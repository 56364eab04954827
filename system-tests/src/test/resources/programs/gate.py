"""Lets a test hold a program at a known point, until it has struck its blow."""

import pathlib
import time


def wait(folder):
    folder = pathlib.Path(folder)
    if not (folder / "open").exists():
        (folder / "reached").touch()
    while not (folder / "open").exists():
        time.sleep(0.05)
