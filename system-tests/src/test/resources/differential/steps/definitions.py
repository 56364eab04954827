"""Steps that make, rename and drop tables and databases."""

from model import Step
from steps.base import Steps, arranged, ddl, partitioned_by, sql, uncaching


class Definitions(Steps):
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
            (" ROW FORMAT DELIMITED", dynamic),
        ]
        ours, stocks = self.random.choices(formats, [3, 3, 1, 1, int(self.is_wide)])[0]
        tail = partitioned_by(partitions) + self.random.choice(["", "", " COMMENT 'made'"])
        table = self.model.tables.get(name) or arranged(columns, partitions)
        if name not in self.model.tables:
            table.is_always_dynamic = stocks == dynamic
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

    def hold_frame(self):
        """Begins three steps, in which a frame outlives its table and a namesake takes its place."""
        name, table = self._table()
        if not table:
            return None
        self.model.held = name
        self.planned[:0] = ["make_namesake", "read_held_frame"]
        # Spark Connect looks a frame's table up at each action, but a view keeps the frame's plan.
        return Step(f"spark.table({name!r}).createOrReplaceTempView('held')")

    def make_namesake(self):
        name, table = self.model.held, self.model.tables[self.model.held]
        query = self.queries.rows_for(table.columns, []).text
        leave = self.random.choice([[], [f"ALTER TABLE {name} RENAME TO {name}_old"]])
        texts = [*leave, f"DROP TABLE {name}{'_old' * len(leave)}"]
        texts += [f"CREATE TABLE {name}{partitioned_by(table.partitions)} AS {query}"]
        made = arranged(table.columns, table.partitions)
        ours = f"[{', '.join(map(sql, texts))}] and None"
        return Step(ours, [uncaching(name), ours], True, self._putting(name, made))

    def read_held_frame(self):
        """What stock Spark does depends on its file caches, but the guide promises a refusal."""
        return Step("rows(spark.table('held'))", ["frames['a refusal']"])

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
        return Step(rename, [uncaching(name), rename] + repair, True, accepted)

    def drop(self):
        name = self._name(new=self.random.random() < 0.2)
        text = name and f"DROP TABLE IF EXISTS {self.spell(name)}" + self.random.choice(
            ["", " PURGE"]
        )
        return name and Step(sql(text), None, True, self._putting(name, None))

    def truncate(self):
        name, table = self._table()
        if not table:
            return None
        truncate = sql(f"TRUNCATE TABLE {self.spell(name)}")
        return Step(truncate, [uncaching(name), truncate], True, self._emptying(name))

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
