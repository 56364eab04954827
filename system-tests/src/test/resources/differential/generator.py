"""Draws the steps of one sequence."""

from steps.commands import Commands
from steps.definitions import Definitions
from steps.reads import Reads
from steps.refusals import Refusals
from steps.writes import Writes

# How often each kind of step is drawn. The commands change tables from outside the session.
COMMANDS = dict(load=3, load_append=5, drop_command=1, drop_loads=2)
OTHERS = dict(
    create=5,
    create_as_select=4,
    replace=4,
    rename=2,
    drop=1,
    truncate=1,
    database=4,
    insert=8,
    overwrite=10,
    write_frame=6,
    replace_where=1,
    insert_twice=1,
    write_files=1,
    read_files=2,
    view=5,
    cache=6,
    frame=3,
    query=15,
    describe=5,
    sql_job=3,
    setting=5,
    unsupported=2,
    mistake=3,
)
RARER = dict(move_rows=2, save_cases=1, hold_frame=1)


class Generator(Commands, Definitions, Writes, Reads, Refusals):
    def next(self):
        """Gives the kind of the step, and the step."""
        # A program is not promised to see what others change while it runs.
        weights = OTHERS if self.in_program else COMMANDS | OTHERS
        if self.is_wide:
            weights = weights | RARER
        while True:
            drawn = self.random.choices(list(weights), list(weights.values()))[0]
            kind = self.planned.pop(0) if self.planned else drawn
            if step := getattr(self, kind)():
                return kind, step
