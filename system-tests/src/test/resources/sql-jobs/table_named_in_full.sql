SELECT default.v.id, spark_catalog.default.U.k FROM default.v JOIN spark_catalog.default.U USING (id)
