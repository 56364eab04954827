"""What the kinds of step share."""

from data import COLUMNS, LENGTH_LIMITED, PARQUET_COLUMNS, PARTITION_COLUMNS, SourceFolder
from model import Model, Step, Table
from queries import Queries


def sql(text):
    return f"sql({text!r})"


def rows(text):
    return f"rows({sql(text)})"


def uncaching(name):
    """Stock Spark's cached queries on a table break when it is truncated or renamed."""
    return sql(f"UNCACHE TABLE {name}")


def ddl(columns):
    return ", ".join(f"{name} {COLUMNS[name].type}" for name in columns)


def partitioned_by(partitions):
    return f" PARTITIONED BY ({', '.join(partitions)})" if partitions else ""


def arranged(columns, partitions):
    return Table([name for name in columns if name not in partitions] + partitions, partitions)


class Steps:
    """Each kind of step is a public method of a subclass, which gives None if it cannot apply now."""

    def __init__(self, random, prefix, folder, in_program, is_wide):
        self.random = random
        self.model = Model(prefix)
        self.queries = Queries(random, self.model)
        self.spell = self.queries.spell
        self.folder = folder
        self.in_program = in_program
        self.is_wide = is_wide
        self.scratch = f"default.scratch_{prefix}"
        self.sources = []
        self.planned = ["load"] * (random.random() < 0.7) + ["dynamic"] * (random.random() < 0.6)

    def _some(self, names, least, most):
        return self.random.sample(names, self.random.randint(least, most))

    def _shape(self, like=None):
        if like and self.random.random() < 0.5:
            return like.columns, like.partitions
        partitions = self._some(PARTITION_COLUMNS, *self.random.choice([(0, 0), (1, 1), (1, 2)]))
        columns = ["id"] + self._some(PARQUET_COLUMNS + LENGTH_LIMITED, 0, 3) + partitions
        partitions += [c for c in columns if c in LENGTH_LIMITED and self.random.random() < 0.3]
        return self.random.sample(columns, len(columns)), partitions

    def _table(self, suits=lambda table: True):
        """Favours the table that was changed last, since bugs hide in runs of changes."""
        names = [name for name, table in self.model.tables.items() if suits(table)]
        if not names:
            return None, None
        is_latest = self.model.latest in names and self.random.random() < 0.5
        name = self.model.latest if is_latest else self.random.choice(names)
        return name, self.model.tables[name]

    def _name(self, new):
        if not new:
            return self._table()[0]
        model = self.model
        free = [n for n in model.names if n not in model.tables]
        free = [n for n in free if model.has_database or n.startswith("default.")]
        return self.random.choice(free) if free else None

    def _source(self, format, columns, partitions):
        path = self.folder / f"source-{len(self.sources)}"
        self.sources.append(SourceFolder(path, format, columns, partitions))
        return self.sources[-1]

    def _read(self, name, source, files):
        """Reads the files with the table's columns, as an append does."""
        columns = f"spark.table({name!r})"
        options = f"header=True, basePath={str(source.path)!r}"
        read = f"spark.read.load({[str(f) for f in files]}, {source.format!r}, {columns}.schema, {options})"
        return f"{read}.select({columns}.columns)"

    def _putting(self, name, table):
        return lambda: self.model.put(name, table)

    def _emptying(self, name):
        def accepted():
            self.model.tables[name].had.clear()
            self.model.touch(name)

        return accepted

    def _writing(self, name, query, write, stock_write=None):
        stock_write = stock_write or write
        stock = [stock_write(query.text)]
        if name in query.reads:
            stock = self._through_scratch(query.text, lambda text: [stock_write(text)])
        return Step(write(query.text), stock, True, lambda: self.model.touch(name))

    def _replacing(self, name, partitions, query):
        """The built-in catalog has no REPLACE."""
        create = f"CREATE TABLE {name}{partitioned_by(partitions)} AS "
        return self._through_scratch(
            query, lambda text: [sql(f"DROP TABLE IF EXISTS {name}"), sql(create + text)]
        )

    def _through_scratch(self, query, steps):
        """Stock Spark refuses to overwrite a table that the query reads, so it saves the rows first."""
        save = sql(f"CREATE TABLE {self.scratch} AS {query}")
        return [save, *steps(f"SELECT * FROM {self.scratch}"), sql(f"DROP TABLE {self.scratch}")]
