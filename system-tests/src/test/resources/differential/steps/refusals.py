"""Steps that are likely to be refused, and must then change nothing."""

from data import COLUMNS, LENGTH_LIMITED
from model import Step
from steps.base import Steps, sql


class Refusals(Steps):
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
