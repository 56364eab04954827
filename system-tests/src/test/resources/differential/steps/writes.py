"""Steps that write rows to tables, and that write and read files."""

from data import COLUMNS, PARQUET_COLUMNS
from model import Step
from steps.base import Steps, arranged, sql, uncaching


class Writes(Steps):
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
        stock += [
            sql(f"INSERT INTO {self.scratch} {query}"),
            uncaching(name),
            sql(f"TRUNCATE TABLE {name}"),
        ]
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

    def move_rows(self):
        """Several INSERTs from one table, which may be among their targets."""
        source, table = self._table()
        if not table:
            return None
        inserts, names = [], [self.random.choice([source, self._table()[0]]) for _ in range(2)]
        for name in names:
            listed = ", ".join(COLUMNS[column].of_id for column in self.model.tables[name].columns)
            head = f"INSERT {self.random.choice(['INTO', 'OVERWRITE'])} {name}"
            inserts.append(f"{head} SELECT {listed} WHERE id % 2 = {self.random.randrange(2)}")
        ids = f"SELECT DISTINCT bigint(id) AS id FROM {source} WHERE id IS NOT NULL"
        stock = self._through_scratch(
            ids, lambda text: [sql(f"FROM ({text}) {insert}") for insert in inserts]
        )
        ours = sql(f"FROM ({ids}) {' '.join(inserts)}")
        return Step(ours, stock, True, lambda: [self.model.touch(name) for name in names])

    def save_cases(self):
        """Saves two columns whose names differ only in case, and reads them again."""
        frame = sql(f"SELECT id, id + {self.random.randrange(1, 9)} AS ID FROM range(5)")
        path, table = "folder + '/cases'", self.scratch
        code = self.random.choice(
            [
                f"{frame}.write.parquet({path}, 'overwrite') or rows(spark.read.parquet({path}))",
                f"[{frame}.write.saveAsTable({table!r}), rows(spark.table({table!r})), {sql('DROP TABLE ' + table)}][1]",
            ]
        )
        return Step(f"with_setting('spark.sql.caseSensitive', 'true', lambda: {code})")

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
        # Stock Spark refuses an option that contradicts the table's.
        may_have_option = self.is_wide and verb == "OVERWRITE" and not table.is_always_dynamic
        if may_have_option and self.random.random() < 0.2:
            mode = self.random.choice(["dynamic", "static"])
            clause = f" WITH (partitionOverwriteMode = '{mode}'){clause}"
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
