"""Views, caches, queries and settings."""

from model import Step, View
from steps.base import Steps, rows, sql

SETTINGS = {
    "spark.sql.sources.partitionOverwriteMode": ["dynamic", "dynamic", "static"],
    "spark.sql.session.timeZone": ["UTC", "America/Los_Angeles", "Asia/Kolkata"],
    "spark.sql.ansi.enabled": ["true", "false"],
    "spark.sql.shuffle.partitions": ["1", "3", "7"],
    "spark.sql.autoBroadcastJoinThreshold": ["-1", "1m"],
}


class Reads(Steps):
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
