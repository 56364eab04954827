"""Tries each way to open or weaken a port, and prints what Carpool says to it."""

import re

from pyspark import SparkConf, SparkContext
from pyspark.sql import SparkSession


def attempt(start):
    try:
        start().stop()
        print("started")
    except Exception as refusal:
        print(re.search("a program cannot [^:,]*|spark.authenticate must be enabled", str(refusal)).group())


for key, value in [
    ("spark.ui.enabled", "true"),
    ("spark.authenticate", "false"),
    ("spark.network.crypto.enabled", "false"),
    ("spark.driver.host", "0.0.0.0"),
    ("spark.connect.grpc.binding.port", "15002"),
    ("spark.python.unix.domain.socket.enabled", "false"),
    ("spark.plugins", "org.apache.spark.sql.connect.SparkConnectPlugin"),
]:
    attempt(SparkSession.builder.config(key, value).getOrCreate)
attempt(lambda: SparkContext(conf=SparkConf().set("spark.ssl.enabled", "true")))
attempt(lambda: SparkContext("local", "bare", conf=SparkConf(loadDefaults=False)))
attempt(SparkSession.builder.config("spark.ui.enabled", False).config("spark.driver.host", "localhost").getOrCreate)
SparkContext.setSystemProperty("spark.driver.bindAddress", "0.0.0.0")
attempt(SparkSession.builder.getOrCreate)
