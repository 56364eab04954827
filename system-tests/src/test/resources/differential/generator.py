"""Draws the steps of one sequence. Each kind of step is a method, which gives None if it can't apply."""

from data import COLUMNS, LENGTH_LIMITED, PARQUET_COLUMNS, PARTITION_COLUMNS, TEXT_COLUMNS
from data import SourceFolder
from model import Job, Model, Step, Table, View
from queries import Queries

# These change tables from outside the session.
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
SETTINGS = {
    "spark.sql.sources.partitionOverwriteMode": ["dynamic", "dynamic", "static"],
    "spark.sql.session.timeZone": ["UTC", "America/Los_Angeles", "Asia/Kolkata"],
    "spark.sql.ansi.enabled": ["true", "false"],
    "spark.sql.shuffle.partitions": ["1", "3", "7"],
    "spark.sql.autoBroadcastJoinThreshold": ["-1", "1m"],
}


def sql(text):
    return f"sql({text!r})"


def rows(text):
    return f"rows({sql(text)})"


def ddl(columns):
    return ", ".join(f"{name} {COLUMNS[name].type}" for name in columns)


def partitioned_by(partitions):
    return f" PARTITIONED BY ({', '.join(partitions)})" if partitions else ""


def arranged(columns, partitions):
    return Table([name for name in columns if name not in partitions] + partitions, partitions)


class Generator:
    def __init__(self, random, prefix, folder, in_program):
        self.random = random
        self.model = Model(prefix)
        self.queries = Queries(random, self.model)
        self.spell = self.queries.spell
        self.folder = folder
        self.in_program = in_program
        self.scratch = f"default.scratch_{prefix}"
        self.sources = []
        self.planned = ["load"] * (random.random() < 0.7) + ["dynamic"] * (random.random() < 0.6)

    def next(self):
        """Gives the kind of the step, and the step."""
        # A program is not promised to see what others change while it runs.
        weights = OTHERS if self.in_program else COMMANDS | OTHERS
        while True:
            drawn = self.random.choices(list(weights), list(weights.values()))[0]
            kind = self.planned.pop(0) if self.planned else drawn
            if step := getattr(self, kind)():
                return kind, step

    # The command line

    def load(self):
        name = self.random.choice(self.model.names)
        format = self.random.choice(["parquet", "parquet", "csv", "json"])
        columns = ["id"] + self._some(
            PARQUET_COLUMNS if format == "parquet" else TEXT_COLUMNS, 1, 3
        )
        partitions = self._some(PARTITION_COLUMNS, *self.random.choice([(0, 0), (1, 1), (1, 2)]))
        source = self._source(format, sorted(columns) if format == "json" else columns, partitions)
        for _ in range(self.random.randint(2, 6)):
            source.add_file(self.random)
        table = Table(source.columns + partitions, partitions, source, set(source.files))
        read = f"spark.read.load({str(source.path)!r}, {format!r}, header=True, inferSchema=True)"
        database = name.split(".")[0]

        def accepted():
            self.model.has_database |= database != "default"
            self.model.put(name, table)

        stock = [
            sql(f"CREATE DATABASE IF NOT EXISTS {database}"),
            sql(f"DROP TABLE IF EXISTS {name}"),
        ]
        stock += [f"{read}.write.saveAsTable({name!r}, partitionBy={partitions})"]
        return Step(["load", name.removeprefix("default."), source.path], stock, True, accepted)

    def load_append(self):
        name, table = self._table(lambda t: t.source or not set(LENGTH_LIMITED) & set(t.columns))
        if not table:
            return None
        if not table.source:
            inside = [column for column in table.columns if column not in table.partitions]
            table.source = self._source("parquet", inside, table.partitions)
        source = table.source
        added = [
            source.add_file(self.random) for _ in range(self.random.randint(not source.files, 2))
        ]
        path = self.random.choice([source.path, source.path] + [file.parent for file in added[:1]])
        named = [file for file in source.files if path in file.parents]
        # Only files in partition folders are remembered.
        new = [file for file in named if not (source.partitions and file in table.had)]

        def accepted():
            table.had.update(new)
            if new:
                self.model.touch(name)
                table.last_append = new

        stock = [f"{self._read(name, source, new)}.write.insertInto({name!r})"] if new else []
        return Step(
            ["load", "--append", name.removeprefix("default."), path], stock, True, accepted
        )

    def drop_command(self):
        name, table = self._table()
        command = table and ["drop", name.removeprefix("default.")]
        return table and Step(command, [sql(f"DROP TABLE {name}")], True, self._putting(name, None))

    def drop_loads(self):
        name, table = self._table(lambda t: t.last_append or self.random.random() < 0.15)
        if not table:
            return None
        command, files = ["drop", name.removeprefix("default.")], table.last_append
        stock = [sql(f"TRUNCATE TABLE {name}")]
        if not files:
            return Step(command + ["--before", "2999-01-01"], stock, True, self._emptying(name))

        def accepted():
            table.had.difference_update(files)
            self.model.touch(name)

        left = f"spark.table({name!r}).exceptAll({self._read(name, table.source, files)})"
        stock = [f"{left}.write.saveAsTable({self.scratch!r})"] + stock
        stock += [
            sql(f"INSERT INTO {name} TABLE {self.scratch}"),
            sql(f"DROP TABLE {self.scratch}"),
        ]
        return Step(command + ["--segment", "LATEST"], stock, True, accepted)

    def sql_job(self):
        if not self.model.tables:
            return None
        spell = lambda name: name.removeprefix(self.random.choice(["default.", "default.", "-"]))
        query = self.queries.report(list(self.model.tables), spell).text
        statements = self.random.choice(
            [
                [query],
                [f"CREATE TEMPORARY VIEW result AS {query}", "SELECT * FROM result"],
                ["SET spark.sql.session.timeZone = Asia/Kolkata", query],
            ]
        )
        return Step(Job(statements), [f"job({statements!r})"])

    # Tables and databases

    def create(self):
        name = self._name(new=self.random.random() < 0.85)
        if not name:
            return None
        columns, partitions = self._shape()
        head = f"CREATE TABLE IF NOT EXISTS {self.spell(name)} ({ddl(columns)})"
        if name not in self.model.tables and self.random.random() < 0.5:
            head = head.replace(" IF NOT EXISTS", "")
        # Stock Spark's jars have no Hive, whose tables are always overwritten dynamically.
        dynamic = " USING parquet OPTIONS (partitionOverwriteMode 'dynamic')"
        formats = [
            ("", ""),
            (" USING parquet",) * 2,
            (dynamic,) * 2,
            (" STORED AS PARQUET", dynamic),
        ]
        ours, stocks = self.random.choices(formats, [3, 3, 1, 1])[0]
        tail = partitioned_by(partitions) + self.random.choice(["", "", " COMMENT 'made'"])
        table = self.model.tables.get(name) or arranged(columns, partitions)
        return Step(
            sql(head + ours + tail), [sql(head + stocks + tail)], True, self._putting(name, table)
        )

    def create_as_select(self):
        name = self._name(new=True)
        if not name:
            return None
        columns, partitions = self._shape()
        query = self.queries.rows_for(columns).text
        text = (
            f"CREATE TABLE {self.spell(name)} USING parquet{partitioned_by(partitions)} AS {query}"
        )
        return Step(sql(text), None, True, self._putting(name, arranged(columns, partitions)))

    def replace(self):
        name = self._name(new=self.random.random() < 0.2)
        if not name:
            return None
        columns, partitions = self._shape(like=self.model.tables.get(name))
        verb = self.random.choice(
            ["CREATE OR REPLACE"] * 2 + ["REPLACE"] * (name in self.model.tables)
        )
        head, tail = f"{verb} TABLE {self.spell(name)}", partitioned_by(partitions)
        if self.random.random() < 0.5:
            ours = sql(f"{head} ({ddl(columns)}){tail}")
            stock = [
                sql(f"DROP TABLE IF EXISTS {name}"),
                sql(f"CREATE TABLE {name} ({ddl(columns)}){tail}"),
            ]
        else:
            query = self.queries.rows_for(columns).text
            ours = sql(f"{head}{tail} AS {query}")
            stock = self._replacing(name, partitions, query)
        return Step(ours, stock, True, self._putting(name, arranged(columns, partitions)))

    def rename(self):
        name, table = self._table()
        database = table and name.split(".")[0] + "."
        free = [
            n
            for n in self.model.names
            if table and n.startswith(database) and n not in self.model.tables
        ]
        if not free:
            return None
        new = self.random.choice(free)

        def accepted():
            self.model.put(name, None)
            self.model.put(new, table)

        rename = sql(f"ALTER TABLE {self.spell(name)} RENAME TO {self.spell(new)}")
        # The built-in catalog moves the table's folder, but leaves its partitions at the old path.
        repair = [sql(f"REPAIR TABLE {new} SYNC PARTITIONS")] * bool(table.partitions)
        return Step(rename, [rename] + repair, True, accepted)

    def drop(self):
        name = self._name(new=self.random.random() < 0.2)
        text = name and f"DROP TABLE IF EXISTS {self.spell(name)}" + self.random.choice(
            ["", " PURGE"]
        )
        return name and Step(sql(text), None, True, self._putting(name, None))

    def truncate(self):
        name, table = self._table()
        return table and Step(
            sql(f"TRUNCATE TABLE {self.spell(name)}"), None, True, self._emptying(name)
        )

    def database(self):
        model = self.model
        if not model.has_database:
            text = f"CREATE DATABASE {self.random.choice(['', 'IF NOT EXISTS '])}{model.database}"
            return Step(sql(text), None, True, lambda: setattr(model, "has_database", True))
        if model.current_database != "default" or self.random.random() < 0.6:
            other = model.database if model.current_database == "default" else "default"

            def switched():
                model.current_database = other
                model.queries = []

            return Step(sql(f"USE {other}"), on_accepted=switched)

        def dropped():
            model.has_database = False
            for name in [name for name in model.tables if name.startswith(model.database + ".")]:
                model.put(name, None)

        text = f"DROP DATABASE {model.database}" + self.random.choice(["", " CASCADE", " CASCADE"])
        return Step(sql(text), None, True, dropped)

    # Writes

    def insert(self):
        return self._insert("INTO", *self._table())

    def overwrite(self):
        name, table = self._table(lambda t: t.partitions or self.random.random() < 0.4)
        if table and table.source:
            # What an overwrite has done to a loaded table's records shows only in the next change.
            self.planned += self.random.choice(
                [[], ["overwrite"], ["load_append"] * (not self.in_program)]
            )
        return self._insert("OVERWRITE", name, table)

    def replace_where(self):
        name, table = self._table()
        if not table:
            return None
        test, query = (
            f"id % 3 = {self.random.randrange(3)}",
            self.queries.rows_for(table.columns).text,
        )
        ours = self.random.choice(
            [
                sql(f"INSERT INTO {self.spell(name)} REPLACE WHERE {test} {query}"),
                f"{sql(query)}.writeTo({self.spell(name)!r}).overwrite(F.expr({test!r}))",
            ]
        )
        # The built-in catalog has neither.
        stock = [sql(f"CREATE TABLE {self.scratch} AS SELECT * FROM {name} WHERE NOT {test}")]
        stock += [sql(f"INSERT INTO {self.scratch} {query}"), sql(f"TRUNCATE TABLE {name}")]
        stock += [
            sql(f"INSERT INTO {name} TABLE {self.scratch}"),
            sql(f"DROP TABLE {self.scratch}"),
        ]
        return Step(ours, stock, True, lambda: self.model.touch(name))

    def insert_twice(self):
        if len(self.model.tables) < 2:
            return None
        names, text = self.random.sample(list(self.model.tables), 2), "FROM range(12)"
        for name in names:
            listed = ", ".join(COLUMNS[column].of_id for column in self.model.tables[name].columns)
            text += f" INSERT {self.random.choice(['INTO', 'OVERWRITE'])} {self.spell(name)}"
            text += f" SELECT {listed} WHERE id % 4 = {self.random.randrange(4)}"
        return Step(sql(text), None, True, lambda: [self.model.touch(name) for name in names])

    def _insert(self, verb, name, table):
        if not table:
            return None
        static = table.partitions[: self.random.choice([0, 0, 1, 2])]
        # Stock Spark crashes on a null that is named for a partition column of numbers.
        values = {c: self.queries.literal(c, nulls=0 if c == "shift" else 0.1) for c in static}
        spec = [f"{c} = {values[c]}" if c in static else c for c in table.partitions]
        clause = (
            f" PARTITION ({', '.join(spec)})"
            if spec and (static or self.random.random() < 0.3)
            else ""
        )
        columns = [column for column in table.columns if column not in static]
        naming = self.random.choice(["", "", "", "BY NAME", "list"])
        if naming:
            columns = self.random.sample(columns, len(columns))
            clause += f" ({', '.join(columns)})" if naming == "list" else " BY NAME"
        query = self.queries.rows_for(columns)
        head = f"INSERT {verb} {self.spell(name)}{clause} "
        return self._writing(name, query, lambda text: sql(head + text))

    def write_frame(self):
        name = self._name(new=self.random.random() < 0.25)
        if not name:
            return None
        table, spelled = self.model.tables.get(name), self.spell(name)
        if not table or self.random.random() < 0.3:
            columns, partitions = self._shape(like=table)
            query = self.queries.rows_for(columns).text
            mode = self.random.choice(
                ["overwrite", "overwrite", "ignore"] + ["error", "append"] * (not table)
            )
            ours = f"{sql(query)}.write.saveAsTable({spelled!r}, mode={mode!r}, partitionBy={partitions})"
            stock = self._replacing(name, partitions, query) if mode == "overwrite" else None
            made = table if table and mode == "ignore" else arranged(columns, partitions)
            return Step(ours, stock, True, self._putting(name, made))

        def insert_into(overwrite):
            return lambda text: f"{sql(text)}.write.insertInto({spelled!r}, {overwrite})"

        # The built-in catalog's tables have no writeTo.
        write, stock = self.random.choice(
            [
                (insert_into(False), None),
                (insert_into(True), None),
                (
                    lambda text: f"{sql(text)}.write.saveAsTable({spelled!r}, mode='append', partitionBy={table.partitions})",
                    None,
                ),
                (lambda text: f"{sql(text)}.writeTo({spelled!r}).append()", insert_into(False)),
                (
                    lambda text: f"{sql(text)}.writeTo({spelled!r}).overwritePartitions()",
                    lambda text: f"dynamically(lambda: {insert_into(True)(text)})",
                ),
            ]
        )
        return self._writing(name, self.queries.rows_for(table.columns), write, stock)

    def write_files(self):
        name = self.random.choice(["x", "y"])
        columns = self.model.written.get(name) or ["id"] + self._some(PARQUET_COLUMNS, 1, 2)
        mode = self.random.choice(["append", "overwrite"])
        code = f"{sql(self.queries.rows_for(columns).text)}.write.parquet(folder + '/{name}', {mode!r})"
        return Step(code, on_accepted=lambda: self.model.written.update({name: columns}))

    def read_files(self):
        reads = [f"spark.read.parquet(folder + '/{name}')" for name in self.model.written] * 2
        reads += [
            f"spark.read.load({str(s.path)!r}, {s.format!r}, header=True)" for s in self.sources
        ]
        return reads and Step(f"rows({self.random.choice(reads)}.where('id % 2 = 0'))")

    # Views, caches and queries

    def view(self):
        model, name = self.model, self.random.choice(["v1", "v2", "v3"])
        if name in model.views and self.random.random() < 0.2:
            return Step(sql(f"DROP VIEW {name}"), on_accepted=lambda: model.drop_view(name))
        columns, _ = self._shape()
        others = list(model.tables) + [v for v in model.views if v < name]
        query = self.queries.rows_for(columns, others)
        holds_plan = self.random.random() < 0.3
        code = sql(f"CREATE OR REPLACE TEMPORARY VIEW {name} AS {query.text}")
        if holds_plan:
            code = f"{sql(query.text)}.createOrReplaceTempView({name!r})"

        def accepted():
            model.drop_view(name)
            model.views[name] = View(columns, query.reads, holds_plan)

        return Step(code, on_accepted=accepted)

    def cache(self):
        model = self.model
        relations = list(model.tables) + list(model.views)
        if not relations:
            return None
        name = self.spell(self.random.choice(relations))
        verb = self.random.choice(
            ["CACHE", "CACHE", "CACHE LAZY", "UNCACHE", "REFRESH", "query", "as", "all"]
        )
        if verb == "query":
            query = self.queries.report()
            return Step(
                f"rows({sql(query.text)}.cache())", on_accepted=lambda: model.queries.append(query)
            )
        if verb == "as":
            view, (columns, _) = f"v0_{self.random.randrange(10**6)}", self._shape()
            query = self.queries.rows_for(columns)
            made = lambda: model.views.update({view: View(columns, query.reads)})
            return Step(sql(f"CACHE TABLE {view} AS {query.text}"), on_accepted=made)
        if verb == "all":
            # The sessions of a server share one cache.
            return self.in_program and Step(sql("CLEAR CACHE"))
        return Step(sql(f"{verb} TABLE {name}"))

    def frame(self):
        model = self.model
        if model.frames and self.random.random() < 0.6:
            key = self.random.choice(list(model.frames))
            then = self.random.choice([".distinct()", ".limit(0)", ".unpersist().select('*')", ""])
            return Step(f"rows(frames[{key}]{then})")
        if not model.tables:
            return None
        query = self.queries.report(list(model.tables), lambda name: name)
        key = self.random.randrange(10**6)
        # PySpark's Connect client ties a checkpoint to its newest session, which may be another.
        how = self.random.choice(["", ".cache()"] + [".localCheckpoint()"] * self.in_program)
        code = f"rows(frames.setdefault({key}, {sql(query.text)}{how}))"
        return Step(code, on_accepted=lambda: model.frames.update({key: query.reads}))

    def query(self):
        model = self.model
        if model.queries and self.random.random() < 0.35:
            return Step(rows(self.random.choice(model.queries).text))
        if not model.tables and not model.views:
            return None
        query = self.queries.report()
        return Step(rows(query.text), on_accepted=lambda: model.queries.append(query))

    def describe(self):
        model, any_name = self.model, self.random.choice(self.model.names)
        codes = [
            rows(f"SHOW DATABASES LIKE '{model.prefix}*'"),
            f"spark.catalog.databaseExists({model.database!r})",
            f"spark.catalog.tableExists({self.spell(any_name)!r})",
            f"spark.catalog.tableExists({any_name.split('.')[1]!r}, {any_name.split('.')[0]!r})",
            f"sorted(t.name for t in spark.catalog.listTables('default', '{model.prefix}*'))",
            f"sorted(t.name for t in spark.catalog.listTables(pattern='{model.prefix}*'))",
        ]
        if any_name in model.tables:
            name = self.spell(any_name)
            codes += 2 * [
                # Spark lists a CHAR column as a string only for its built-in catalog. DESCRIBE agrees.
                f"[(c.name, c.isPartition) for c in spark.catalog.listColumns({name!r})]",
                rows(f"DESCRIBE TABLE {name}"),
                rows(f"SHOW COLUMNS IN {name}"),
                rows(f"SELECT * FROM spark_catalog.{any_name}"),
                sql(f"ANALYZE TABLE {name} COMPUTE STATISTICS"),
            ]
        return Step(self.random.choice(codes))

    def setting(self):
        key = self.random.choice(list(SETTINGS))
        value = self.random.choice(SETTINGS[key])
        if key.endswith("timeZone"):
            # Stock Spark may answer from a cache that was filled in the other zone.
            self.model.queries = []
        return Step(
            self.random.choice([sql(f"SET {key} = {value}"), f"spark.conf.set({key!r}, {value!r})"])
        )

    def dynamic(self):
        return Step(sql("SET spark.sql.sources.partitionOverwriteMode = dynamic"))

    # Steps that are likely to be refused

    def unsupported(self):
        name, table = self._table()
        if not table:
            return None
        spelled, other = self.spell(name), f"default.{self.model.prefix}other"
        texts = [
            f"DELETE FROM {spelled} WHERE id < 9",
            f"UPDATE {spelled} SET id = 1",
            f"MERGE INTO {spelled} t USING (SELECT 1 AS id) s ON t.id = s.id WHEN MATCHED THEN DELETE",
            f"ALTER TABLE {spelled} ADD COLUMNS (extra INT)",
            f"ALTER TABLE {spelled} RENAME COLUMN id TO key",
            f"CREATE TABLE {other} LIKE {spelled}",
            f"CREATE VIEW {other} AS SELECT * FROM {spelled}",
            f"CREATE TABLE {other} (id INT, n INT DEFAULT 4) USING parquet",
            f"CREATE TABLE {other} (id INT, seen TIMESTAMP) PARTITIONED BY (days(seen))",
            f"CREATE TABLE {other} (id INT) USING jdbc",
        ]
        for column in table.partitions[:1]:
            spec = f"PARTITION ({column} = {self.queries.literal(column, 0)})"
            texts += [
                f"ALTER TABLE {spelled} DROP IF EXISTS {spec}",
                f"TRUNCATE TABLE {spelled} {spec}",
            ]
        return Step(sql(self.random.choice(texts)), None, True)

    def mistake(self):
        name, table = self._table()
        if not table:
            return None
        spelled, missing = self.spell(name), f"{self.model.prefix}missing"

        def computed(**special):
            listed = ", ".join(f"{special.get(c, COLUMNS[c].of_id)} AS {c}" for c in table.columns)
            return f"SELECT {listed} FROM range(20)"

        failing = computed(id="CAST(if(id = 13, raise_error('unlucky'), id) AS INT)")
        texts = [
            f"CREATE TABLE {spelled} (id INT)",
            f"CREATE TABLE {missing}.a (id INT)",
            f"REPLACE TABLE default.{missing} (id INT)",
            f"DROP TABLE {missing}",
            f"DROP DATABASE {missing}",
            f"USE {missing}",
            f"INSERT INTO {spelled} SELECT *, 1 FROM ({computed()})",
            f"INSERT OVERWRITE {spelled} {failing}",
            f"CREATE OR REPLACE TABLE {spelled} AS {failing}",
            f"CREATE TABLE default.{missing} AS {failing}",
        ]
        texts += [f"CREATE DATABASE {self.model.database}"] * self.model.has_database
        texts += [f"ALTER TABLE {name} RENAME TO {other}" for other in list(self.model.tables)[:1]]
        for column in sorted(set(LENGTH_LIMITED) & set(table.columns)):
            long = computed(**{column: "concat('abcd', id)"})
            texts += [f"INSERT INTO {spelled} {long}"] * 4
        return Step(sql(self.random.choice(texts)), None, True)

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
