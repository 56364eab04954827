from pyspark.sql import SparkSession, functions as F


def rate(parcel):
    return open("/no/such/rates.csv").read()


SparkSession.builder.getOrCreate().table("parcels").select(F.udf(rate)("parcel")).show()
