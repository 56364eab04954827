"""What a sequence has made so far. It only guides the choice of steps: stock Spark is the judge."""

from dataclasses import dataclass, field
from typing import Callable


@dataclass
class Step:
    """One step, as each side runs it.

    `carpool` is a Python expression for the session, or a list of arguments for `./carpool`, or a
    `Job`. `stock` has expressions with the same effect, the last of which gives the result. They
    differ only for commands, and where Spark's built-in catalog lacks a statement.
    """

    carpool: object
    stock: list | None = None
    changes_tables: bool = False
    on_accepted: Callable = lambda: None

    def __post_init__(self):
        if self.stock is None:
            self.stock = [self.carpool]


@dataclass
class Job:
    statements: list


@dataclass
class Table:
    """`had` has the files that an append passes over. `last_append` has those of its last change."""

    columns: list
    partitions: list
    source: object = None
    had: set = field(default_factory=set)
    last_append: list | None = None
    is_always_dynamic: bool = False
    is_written_by_program: bool = False


@dataclass
class View:
    """`holds_plan` says that it was made from a DataFrame, and not from the text of a query."""

    columns: list
    reads: set
    holds_plan: bool = False


@dataclass
class Query:
    """`reads` has the tables and views that it reads, directly or not."""

    text: str
    reads: set = field(default_factory=set)


class Model:
    def __init__(self, prefix):
        self.prefix = prefix
        self.database = f"{prefix}db"
        # The name with two underscores is another table than the one in the database.
        self.names = [f"default.{prefix}{name}" for name in ("a", "b", "db__a")]
        self.names += [f"{self.database}.a", f"{self.database}.b"]
        self.has_database = False
        self.current_database = "default"
        self.tables = {}
        self.views = {}
        self.frames = {}
        self.queries = []
        self.written = {}
        self.latest = None
        self.held = None

    def put(self, name, table):
        """Notes that the table was made, replaced or, if `table` is None, dropped."""
        old = self.tables.pop(name, None)
        if table:
            self.tables[name] = table
        if not (old and table and old.columns == table.columns):
            self.forget_readers(name)
        self.touch(name)

    def touch(self, name, by_program=True):
        """Notes that the table's rows have changed.

        Whether stock Spark then shows them to a DataFrame that was made earlier depends on its
        caches of file listings, so such frames and their views are not used again.
        """
        self.latest = name
        if name in self.tables:
            self.tables[name].last_append = None
            self.tables[name].is_written_by_program |= by_program
        for view in [v for v, old in self.views.items() if old.holds_plan and name in old.reads]:
            self.drop_view(view)
        self.frames = {key: reads for key, reads in self.frames.items() if name not in reads}

    def drop_view(self, name):
        self.views.pop(name, None)
        self.forget_readers(name)

    def forget_readers(self, name):
        self.views = {key: view for key, view in self.views.items() if name not in view.reads}
        self.frames = {key: reads for key, reads in self.frames.items() if name not in reads}
        self.queries = [query for query in self.queries if name not in query.reads]
