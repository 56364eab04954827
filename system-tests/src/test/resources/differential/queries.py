"""Random queries whose rows are fully determined."""

from data import COLUMNS, PARTITION_COLUMNS
from model import Query


class Queries:
    def __init__(self, random, model):
        self.random = random
        self.model = model

    def spell(self, name, qualified=False):
        """One of the ways to write the name of a table."""
        if name in self.model.views:
            return name
        database, table = name.split(".")
        if not qualified and database == self.model.current_database and self.random.random() < 0.7:
            name = table
        return name.upper() if self.random.random() < 0.1 else name

    def literal(self, column, nulls=0.1):
        if column != "id" and self.random.random() < nulls:
            return "NULL"
        return self.random.choice(COLUMNS[column].values)[0]

    def rows_for(self, columns, relations=None):
        """A query with these columns, and with few rows."""
        relations = self._relations() if relations is None else relations
        shape = self.random.choice(["values"] * 3 + ["range"] + ["relation"] * 3 * bool(relations))
        if shape == "values":
            return self._values(columns)
        if shape == "range":
            start, count = self.random.randrange(30), self.random.choice([0, 1, 2, 9, 9, 700])
            listed = ", ".join(f"{COLUMNS[name].of_id} AS {name}" for name in columns)
            return Query(f"SELECT {listed} FROM range({start}, {start + count})")
        name, has, reads = self._pick(relations)
        listed = ", ".join(c if c in has else f"{COLUMNS[c].of_id} AS {c}" for c in columns)
        distinct = self.random.choice(["", "", "DISTINCT "])
        where = self._condition(has)
        return Query(f"SELECT {distinct}{listed} FROM {self.spell(name)} WHERE {where}", reads)

    def report(self, relations=None, spell=None):
        """A query to compare, which needs a table or a view."""
        relations = relations or self._relations()
        spell = spell or (lambda name: self.spell(name, qualified=self.random.random() < 0.7))
        name, has, reads = self._pick(relations)
        other, _, other_reads = self._pick(relations)
        one, two, where = spell(name), spell(other), self._condition(has)
        column = self.random.choice(has)
        alone = [
            f"SELECT * FROM {one}",
            f"SELECT * FROM {one} WHERE {where}",
            f"SELECT count(*) AS c FROM {one} WHERE {where}",
            f"SELECT {column}, count(*) AS c, sum(id) AS total FROM {one} GROUP BY {column}",
            f"SELECT {column}, length(CAST({column} AS STRING)) AS chars FROM {one} WHERE {where}",
            f"SELECT id, rank() OVER (PARTITION BY {column} ORDER BY id) AS place FROM {one}",
            f"SELECT id FROM {one} WHERE {where} ORDER BY id DESC LIMIT 5",
        ]
        both = [
            f"SELECT l.{column}, count(r.id) AS c FROM {one} l LEFT JOIN {two} r ON l.id = r.id + 1"
            f" GROUP BY l.{column}",
            f"SELECT * FROM {one} WHERE id IN (SELECT id FROM {two} WHERE id % 2 = 0)",
            f"SELECT id, (SELECT max(id) FROM {two}) AS top FROM {one} WHERE {where}",
            f"SELECT id FROM {one} EXCEPT ALL SELECT id FROM {two}",
        ]
        text = self.random.choice(alone + both)
        return Query(text, reads | other_reads if text in both else reads)

    def _values(self, columns):
        # Rows often share their partition, so that an overwrite spares the others.
        shared = {c: self.literal(c) for c in PARTITION_COLUMNS if self.random.random() < 0.6}
        rows = [
            "(" + ", ".join(shared.get(name) or self.literal(name) for name in columns) + ")"
            for _ in range(self.random.randint(1, 5))
        ]
        types = {c: "STRING" if "CHAR" in COLUMNS[c].type else COLUMNS[c].type for c in columns}
        listed = ", ".join(f"CAST({name} AS {types[name]}) AS {name}" for name in columns)
        return Query(f"SELECT {listed} FROM VALUES {', '.join(rows)} AS v({', '.join(columns)})")

    def _condition(self, columns):
        partitions = [name for name in columns if name in PARTITION_COLUMNS]
        column = self.random.choice(columns + partitions * 2)
        tests = [f"id % 3 = {self.random.randrange(3)}", "id < 25", f"{column} IS NULL"]
        if column not in ("tags", "pos"):
            tests += [
                f"{column} {test} {self.literal(column, 0)}" for test in ("=", "=", "<>", ">=")
            ]
        return self.random.choice(tests)

    def _relations(self):
        return list(self.model.tables) + list(self.model.views)

    def _pick(self, relations):
        name = self.random.choice(relations)
        view = self.model.views.get(name)
        if view:
            return name, view.columns, view.reads | {name}
        return name, self.model.tables[name].columns, {name}
