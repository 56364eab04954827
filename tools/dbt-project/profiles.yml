carpool:
  target: pool
  outputs:
    pool: {type: spark, method: session, host: unused, schema: shop, threads: 4}
