"""Steps that go through the command line."""

from data import LENGTH_LIMITED, PARQUET_COLUMNS, PARTITION_COLUMNS, TEXT_COLUMNS
from model import Job, Step, Table
from steps.base import Steps, sql, uncaching


class Commands(Steps):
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
            table.is_written_by_program = False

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
        new = [file for file in named if file not in table.had]

        def accepted():
            table.had.update(new)
            if new:
                self.model.touch(name, by_program=False)
                table.last_append = new

        stock = [f"{self._read(name, source, new)}.write.insertInto({name!r})"] if new else []
        # The drawn rows recur, so a new file may have some that a program has saved.
        options = ["--append"] + ["--confirm-new"] * table.is_written_by_program
        return Step(["load", *options, name.removeprefix("default."), path], stock, True, accepted)

    def drop_command(self):
        name, table = self._table()
        command = table and ["drop", name.removeprefix("default.")]
        return table and Step(command, [sql(f"DROP TABLE {name}")], True, self._putting(name, None))

    def drop_loads(self):
        name, table = self._table(lambda t: t.last_append or self.random.random() < 0.15)
        if not table:
            return None
        command, files = ["drop", name.removeprefix("default.")], table.last_append
        stock = [uncaching(name), sql(f"TRUNCATE TABLE {name}")]
        if not files:
            # The table goes on remembering its files.
            expiring = command + ["--loaded-before", "2999-01-01"]
            return Step(expiring, stock, True, lambda: self.model.touch(name, by_program=False))

        def accepted():
            table.had.difference_update(files)
            self.model.touch(name, by_program=False)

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
